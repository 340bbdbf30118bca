# A cancellation overtook its post in a Writer

**Found in** the project's own records, and shown by an independent test of the SDK.

**Symptom.** After pauses of a gateway, cancellations that were sent 100 ms after their posts got `NOT_FOUND`, and the debts were netted.

**Cause.** A resent item waited for the retry timer while later items went out on the next stream.

**Fix.** A write waits in the pipeline until the previous write of its obligation has a verdict (`client/pipeline_order.go`). If
that one ends without a verdict, the later ones fail with `UNAVAILABLE` and are never sent.

Resending in order was rejected: the first attempt may still be on its way in a paused gateway, or be refused as overloaded
while the next is accepted. Stopping a ledger's writes on a stream after any retryable result would let one debtor's limit hold
all others. Transfers, deposits and withdrawals stay unordered: their verdicts are true in any order, and ordering them by account
would allow one for each round trip.

**Cost.** A hash and two map operations for each write. One obligation takes one write for each round trip.

**Tests.** `client/pipeline_order_test.go`. `TestLimitOfOneDebtorHoldsNoOtherWrite` sent one ID 20,000 times, which would now be
sent singly, so it has distinct IDs.
