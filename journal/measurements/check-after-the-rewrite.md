# The check after the rewrite of the data path

## Problem

The ledger, the shard, the finder and the restart fence were rewritten together. Their own tests passed, but CI runs only
60 simulation seeds and one short run with faults. Some 30,000 seeds, about 100 chaos runs and 40 black-box runs
on idle machines of 8 cores, with five more machines for one deployed cluster, showed the following.

## Faults of the system

| Symptom | Cause | Fix |
|---|---|---|
| `GetCycle` is NOT_FOUND about 100 ms after the outcome was streamed, in 4 of 9,000 seeds | Raft gives a leader only the committed entries that are on its own disk. Two followers commit and stream an entry while the leader's disk is slow, and a read did not wait for its read index. | A read waits until Raft has handed over that index. S11 compared reads with acknowledged commands only; compared with any applied entry, it fails in 3 of 60 seeds without the fix. |
| Seed 293: an outcome is 654 ms late | A gateway that had never heard its shard waited 5 s for each set of waiters, so the client's retries were OVERLOADED for 32 s. | The outage counts from the gateway's start. An answered probe ends it too, so a stalled stream alone refuses nothing. |
| Up to 697,000 found cycles miss the outcome bound after faults | Congestion collapse | The shard's limit follows what the ledgers finish (49936ae). |
| `cluster up` fails after a crash: the API port "is also used by" a ledger | The API port is reserved with SO_REUSEADDR, and was reserved last. | It is reserved first. |

The first guess for the NOT_FOUND was the background write of record blocks, which was new. It was wrong: the simulation
writes those synchronously. Refusing at once whenever a probe fails also passes 300 seeds, so the 5 s affect only availability.

## Faults of the checks

| Symptom | Cause |
|---|---|
| A restarted finder or gateway never starts | It inherited an injected partition and waited for its settings, before it could hear that the partition had ended. |
| A chaos run ends when a fault finds no leader | gRPC does not preserve `context.DeadlineExceeded`. |
| `cluster up` ends every node | An injected full disk ended one node while others were starting. |
| Seeds 911449 and 913146: a refusal expires early | S6 dated a found cycle by the commit of its refusal, 15 s after its submission in the first. |
| `release-bound` fails for reservations on a ledger that was down for 50 s | The check demanded the OVERDUE flag, which only escrows have. |

## Late outcomes on a shard's stream

When a shard is killed or cut off several times in a row, a few found cycles reach its stream after their bound: 1 to 19
of about a million, by 0.1 to 10 s. The black-box check excused only a single silence of 30 s, and failed. A later check
found that `GetCycle` had in time all 13 outcomes that it saw streamed late, so the check was wrong, not the system.

It now polls `GetCycle` from each found cycle's final timeout. Accepting any timely poll would no longer have caught a healthy
shard that is late, so the stream's silences since the submission must also add up to the delay. That still passed a shard
that was silent for 5 s and then healthy for 35 s, so one silence must also end at most 15 s before the outcome. The excuse for one long
silence stays: a cycle that a shard admitted just before its outage has no leg, so no client knows its ID. In one run with
the shard down for 50 s, 84 outcomes were streamed late, and the polls had 75 of them in time.
