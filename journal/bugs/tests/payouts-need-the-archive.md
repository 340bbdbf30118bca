# A compatibility test listed payouts while their ledger was detached

**Found by** a run of `TestReleaseKilledUnderLoadOpensWhole` on a busy machine, which failed once with `UNAVAILABLE` from `ListPayouts`.

**Cause.** The test took a ready cluster for an attached one. A ledger is ready while it is detached from its log archive, and then rightly lists no payout. The SDK's 15 s of retries were the only wait.
Why that run stayed detached for so long is not known, because its logs were gone. An archive that needs over 300 ms for each response would do it. More than 90 further reads, most on overloaded cores, met no detachment,
and a ledger whose archive had been paused for 22 s answered within 3 s of its resumption.

**Fix.** The test waits for that error alone to end, with the timeout of its other waits, and compares the same answers. The error now has the reason for the detachment.

**Cost.** None: only an error's text changes in the product.

**Test.** With that pause inserted by hand, the test failed with the same error before the change, and passed after it.
