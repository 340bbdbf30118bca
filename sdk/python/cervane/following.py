"""The rules of a stream of flat events: how its position advances, and when it leaves its gateway."""

import math
import random
import time
from collections.abc import Iterable

from cervane.errors import CervaneError, Message
from cervane.records import Position

FIRST_PARTIAL_CURSOR = 2**63
# In a partial cursor, these bits hold the cursor before its log entry.
_CURSOR_MASK = 2**46 - 1
_MIN_SILENCE_SECONDS = 12
_MAX_SILENCE_FACTOR = 8
_FIRST_START_MARGIN_MS = 50
_START_MARGIN_FACTOR = 4


def normalize_position(position: Position) -> None:
    """Restore the numbers that JSON has turned into strings, and the fields that an older pickle lacks."""
    for name in ("cursors", "started_cursors"):
        setattr(position, name, {int(ledger): int(cursor) for ledger, cursor in getattr(position, name, {}).items()})


class StreamRequests:
    """Builds a follower's requests. A gateway subtracts startAgeMs from the request's arrival time, so startAgeMs
    includes a margin that must cover the request's delay."""

    def __init__(self) -> None:
        self._margin_ms = _FIRST_START_MARGIN_MS
        self._latest_arrival_ms = math.inf

    def build_request(self, position: Position, ledgers: Iterable[int]) -> Message:
        """Return the fields of the request that resumes ledgers at position."""
        cursors = {ledger: str(cursor) for ledger, cursor in position.cursors.items()}
        request: Message = {"afterCursors": cursors, "clusterId": position.cluster_id}
        self._latest_arrival_ms = math.inf
        if position.start_time_ms and not all(ledger in cursors for ledger in ledgers):
            self._latest_arrival_ms = time.time() * 1000 + self._margin_ms
            request.update(fromTip=True, startAgeMs=max(math.ceil(self._latest_arrival_ms - position.start_time_ms), 1))
        return request

    def accept_response(self) -> bool:
        """Return whether the response headers have arrived within the margin. If not, increase the margin."""
        if time.time() * 1000 < self._latest_arrival_ms:
            return True
        self._margin_ms *= _START_MARGIN_FACTOR
        return False


def start_batch(position: Position, batch: Message) -> None:
    """Record that the events of batch are about to be processed. Raise if a started log entry has been undone."""
    ledger, cursor, events = batch["ledger"], int(batch["cursor"]), batch["events"]
    entry_cursor = int(events[0]["cursor"]) if events else (cursor & _CURSOR_MASK) + (cursor >= FIRST_PARTIAL_CURSOR)
    started_cursor = position.started_cursors.get(ledger, 0)
    kept_cursor = position.cursors.get(ledger, 0) & _CURSOR_MASK
    if kept_cursor < started_cursor < entry_cursor:
        del position.started_cursors[ledger]
        position.cursors[ledger] = kept_cursor
        message = f"a restore or an accepted loss has undone the events of ledger={ledger} after cursor={kept_cursor}"
        raise CervaneError("CURSOR_EXPIRED", message, False, {"backupCursor": kept_cursor})
    if events:
        position.started_cursors[ledger] = max(started_cursor, entry_cursor)


def finish_batch(position: Position, batch: Message) -> None:
    """Advance position past batch."""
    ledger, cursor = batch["ledger"], int(batch["cursor"])
    position.cursors[ledger], position.cluster_id = cursor, batch["clusterId"]
    if position.started_cursors.get(ledger, 0) <= cursor & _CURSOR_MASK:
        position.started_cursors.pop(ledger, None)


class LedgerSilences:
    """Notices a stream that lacks the progress of a ledger. Its timeout doubles, as it may be down for all gateways."""

    def __init__(self) -> None:
        self._timeout_seconds = _MIN_SILENCE_SECONDS * random.uniform(1, 1.5)
        self._factors: dict[int, int] = {}
        self.begin_stream(())

    def begin_stream(self, ledgers: Iterable[int]) -> None:
        """Start to time each of ledgers."""
        self._silent_seconds = dict.fromkeys(ledgers, 0.0)
        self._newest_time_ms = 0

    def check_batch(self, batch: Message, waited_seconds: float) -> None:
        """Raise if another ledger than that of batch has been silent for its timeout."""
        time_ms = int(batch.get("timeMs", 0))
        if batch["events"]:
            # A report queues behind a backlog, whose transfer counts only as far as it advances the newest time.
            if not self._newest_time_ms:
                time_ms = 0
            waited_seconds = min(waited_seconds, max(time_ms - self._newest_time_ms, 0) / 1000)
        self._newest_time_ms = max(self._newest_time_ms, time_ms)
        self._silent_seconds = {ledger: seconds + waited_seconds for ledger, seconds in self._silent_seconds.items()}
        self._silent_seconds[batch["ledger"]], self._factors[batch["ledger"]] = 0, 1
        for ledger, seconds in self._silent_seconds.items():
            if seconds > self._timeout_seconds * (factor := self._factors.get(ledger, 1)):
                self._factors[ledger] = min(2 * factor, _MAX_SILENCE_FACTOR)
                raise CervaneError("UNAVAILABLE", f"the gateway reports nothing of ledger={ledger}", True)
