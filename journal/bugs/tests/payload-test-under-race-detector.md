# The test of the largest payload failed under the race detector

**Found by** CI.

**Symptom.** `TestPayloadSizeLimit` failed once with `-race`, after seven further terms in 16 s: "the leader is
overloaded, and an earlier copy of the command may have taken effect". That answer was true.

**Cause.** The detector checks every byte of each copy of the 12 MiB payload: `MemoryAccessRangeT` took 17 of the test's
24 CPU seconds. Heartbeats were then later than the election timeout of 600 ms. The client resends its command to each
new leader, so the backlog grew until a leader refused a copy. Three of three passing runs with `-race` reached term 4
to 8. Without it, 15 of 15 runs took under 1 s and had no second election, ten of them on two cores.

**Fix.** The test is unchanged, and CI runs it only without the detector. `TestPayloadSizeLimitWithAStableLeader` makes
the same assertions with an election timeout of 20 s, also under the detector. It is not parallel, so that it delays no
other test's heartbeats.

**Cost.** Elections during the largest payload are not checked for data races.

**Test.** `TestPayloadSizeLimitWithAStableLeader` stayed in term 1 in 10 of 10 runs with `-race` on two cores.

## A second failure in that package

`TestExportStartsWithManifestAlone` failed once with `-race`: its group took 3 s to start, and its leader resigned during the export, which
then returned an error.

**First attempt.** The tests of `storage/history` were writing their largest records to the same disk, so CI now runs them apart. A probe saw no
sync above 53 ms, so that cause is unconfirmed.

**Likely cause.** `TestLargeRecordIsSentInPartsAndDeliveredWhole` ran in parallel in the same process. In three alternating pairs of runs on a loaded
machine, the longest stop-the-world pause was 198 to 209 ms with that test, and 25 to 37 ms without it. The export test took 2.4 to 6.6 s, against
1.1 to 2.3 s. The failure itself did not repeat.
Alone, that test had three to five elections in each of 12 runs with `-race`.

**Fix.** As above: the test is unchanged and runs without the detector. `TestLargeRecordIsDeliveredWithAStableLeader` makes the same assertions
with it, and is not parallel.

## A gateway test

`TestNamesWithLongKeysAreChecked` exceeded its 90 s deadline once with `-race` on a busy machine, and took 65 s when run alone. It normalizes
10,000 long names. The test is unchanged, and CI runs it only without the detector.
