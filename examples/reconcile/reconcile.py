"""Import a member's debts, follow its events until a date is closed, and reconcile them with the final statement.

Usage: reconcile.py DEBTS.csv YYYY-MM-DD

DEBTS.csv has only the columns id, ledger, creditor and amount. CERVANE_ADDRESS, CERVANE_CA_FILE and CERVANE_TOKEN give
the gateway and the member's token. The exit status is 0 only if the events and the statement agree.
"""

import base64
import contextlib
import csv
import http.client
import json
import os
import ssl
import struct
import sys
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Iterator
from datetime import date, timedelta
from typing import Any, NamedTuple

Message = dict[str, Any]

COLUMNS = ["id", "ledger", "creditor", "amount"]
BATCH_SIZE = 10_000
TIMEOUT_SECONDS = 30
RETRY_DELAY_SECONDS = 0.5
RETRYABLE_CODES = {"unavailable", "resource_exhausted", "deadline_exceeded", "canceled"}
PROXY_FAILURE_STATUSES = {502, 503, 504}  # Their body need not be JSON.
AMBIGUOUS_STATUSES = {429, 500}  # A proxy sends them too, with a body of its own.
DECODE_ERRORS = (json.JSONDecodeError, UnicodeDecodeError)  # A truncated body raises either.
RERUN_ADVICE = "some debts may have been posted, and a second run posts none twice"
END_OF_STREAM_FLAG = 2
FIRST_PARTIAL_CURSOR = 2**63
ENVELOPE = struct.Struct(">BI")


class Booking(NamedTuple):
    """One change of the member's balance. source is the ID of its cycle or request."""

    ledger: int
    counterparty: str
    obligation_id: str
    source: str
    change: int


class Payment(NamedTuple):
    """A booking from an event. business_date is set for a cycle, and cursor dates any other payment."""

    booking: Booking
    cursor: int
    business_date: str | None


def check_error(error: Message) -> None:
    """Exit unless error is retryable."""
    if error.get("code") not in RETRYABLE_CODES:
        sys.exit(f"code={error.get('code')}: {error.get('message')}; {RERUN_ADVICE}")


def parse_http_error(status: int, body_text: str) -> Message:
    """Return the gateway's error in body_text, or else one that describes a proxy's status."""
    with contextlib.suppress(json.JSONDecodeError):
        if isinstance(error := json.loads(body_text), dict) and isinstance(error.get("code"), str):
            return error
    code = "unavailable" if status in AMBIGUOUS_STATUSES else "unknown"
    return {"code": code, "message": f"HTTP status={status}, body={body_text!r}"}


def open_call(method: str, body: bytes, content_type: str) -> http.client.HTTPResponse:
    """Send one request, and repeat it while the gateway is unreachable. Every method here is idempotent."""
    request = urllib.request.Request(
        f"https://{os.environ['CERVANE_ADDRESS']}/cervane.v1.ClearingService/{method}",
        body,
        {"Authorization": f"Bearer {os.environ['CERVANE_TOKEN']}", "Content-Type": content_type},
    )
    context = ssl.create_default_context(cafile=os.environ["CERVANE_CA_FILE"])
    while True:
        try:
            response: http.client.HTTPResponse = urllib.request.urlopen(
                request, timeout=TIMEOUT_SECONDS, context=context
            )
            return response
        except urllib.error.HTTPError as error:
            body_text = error.read().decode(errors="replace")
            if error.code not in PROXY_FAILURE_STATUSES:
                check_error(parse_http_error(error.code, body_text))
            print(f"retrying {method}: {body_text}", file=sys.stderr)
        except OSError as error:
            print(f"retrying {method}: {error}", file=sys.stderr)
        time.sleep(RETRY_DELAY_SECONDS)


def call_method(method: str, request: Message) -> Message:
    """Return the response of a unary method."""
    while True:
        try:
            with open_call(method, json.dumps(request).encode(), "application/json") as response:
                message: Message = json.load(response)
                return message
        except (OSError, http.client.HTTPException, *DECODE_ERRORS) as error:
            print(f"retrying {method}: {error}", file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)


