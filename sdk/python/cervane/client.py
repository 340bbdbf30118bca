"""Retries, the renewal of the token, and resumable streams."""

import dataclasses
import logging
import os
import random
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Self

from cervane import following
from cervane.errors import CervaneError, Message, mark_resent
from cervane.records import BusinessDay, Event, Obligation, Position, StatementEntry, convert_message
from cervane.transport import Transport

_BATCH_SIZE = 2_000
_MIN_DELAY_SECONDS = 0.1
_MAX_DELAY_SECONDS = 5.0
_DAY_POLL_SECONDS = 1.0
_READ_PREFIXES = ("Get", "List", "Check")
# A repetition of these is harmless only with a request_id, which some of them lack.
_UNREPEATABLE_METHODS = {"IssueToken", "InjectFault", "AddMember", "AddMembers", "RemoveMember", "RevokeToken"}


def _get_delay(failure_count: int, error: CervaneError) -> float:
    limit = min(_MIN_DELAY_SECONDS * 2.0 ** min(failure_count, 10), _MAX_DELAY_SECONDS)
    return max(error.retry_after_seconds, random.uniform(limit / 2, limit))


class Client:
    """A connection to the gateways at addresses. It is safe for concurrent use, also in a forked process.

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
        self._token = token.strip()
        if not (self._token.isascii() and self._token.isprintable()):
            raise ValueError("token has a control character or one outside ASCII")
        self._retry_seconds = retry_seconds
        self._on_renewal = on_renewal
        self._start_renewals()
        _open_clients.add(self)

    @classmethod
    def from_environment(cls) -> Self:
        """Use CERVANE_ADDRESS, CERVANE_TOKEN and CERVANE_CA_FILE, like the command line."""
        addresses = os.environ["CERVANE_ADDRESS"].split(",")
        return cls(addresses, os.environ["CERVANE_TOKEN"], os.environ.get("CERVANE_CA_FILE") or None)

    def close(self) -> None:
        """Stop the renewals."""
        _open_clients.discard(self)
        self._closed.set()

    def _start_renewals(self) -> None:
        self._closed = threading.Event()
        threading.Thread(target=self._renew_token, daemon=True).start()

    def _renew_token(self) -> None:
        delay, failure_count = 0.0, 0
        while not self._closed.wait(delay):
            try:
                renewed = self._transport.call_method("RenewToken", self._token, {})
            except CervaneError as error:
                if not error.retryable and error.code not in ("UNKNOWN", "INTERNAL"):
                    return  # A gateway has refused the token. The next call reports the cause.
                delay, failure_count = _get_delay(failure_count, error), failure_count + 1
                continue
            previous_token, self._token, failure_count = self._token, renewed["token"], 0
            try:
                if self._on_renewal and self._token != previous_token:
                    self._on_renewal(self._token)
            except Exception:
                logging.getLogger("cervane").exception("on_renewal has failed; the renewals continue")
            expires_at_ms = int(renewed["identity"]["expiresAtMs"])
            if expires_at_ms >= int(renewed["identity"]["renewableUntilMs"]):
                return
            delay = max((expires_at_ms / 1000 - time.time()) / 2, _MIN_DELAY_SECONDS)

    def _is_retryable(self, error: CervaneError, used_token: str) -> bool:
        return error.retryable or error.code == "UNAUTHENTICATED" and used_token != self._token

    def call_method(self, method: str, request: Message) -> Message:
        """Call any unary method with JSON messages, and retry it for retry_seconds while that is safe.

        After an attempt that may have applied, the error of the call or of an item is its verdict or UNAVAILABLE.
        """
        response, is_uncertain = self._retry_call(method, request)
        if is_uncertain:
            mark_resent(response)
        return response

    def _retry_call(self, method: str, request: Message) -> tuple[Message, bool]:
        """Return the response, and whether an earlier attempt may have applied."""
        deadline, is_uncertain, failure_count = time.monotonic() + self._retry_seconds, False, 0
        is_repeatable = method not in _UNREPEATABLE_METHODS or bool(
            request.get("requestId") or request.get("request_id")
        )
        while True:
            token, started_at = self._token, time.monotonic()
            try:
                return self._transport.call_method(method, token, request), is_uncertain
            except CervaneError as error:
                if error.has_expired_within(time.monotonic() - started_at) and not method.startswith(_READ_PREFIXES):
                    is_uncertain = True
                is_safe = self._is_retryable(error, token) and (is_repeatable or not error.may_have_applied)
                if not is_safe or time.monotonic() > deadline:
                    raise error.keep_uncertainty() if is_uncertain else error
                is_uncertain = is_uncertain or error.may_have_applied and not method.startswith(_READ_PREFIXES)
                time.sleep(_get_delay(failure_count, error))
                failure_count += 1

    def post_obligations(self, obligations: Iterable[Obligation]) -> list[CervaneError | None]:
        """Post the debts, and return the error of each, or None once it is posted. Repeating the call is harmless.

        If it raises, any of them may have been posted.
        """
        posts = [{**dataclasses.asdict(debt), "amount": str(debt.amount)} for debt in obligations]
        errors: list[CervaneError | None] = []
        batch_size = _BATCH_SIZE
        while indexes := range(len(errors), min(len(errors) + batch_size, len(posts))):
            try:
                errors += self._post_batch(posts, list(indexes))
            except CervaneError as error:
                if error.code != "BATCH_TOO_LARGE" or len(indexes) == 1:
                    raise
                batch_size = len(indexes) // 2
        return errors

    def _post_batch(self, posts: list[Message], indexes: list[int]) -> list[CervaneError | None]:
        """Return the errors of the posts at indexes."""
        errors, uncertain_indexes = dict[int, CervaneError | None](), set[int]()
        deadline, failure_count = time.monotonic() + self._retry_seconds, 0
        while True:
            try:
                request = {"obligations": [posts[index] for index in indexes]}
                response, is_uncertain = self._retry_call("PostObligations", request)
            except CervaneError as failure:
                renumbered = failure.renumber_obligations(indexes)
                raise renumbered.keep_uncertainty() if uncertain_indexes else renumbered from failure.__cause__
            retried: dict[int, CervaneError] = {}
            for index, result in zip(indexes, response["results"], strict=True):
                error = CervaneError.from_detail(result["error"]) if result.get("error") else None
                if is_uncertain or error and error.may_have_applied:
                    uncertain_indexes.add(index)
                errors[index] = error.keep_uncertainty() if error and index in uncertain_indexes else error
                if error and error.retryable:
                    retried[index] = error
            if not retried or time.monotonic() > deadline:
                return list(errors.values())
            indexes = list(retried)
            time.sleep(_get_delay(failure_count, retried[indexes[0]]))
            failure_count += 1

    def follow_events(
        self,
        position: Position,
        until_cursors: Mapping[int, int] | None = None,
        participant: str = "",
        on_progress: Callable[[Position], None] | None = None,
    ) -> Iterator[Event]:
        """Yield each event after position at least once, across failures, and advance position past the processed ones.

        on_progress gets position whenever it has advanced, which it also does without events. Store it there too, or
        it expires while the member has none. With until_cursors, it follows only those ledgers, and ends once each
        has reached its cursor.
        """

        def is_finished() -> bool:
            return until_cursors is not None and all(
                cursor <= position.cursors.get(ledger, 0) < following.FIRST_PARTIAL_CURSOR
                for ledger, cursor in until_cursors.items()
            )

        following.normalize_position(position)
        failure_count, silences, network_ledgers = 0, following.LedgerSilences(), set[int]()
        requests = following.StreamRequests()
        while not is_finished():
            token = self._token
            try:
                if not network_ledgers and (position.start_time_ms or not until_cursors):
                    network = self._transport.call_method("GetNetwork", token, {})
                    network_ledgers = {description["ledger"] for description in network["ledgers"]}
                ledgers = set(until_cursors or network_ledgers)
                silences.begin_stream(until_cursors or ledgers.union(position.cursors))
                request = requests.build_request(position, ledgers)
                request.update(participant=participant, ledgers=list(until_cursors or ()))
                for batch in self._transport.read_stream(
                    "StreamFlatEvents", token, request, requests.accept_response, silences.check_batch
                ):
                    failure_count = 0
                    following.start_batch(position, batch)
                    for event in batch["events"]:
                        yield convert_message(Event, event)
                    following.finish_batch(position, batch)
                    if network_ledgers.issubset(position.cursors):
                        # Any ledger that is added later starts at its first event.
                        position.start_time_ms = 0
                    if on_progress:
                        on_progress(position)
                    if is_finished():
                        return
            except CervaneError as error:
                # A stream ends with the token that opened it.
                if not self._is_retryable(error, token):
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


_open_clients = weakref.WeakSet[Client]()


def _restart_renewals() -> None:
    """A forked process inherits no thread."""
    for client in list(_open_clients):
        client._start_renewals()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_restart_renewals)
