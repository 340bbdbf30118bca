# An agent that rejected one cycle was left out of all

**Found by** a review of the back-off, and a chaos run in which a dealer's running agent missed thousands of locks.

**Cause.** The finder offered the same cycle after each back-off, which so grew to 10 minutes. If the agent also rejected the
probe, every probe took that cycle again, until probes stopped. And a participant's first lock window was 512 cycles for each
second of `lock_timeout`, so a slower agent missed most of its first backlog.

**Fix.** `finder/rejections.go` withholds a debt for two hours after three successive misses. Every miss counts as before, so a
member holds others' funds no more than before. Each sign of an agent's presence allows one probe of a debt whose probe it has
not missed. The first window is 16 cycles for each second.

**Rejected by reasoning.** A back-off for each debt instead of each participant lets a member hold funds once for every debt.

**Cost.** A debt waits two hours if its agent fails three times while a cycle pays it, unless the member gives a mandate or an
operator resumes it. A new finder starts a busy agent slowly: 8,000 cycles with locks of 700 ms drain in 10.6 s instead of under 6 s.

**Restarts.** Only the active finder knew the debts, so each takeover cost three more back-offs. From version 6 on, it stores a
checkpoint of its counts with the lease once a second, and the next holder merges it (`TestRejectedDebtStaysWithheldAfterARestart`).
That adds the names of up to 1,000 participants and 1,000 debts to shard 1's log each second. A successor that does not reach shard 1
starts without it, and a checkpoint from before an outage of that shard lacks the debts' misses and locks since.

A review of the first prototype changed four things (`miss_checkpoint_test.go` in `finder` and `coordinator`):

- It stored nothing while one ledger was not loaded. The counts that wait for a ledger are now passed on.
- An old checkpoint undid a resumption if a miss had followed that, and replaced the back-off of a later miss by one that had ended.
- A finder could overwrite the checkpoint with the request that acquired the lease. It must now name the epoch in which it has read it.
- Every answer to a lease request carried the checkpoint. Now only a new holder's does.

The checkpoint also [restored a rejection that a mandate had ended](../netting/checkpoint-ignores-mandate.md).

**Left.** Each newly rejected debt costs three back-offs.
The withheld debt is the agent's own, also if it objects to the party that pays it. The cycles in flight when an
agent or its gateway stops are still refused.

**Abandoned attempt.** A loading finder left out each account with three recorded misses for two hours. That known issue's test then
passed, but the rule also withholds the account's approved debts, and turns a back-off of 80 s into two hours. A lock record names no debt.

**Tests.** `TestRejectionOfOneCycleBlocksNoOtherCycle`, `TestRejectedDebtIsExplainedAndOfferedAgain`,
`TestReleaseOfAWithheldDebtStartsADustPass`, and the slow agent of
`TestAgentDrainsABacklogWithoutAMiss`.
