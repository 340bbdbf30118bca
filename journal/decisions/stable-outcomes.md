# Outcomes under expiry, partitions and outages

## Problem

An outside check of the first release found three faults that the simulation could not, because it had no gateway and
never reached the retention horizon.

1. An expired leg read as unclaimed, so SETTLED became PARTIAL. After an outage longer than the retention, fully claimed
   cycles stayed IN_DOUBT.
2. A refusal that only ledgers held read as NOT_FOUND when they were slow, and its reason changed when the shard returned.
3. The documented outage of 54 s was not tolerated, and a late refund carried its deadline as its time.

## Facts that outlive their use

| Option | Verdict |
|---|---|
| Keep ended swaps in memory until the shard acknowledges them | One cycle in doubt blocks a watermark, so it needs exception lists. It also ties the rule to a record for each swap. |
| Keep only refunds, and read absence as a claim | Enough for the shard, but a gateway cannot tell absence from a cycle that was never seen. |
| Hold the ledger's horizon, as a replication slot does | Chosen. One command for each shard and ledger every 2 s, and independent of the history's layout. The disk grows while a shard is down. |

The hold is a first timeout, and not a time, because that is the only time of a cycle that every ledger knows. Each ledger
subtracts the longest lead that it has seen, and adds the same to its horizon to say from where its answers are complete.

## One reason

Two reporters that share no reachable group cannot agree, and both must answer: the shard refuses at admission when the
ledgers are down, and a gateway refuses when the shard is. So a second reason cannot be excluded, only confined.

| Option | Verdict |
|---|---|
| The shard's reason prevails (the first release) | The common case breaks: the gateway has reported before the shard returns. |
| The earliest marker prevails | Clocks are up to 4 s apart. |
| Write admission refusals to a ledger first | Loads the ledgers under overload, and fails when they are down. |
| The gateway's reason prevails, and is copied to every reachable ledger before it is reported | Chosen. The shard waits for a first answer from each reachable ledger, for clients' cycles only. |

The gateway also has the shard log the refusal, from memory. A queue on the ledgers would survive the gateway, but needs
a replicated position in the shard, and still races with admission. Not built. The simulation permits a second reason only
after a refusal at admission or a silent ledger.

## Proof from one ledger

A refund under the guard proves that no secret was revealed, but not whether the outcome is REFUNDED or REFUSED: the
silent ledger may hold a marker or an unlocked leg. Remembering earlier reads helps only the gateway that made them. So
ledgers relay a lock report at the first timeout. Only swaps that are still locked then cost anything.

Two first versions were wrong. The shard reported REFUNDED while reachable, lagging ledgers still held their escrows,
which an existing test caught. And any attempt's refund counted as proof; the Spin model found an earlier attempt that is
refunded while a later one settles.

Dating releases by their commit also showed reservations of dead ledgers as late, in 2 of 60 seeds. The audit now excuses
those by an outage of that ledger alone.

## The bound

816 outages of 100 s, over start, ledger, kill or partition, the direction of 4 s of skew, and which payers lock. Lateness
grows one to one with the length, so one run for each start gives the tolerated length. A first grid with a step of 1 s
near the final timeout gave 30.3 s for a kill, and missed the worst start: an entry that is logged 10 ms before the timeout
already carries a time after it. Steps of 100 ms give 29.4 s. The other three figures lie between 55.4 s and 56.8 s, and move
by a poll interval with the phase of the watchers.

## Each fix reverted

| Reverted | Of 120 random seeds | Directed test in `internal/lab/sim` |
|---|---|---|
| An expired leg is unknown | 7 fail: PARTIAL after SETTLED | `TestPartlyExpiredCycleHasNoOtherOutcome` |
| The hold on the horizon | 4 fail; in the first, cycles stay in doubt | `TestClaimedCycleSettlesAfterAnOutageLongerThanTheRetention` |
| NOT_FOUND needs every ledger | 0 | `TestDerivedRefusalKeepsItsReason` |
| The shard adopts the marker's reason | 15 fail | `TestReturningShardAdoptsTheReportedReason` |
| The shard logs the gateway's refusal | 0 | `TestDerivedRefusalKeepsItsReason` |
| Lock reports | 0 | `TestReachableLedgerProvesTheOutcome` |
| Releases dated by their commit | 0 | `TestAuditSeesTheRefundOfADeadLedgerAsLate` |

With all fixes, seeds 1 to 1,500 pass. Before used IDs had their own retention, 3 of 500 seeds also found IDs that were
accepted again after expiry.
