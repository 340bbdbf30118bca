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

**Left.** Each newly rejected debt costs three back-offs, and so does each takeover, because only the active finder remembers
the debts (`TestKnownIssueRejectedDebtStaysWithheldAfterARestart`).
The withheld debt is the agent's own, also if it objects to the party that pays it. The cycles in flight when an
agent or its gateway stops are still refused.

**Abandoned attempt.** A loading finder left out each account with three recorded misses for two hours. That known issue's test then
passed, but the rule also withholds the account's approved debts, and turns a back-off of 80 s into two hours. A lock record names no debt.

**Tests.** `TestRejectionOfOneCycleBlocksNoOtherCycle`, `TestRejectedDebtIsExplainedAndOfferedAgain`, and the slow agent of
`TestAgentDrainsABacklogWithoutAMiss`.

## A prototype that is not merged

The active finder stored its miss counts, of participants and of debts, with its lease in shard 1 once a second, and its successor
merged them. The known issue's test then passed. It changes the lease protocol and the shard's state, and has had no independent
test. Each answer to a lease request carries the counts, so it keeps only the highest 1,000 of each kind.