def read_debts(path: str, decimal_places: dict[str, int]) -> list[Message]:
    """Return the debts in the file at path, and exit on anything ambiguous. decimal_places is keyed by ledger."""
    debts: dict[tuple[str, str], Message] = {}
    with open(path, newline="", encoding="utf-8-sig") as file:
        reader = csv.DictReader(file, strict=True)
        if sorted(reader.fieldnames or []) != sorted(COLUMNS):
            sys.exit(f"header={reader.fieldnames}, expected exactly the columns {COLUMNS}")
        for row in reader:
            line, ledger = f"line={reader.line_num}", row["ledger"]
            if None in row or None in row.values():
                sys.exit(f"{line}: the row and the header differ in their number of cells")
            if ledger not in decimal_places:
                sys.exit(f"{line}: ledger={ledger!r}, expected one of {list(decimal_places)}")
            if (ledger, row["id"]) in debts:
                sys.exit(f"{line}: id={row['id']!r} repeats an earlier row of ledger={ledger}")
            whole, _, fraction = row["amount"].strip().partition(".")
            decimal_count = decimal_places[ledger]
            if not (whole + fraction).isdecimal() or len(fraction) > decimal_count:
                sys.exit(f"{line}: amount={row['amount']!r}, expected digits with at most {decimal_count} decimals")
            amount = int(whole + fraction.ljust(decimal_count, "0"))
            debts[ledger, row["id"]] = {**row, "ledger": int(ledger), "amount": str(amount)}
    return list(debts.values())


def import_debts(path: str) -> int:
    """Post the debts in the file at path, and return their number. A second run posts nothing twice."""
    ledgers = call_method("GetNetwork", {})["ledgers"]
    debts = read_debts(path, {str(ledger["ledger"]): ledger["decimalPlaces"] for ledger in ledgers})
    for start in range(0, len(debts), BATCH_SIZE):
        batch = debts[start : start + BATCH_SIZE]
        while batch := post_batch(batch):
            time.sleep(RETRY_DELAY_SECONDS)
    return len(debts)


def post_batch(debts: list[Message]) -> list[Message]:
    """Return the debts that have no verdict yet, and exit if one is rejected."""
    unanswered: list[Message] = []
    for debt, result in zip(debts, call_method("PostObligations", {"obligations": debts})["results"], strict=True):
        if (error := result.get("error")) and not error["retryable"]:
            if "attempt" in debt or not error.get("nextAttempt"):
                sys.exit(f"id={debt['id']}: {error['message']}; {RERUN_ADVICE}")
            debt["attempt"] = error["nextAttempt"]  # The rejection may be that of an earlier run.
        if error:
            if not unanswered:
                print(f"retrying from id={debt['id']}: {error['message']}", file=sys.stderr)
            unanswered.append(debt)
    return unanswered


def follow_batches(cursors: dict[int, int]) -> Iterator[Message]:
    """Yield each batch after cursors exactly once, across reconnects, and keep cursors current."""
    while True:
        body = json.dumps({"afterCursors": {ledger: str(cursor) for ledger, cursor in cursors.items()}}).encode()
        try:
            with open_call(
                "StreamParticipantEvents", ENVELOPE.pack(0, len(body)) + body, "application/connect+json"
            ) as stream:
                while True:
                    flags, size = ENVELOPE.unpack(stream.read(ENVELOPE.size))
                    message = json.loads(stream.read(size))
                    if flags & END_OF_STREAM_FLAG:
                        check_error(message.get("error", {"code": "unavailable"}))
                        break
                    cursors[message["ledger"]] = int(message["cursor"])
                    yield message
        except (OSError, http.client.HTTPException, struct.error, *DECODE_ERRORS):
            pass  # The connection broke, perhaps inside a message, which the next stream repeats.
        print("reconnecting")
        time.sleep(RETRY_DELAY_SECONDS)


def list_bookings(member: str, ledger: int, event: Message) -> Iterator[tuple[Booking, str | None]]:
    """Yield the bookings of one event, each with the business date of its cycle, if any."""
    if transfer := event.get("transfer"):
        parties, source, business_date = transfer, transfer["requestId"], None
        allocations = [transfer]
    elif (leg := event.get("leg")) and leg["status"]["state"] == "LEG_STATE_CLAIMED":
        parties, source = leg["leg"], base64.b64decode(leg["terms"]["hashlock"]).hex()
        business_date = str(date(1970, 1, 1) + timedelta(days=leg["terms"]["businessDate"]))
        allocations = parties["allocations"]
    else:
        return
    counterparty, sign = (parties["payee"], -1) if parties["payer"] == member else (parties["payer"], 1)
    for paid in allocations:
        yield Booking(ledger, counterparty, paid["obligationId"], source, sign * int(paid["amount"])), business_date


