"""Post two debts, wait for the close of DATE, and reconcile the events with the statement. Usage: example.py DATE"""

import sys
from collections import Counter

from cervane import Client, Obligation, Position

client = Client.from_environment()
debts = [Obligation("invoice-1", 1, "birch", 7500, reference="timber"), Obligation("invoice-2", 2, "birch", 1250)]
for error in filter(None, client.post_obligations(debts)):
    raise error
print("posted", flush=True)

day = client.wait_for_day(sys.argv[1])
payments = {}
for event in client.follow_events(Position(), day.last_cursors):
    print(event.id, event.type, event.decimal_amount, event.currency, event.reference)
    if day.has_payment(event):
        payments[event.id] = event

observed = Counter((p.ledger, p.obligation_id, p.cycle_id or p.request_id, p.balance_change) for p in payments.values())
entries = client.iterate_statement(day.date)
stated = Counter((e.ledger, e.obligation_id, e.cycle_id or e.request_id, e.balance_change) for e in entries)
if observed != stated:
    sys.exit(f"only in the events: {observed - stated}; only in the statement: {stated - observed}")
print(f"{stated.total()} entries match the events")
