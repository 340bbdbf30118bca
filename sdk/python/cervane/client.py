"""Retries, the renewal of the token, and resumable streams."""

import dataclasses
import os
import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Self

from cervane.errors import CervaneError, Message
from cervane.records import BusinessDay, Event, Obligation, Position, StatementEntry, convert_message
from cervane.transport import Transport

_BATCH_SIZE = 2_000
_MIN_DELAY_SECONDS = 0.1
_MAX_DELAY_SECONDS = 5.0
_DAY_POLL_SECONDS = 1.0
_FIRST_PARTIAL_CURSOR = 2**63
# A repetition of these is harmless only with a request_id, which some of them lack.
_UNREPEATABLE_METHODS = {"IssueToken", "InjectFault", "AddMember", "AddMembers", "RemoveMember", "RevokeToken"}


def _get_delay(failure_count: int, error: CervaneError) -> float:
    limit = min(_MIN_DELAY_SECONDS * 2.0 ** min(failure_count, 10), _MAX_DELAY_SECONDS)
    return max(error.retry_after_seconds, random.uniform(limit / 2, limit))


class Client:
    """A connection to the gateways at addresses. It is safe for concurrent use.

    A thread renews the token until close(). on_renewal gets each new one; save it, because the first one expires.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        token: str,
        ca_file: str | None = None,
        retry_seconds: float = 60,
        on_renewal: Callable[[str], None] | None = None,
    ) -> None:
        self._transport = Transport(addresses, ca_file)
        self._token = token
        self._retry_seconds = retry_seconds
        self._closed = threading.Event()
        threading.Thread(target=self._renew_token, args=(on_renewal,), daemon=True).start()

    @classmethod
    def from_environment(cls) -> Self:
        """Use CERVANE_ADDRESS, CERVANE_TOKEN and CERVANE_CA_FILE, like the command line."""
        addresses = os.environ["CERVANE_ADDRESS"].split(",")
        return cls(addresses, os.environ["CERVANE_TOKEN"], os.environ.get("CERVANE_CA_FILE") or None)

    def close(self) -> None:
        """Stop the renewals."""
        self._closed.set()

    def _renew_token(self, on_renewal: Callable[[str], None] | None) -> None:
        delay = 0.0
        while not self._closed.wait(delay):
            try:
                renewed = self._transport.call_method("RenewToken", self._token, {})
            except CervaneError as error:
                if not error.retryable:
                    return  # The next call reports the cause.
                delay = _get_delay(2, error)
                continue
            previous_token, self._token = self._token, renewed["token"]
            if on_renewal and self._token != previous_token:
                on_renewal(self._token)
            expires_at_ms = int(renewed["identity"]["expiresAtMs"])
            if expires_at_ms >= int(renewed["identity"]["renewableUntilMs"]):
                return
            delay = max((expires_at_ms / 1000 - time.time()) / 2, _MIN_DELAY_SECONDS)

    def call_method(self, method: str, request: Message) -> Message:
        """Call any unary method with JSON messages, and retry it for retry_seconds while that is safe."""
        return self._retry_call(method, request)[0]

    def _retry_call(self, method: str, request: Message) -> tuple[Message, bool]:
        """Return the response, and whether an earlier attempt may have applied."""
        deadline, is_uncertain, failure_count = time.monotonic() + self._retry_seconds, False, 0
        is_repeatable = method not in _UNREPEATABLE_METHODS or bool(
            request.get("requestId") or request.get("request_id")
        )
        while True:
            try:
                return self._transport.call_method(method, self._token, request), is_uncertain
            except CervaneError as error:
                if not error.retryable or time.monotonic() > deadline or error.may_have_applied and not is_repeatable:
                    raise error.keep_uncertainty() if is_uncertain else error
                is_uncertain = is_uncertain or error.may_have_applied
                time.sleep(_get_delay(failure_count, error))
                failure_count += 1

    def post_obligations(self, obligations: Iterable[Obligation]) -> list[CervaneError | None]:
        """Post the debts, and return the error of each, or None once it is posted. Repeating the call is harmless.

        If it raises, any of them may have been posted.
        """
        posts = [{**dataclasses.asdict(debt), "amount": str(debt.amount)} for debt in obligations]
        errors: list[CervaneError | None] = []
        for start in range(0, len(posts), _BATCH_SIZE):
            errors += self._post_batch(posts[start : start + _BATCH_SIZE])
        return errors

    def _post_batch(self, posts: list[Message]) -> list[CervaneError | None]:
        errors: list[CervaneError | None] = [None] * len(posts)
        indexes, uncertain_indexes = list(range(len(posts))), set[int]()
        deadline, failure_count = time.monotonic() + self._retry_seconds, 0
        while True:
            response, is_uncertain = self._retry_call("PostObligations", {"obligations": [posts[i] for i in indexes]})
            retried: dict[int, CervaneError] = {}
            for index, result in zip(indexes, response["results"], strict=True):
                error = CervaneError.from_detail(result["error"]) if result.get("error") else None
                if is_uncertain or error and error.may_have_applied:
                    uncertain_indexes.add(index)
                errors[index] = error.keep_uncertainty() if error and index in uncertain_indexes else error
                if error and error.retryable:
                    retried[index] = error
            if not retried or time.monotonic() > deadline:
                return errors
            indexes = list(retried)
            time.sleep(_get_delay(failure_count, retried[indexes[0]]))
            failure_count += 1

    def follow_events(
        self, position: Position, until_cursors: Mapping[int, int] | None = None, participant: str = ""
    ) -> Iterator[Event]:
        """Yield each event after position at least once, across failures, and advance position past the processed ones.

        With until_cursors, it follows only those ledgers, and ends once each has reached its cursor.
        """

        def is_finished() -> bool:
            return until_cursors is not None and all(
                cursor <= position.cursors.get(ledger, 0) < _FIRST_PARTIAL_CURSOR
                for ledger, cursor in until_cursors.items()
            )

        failure_count = 0
        while not is_finished():
            token = self._token
            request = {
                "participant": participant,
                "ledgers": list(until_cursors or ()),
                "afterCursors": {ledger: str(cursor) for ledger, cursor in position.cursors.items()},
                "clusterId": position.cluster_id,
            }
            try:
                for batch in self._transport.read_stream("StreamFlatEvents", token, request):
                    failure_count = 0
                    for event in batch["events"]:
                        yield convert_message(Event, event)
                    position.cursors[batch["ledger"]], position.cluster_id = int(batch["cursor"]), batch["clusterId"]
                    if is_finished():
                        return
            except CervaneError as error:
                # A stream ends with the token that opened it.
                if not error.retryable and (error.code != "UNAUTHENTICATED" or token == self._token):
                    raise
                time.sleep(_get_delay(failure_count, error))
                failure_count += 1

    def wait_for_day(self, date: str) -> BusinessDay:
        """Return the business day with date, as YYYY-MM-DD, once it is closed."""
        while True:
            for day in self.call_method("ListDays", {"fromDate": date, "limit": 1})["days"]:
                if day["date"] != date:
                    raise CervaneError("NOT_FOUND", f"date={date} was skipped; the next close has date={day['date']}")
                if day["phase"] == "DAY_PHASE_CLOSED":
                    cursors = [
                        {closed["ledger"]: int(closed[field]) for closed in day["ledgers"]}
                        for field in ("previousCutOffCursor", "cutOffCursor", "lastCursor", "nextAfterCursor")
                    ]
                    return BusinessDay(date, day["previousDate"], *cursors)
            time.sleep(_DAY_POLL_SECONDS)

    def iterate_statement(self, date: str, participant: str = "") -> Iterator[StatementEntry]:
        """Yield the entries of a closed day's final statement."""
        request = {"participant": participant, "fromDate": date}
        while True:
            page = self.call_method("GetDayStatement", request)
            for account in page["accounts"]:
                for entry in account["entries"]:
                    yield convert_message(StatementEntry, {**entry, "ledger": account["ledger"]})
            if not page["nextPageToken"]:
                return
            request["pageToken"] = page["nextPageToken"]