def find_start_cursors(closed_date: str) -> dict[int, int]:
    """Return, by ledger, a cursor that precedes the day's events. Before the first close, they start at genesis."""
    cursors: dict[int, int] = {}
    request: Message = {"limit": BATCH_SIZE}
    while request:
        page = call_method("ListDays", request)
        for day in page["days"]:
            if day["date"] < closed_date and day["phase"] == "DAY_PHASE_CLOSED":
                cursors = {closed["ledger"]: int(closed["nextAfterCursor"]) for closed in day["ledgers"]}
        request = {"fromDate": page["nextFromDate"]} if page["nextFromDate"] else {}
    return cursors


def follow_until_closed(member: str, closed_date: str, cursors: dict[int, int]) -> tuple[Message, list[Payment]]:
    """Return the closed day, and the member's payments from cursors until after its close."""
    payments: list[Payment] = []
    pending: dict[int, list[tuple[Booking, str | None]]] = {}
    day: Message | None = None
    next_poll_time = 0.0
    for batch in follow_batches(cursors):
        ledger, cursor = batch["ledger"], int(batch["cursor"])
        for event in batch["events"]:
            pending.setdefault(ledger, []).extend(list_bookings(member, ledger, event))
        if cursor < FIRST_PARTIAL_CURSOR:  # Only the last part of a large batch has its real cursor.
            for booking, business_date in pending.pop(ledger, []):
                payments.append(Payment(booking, cursor, business_date))
                purpose = booking.obligation_id or booking.source
                print(f"ledger {ledger}: {booking.change:+} with {booking.counterparty} for {purpose}")
        if day is None and time.monotonic() >= next_poll_time:
            next_poll_time = time.monotonic() + 1
            days = call_method("ListDays", {"fromDate": closed_date, "limit": 1})["days"]
            if days and days[0]["date"] != closed_date:
                sys.exit(f"date={closed_date} was skipped: the next close has date={days[0]['date']}")
            if days and days[0]["phase"] == "DAY_PHASE_CLOSED":
                day = days[0]
        if day and all(
            int(closed["lastCursor"]) <= cursors.get(closed["ledger"], 0) < FIRST_PARTIAL_CURSOR
            for closed in day["ledgers"]
        ):
            return day, payments
    raise AssertionError("follow_batches does not end")


def count_statement_bookings(closed_date: str) -> Counter[Booking]:
    """Return the entries of the member's final statement."""
    bookings: Counter[Booking] = Counter()
    request: Message = {"fromDate": closed_date}
    while request:
        page = call_method("GetDayStatement", request)
        for account in page["accounts"]:
            for entry in account["entries"]:
                source, change = entry["cycleId"] or entry["requestId"], int(entry["balanceChange"])
                bookings[Booking(account["ledger"], entry["counterparty"], entry["obligationId"], source, change)] += 1
        request = {"pageToken": page["nextPageToken"]} if page["nextPageToken"] else {}
    return bookings


def is_in_day(payment: Payment, day: Message) -> bool:
    """Apply the rule of the close: a cycle has its own date, and any other payment that of its cursor."""
    if payment.business_date is not None:
        return bool(day["previousDate"] < payment.business_date <= day["date"])
    if payment.booking.ledger > len(day["ledgers"]):
        return False
    closed = day["ledgers"][payment.booking.ledger - 1]
    return int(closed["previousCutOffCursor"]) < payment.cursor <= int(closed["cutOffCursor"])


def reconcile_day(path: str, closed_date: str) -> int:
    """Return the exit status."""
    member = call_method("GetIdentity", {})["subject"]
    print(f"imported {import_debts(path)} debts of {member}")
    day, payments = follow_until_closed(member, closed_date, find_start_cursors(closed_date))
    observed = Counter(payment.booking for payment in payments if is_in_day(payment, day))
    stated = count_statement_bookings(closed_date)
    for description, difference in ("the events", observed - stated), ("the statement", stated - observed):
        for booking in difference.elements():
            print(f"only in {description}: {booking}")
    if observed != stated:
        return 1
    print(f"{stated.total()} entries of {closed_date} match the events")
    return 0


if __name__ == "__main__":
    sys.exit(reconcile_day(*sys.argv[1:]) if len(sys.argv) == 3 else __doc__)
