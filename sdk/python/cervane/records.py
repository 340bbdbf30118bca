"""The typed records. Amounts are integers in minor units; the API's .proto files describe each field."""

import dataclasses
from dataclasses import dataclass
from typing import TypeVar

from cervane.errors import Message


@dataclass(frozen=True)
class Obligation:
    """A debt to post. An empty debtor means the token's participant."""

    id: str
    ledger: int
    creditor: str
    amount: int
    debtor: str = ""
    currency: str = ""
    value_date: str = ""
    reference: str = ""
    counterparty_id: str = ""
    attempt: int = 0


@dataclass(frozen=True)
class Event:
    """A FlatEvent."""

    id: str
    type: str
    ledger: int
    cursor: int
    time_ms: int
    participant: str
    counterparty: str
    currency: str
    amount: int
    decimal_amount: str
    balance_change: int
    debtor: str
    obligation_id: str
    reference: str
    counterparty_id: str
    value_date: str
    cycle_id: str
    business_date: str
    request_id: str
    trade_id: str
    operator: str
    note: str


@dataclass(frozen=True)
class StatementEntry:
    """An entry of a closed day's statement."""

    ledger: int
    time_ms: int
    kind: str
    counterparty: str
    amount: int
    balance_change: int
    balance: int
    obligation_id: str
    cycle_id: str
    request_id: str
    reference: str
    counterparty_id: str


@dataclass
class Position:
    """Where a stream of events resumes. Store all of it with the effects of the events, as JSON or otherwise."""

    cursors: dict[int, int] = dataclasses.field(default_factory=dict)
    """Keyed by ledger."""
    cluster_id: str = ""
    started_cursors: dict[int, int] = dataclasses.field(default_factory=dict)
    """By ledger, a log entry after cursors of which an event has been yielded."""
    start_time_ms: int = 0
    """If not 0, a ledger without a cursor starts at this Unix time instead of at its beginning."""


@dataclass(frozen=True)
class BusinessDay:
    """A closed day. The dictionaries are keyed by ledger."""

    date: str
    previous_date: str
    previous_cut_off_cursors: dict[int, int]
    cut_off_cursors: dict[int, int]
    last_cursors: dict[int, int]
    """No payment of the day follows these."""
    next_after_cursors: dict[int, int]
    """Every payment of a later day follows these."""

    def has_payment(self, event: Event) -> bool:
        """Whether event is a payment in this day's statement."""
        if event.balance_change == 0 or event.ledger not in self.cut_off_cursors:
            return False
        if event.cycle_id:
            return self.previous_date < event.business_date <= self.date
        return self.previous_cut_off_cursors[event.ledger] < event.cursor <= self.cut_off_cursors[event.ledger]


Record = TypeVar("Record", Event, StatementEntry)


def convert_message(record_type: type[Record], message: Message) -> Record:
    """Return the record with the fields of a JSON message, which has camelCase names and numbers in strings."""
    values: Message = {}
    for field in dataclasses.fields(record_type):
        first_word, *other_words = field.name.split("_")
        value = message.get(first_word + "".join(word.title() for word in other_words))
        values[field.name] = int(value or 0) if field.type is int else value or ""
    return record_type(**values)
