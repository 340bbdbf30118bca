# The wait for NTP ended with a wrong time

**Found by** an independent test of the [wait after a boot](clock-jump.md#a-boot-waits-for-its-time-source).

**Symptom.** With hardware clocks 5 h ahead, and one machine that booted two minutes before the others, the ledgers started 5 h ahead. With hardware clocks 5 h behind, they waited for NTP and still started 5 h behind.
Meanwhile the status said only that a replica had to catch up.

**Cause.** The wait ended at the replica's own uptime, so the early one took the median of two uncorrected peers. A witness's steady clock kept its boot time, a start prefers that clock if it is earlier, and the witnesses were asked only once.

**Fix.** An answer says whether its machine awaits its first correction, and a replica waits while any does. A witness follows its wall clock until that correction. A waiting replica keeps asking the witnesses,
and also waits while their time is behind its own. Its survey ends only with a report, because the evidence of a later one would be ignored. The status names NTP.

**Cost.** The wait lasts until two minutes after the last boot instead of the first.

**Tests.** `TestEarlierBootAwaitsTheCorrectionOfItsPeers`, `TestBootWithSlowClocksAwaitsTheCorrectionOfTheWitnesses`, `TestWaitForATimeSourceEndsWithAWitnessReport` and `TestClockTakesOnlyTheFirstCorrectionAfterABootAtOnce`.
