# An agent's locks queued behind those of aborted attempts

**Found by** an independent test of the agent, in which a ledger showed no lock during a burst of 20,000 to 30,000 cycles without a fault.

**Symptom.** With a `commit_delay` of 1 s, a burst of 10,000 cycles through one agent settled none: all were refused with `PARTICIPANT_TIMEOUT`.
The agent logged about 20,000 locks of released legs.

**Cause.** The agent decided on a call before it waited for a slot, and sent it whatever had happened since. A cycle's first attempt is aborted
if a payer locks for itself, so the locks of second attempts queued behind a whole burst of obsolete ones.

**Fix.** A call checks its legs again when it gets its slot. A lock is dropped if either leg has ended, and a claim if its own leg has.
The same burst now settles about 4,000 cycles. The rest exceed the agent's capacity: 2,016 locks in each round trip, within `lock_timeout`.

A burst of 30,000 cycles over 12 ledgers depends mostly on the free CPU time, and a ledger can still get no lock in it. In alternating runs on 32 cores
with a load average of 70, it settled 19,525 to 30,000 before the fix and 17,970 to 30,000 after it. At 130 to 230, it settled 0 to 11,119 and 0 to 28,802.
Both builds briefly held up to several hundred file descriptors; whether concurrent dials contribute was not investigated.

**Cost.** One more acquisition of the agent's mutex for each call.

**Test.** `TestAgentDropsQueuedCallsForEndedLegs`.

## No lock at all beyond the capacity

**Cause.** Locks started in the order of their arrival. In a lasting overload the queue grows until its oldest lock is about to be dropped, so every
lock that was sent had only a moment left of `lock_timeout`. In virtual time, with two ledgers that each offer 400 locks a second to a capacity of 100,
**none** of the locks of 10 s was in time.

**Fix.** A ledger's locks start with the newest, and its claims precede them in their order, because a late claim can cost money. Each ledger now gets at least 900
timely locks in those 10 s, of 1,000 possible. The oldest locks then never get a slot, so each new call drops those whose legs have ended.

**Not changed.** An agent whose events arrive later than `lock_timeout`, as on a machine with several times more load than cores, can lock nothing in any order.
The burst of 30,000 cycles on such a machine was not repeated.

**Tests.** `TestOverloadedAgentKeepsLockingOnEveryLedger` and `TestWaitingClaimsPrecedeLocks`.

## A submitted burst beyond the capacity

**Cause.** Only the finder had a lock window. A shard reserved every submitted cycle of a payer at once, so all their lock timeouts ran together.

**Fix.** The first attempt shows which payers lock for themselves. The second one then waits, holding nothing, until each has fewer than 2,000 undecided cycles.
A later lock timeout for a payer that is making progress was the other option, but it would let that payer hold others' funds for longer.

**Cost.** Beyond 2,000 submitted cycles, a silent payer's are refused in rounds of `lock_timeout`, until the decision's deadline. The burst was not repeated on real processes.

**Test.** `TestBurstBeyondAnAgentsCapacitySettles`: of 5,000 cycles, those from the 2,001st on were refused.

## A burst for a slower agent

**Cause.** The 2,000 do not follow the agent's speed, and a cycle whose lock timed out was refused even if the agent was working through its backlog.

| Option | Verdict |
|---|---|
| A window that starts small and grows | Not built. An agent that locks all of its window just in time looks like one that could lock four times that, so any growth causes refusals, and none starves a fast agent. |
| A later timeout for a busy agent | Not built. It breaks the bound of `lock_timeout` on an attempt. |
| **A further attempt** | Chosen. The timed-out attempt releases every leg, and the cycle queues again while it holds nothing. |

**Fix.** A submitted cycle gets a further attempt if each payer that it awaits has locked at least 8 other legs during the timeout, from a backlog of at least half as many.
An absent agent, and one that declines a cycle while it keeps up with the others, still cause `PARTICIPANT_TIMEOUT` after `lock_timeout`. The decision's deadline ends the attempts.

**Cost.** Such a cycle can reserve its other payers' funds again and again for up to 25 s, and so can one that an agent with a backlog declines. Only operators submit cycles. Nothing changes for found cycles.
On real processes, a burst of 800 cycles for an agent that accepted 200 of each later attempt settled in 9.8 s, with up to five attempts, and passed the audit (one run).
An agent that spends all of `lock_timeout` on the locks of aborted first attempts still counts as absent; the SDK's agent drops those. So does one that locks fewer than 8 legs in that time:
`TestKnownIssueBurstForAnAgentOfFewLocksSettles`.

**Tests.** `TestBurstForASlowerAgentSettles`, `TestAgentWithoutABacklogThatDeclinesGetsNoFurtherAttempt` and `TestBurstIsRefusedOnceItsAgentStops`.
