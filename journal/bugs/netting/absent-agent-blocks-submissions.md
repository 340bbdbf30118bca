# An absent agent blocked the submissions of other members

**Found by** an independent test of [admission by capacity](../../decisions/admission-by-capacity.md), which had caused it.

**Symptom.** After a batch of 10,000 cycles with a self-locking payer whose agent was down, cycles of other members on idle ledgers waited up to 6.4 s or got `OVERLOADED`.
A silent ledger delayed them by 2.8 s.

**Cause.** A gateway had one limit and one first-in, first-out queue for each shard. Cycles that only waited for a timeout filled both.
The shard's lock windows had the same mistake: a leg counted until its cycle's decision, so an absent agent filled the window of a counterparty that had locked.

**Fix.** The gateway counts its unanswered submissions by payer and by ledger, and classifies each one that it queues. The shared capacity still goes to the oldest.
Submissions without a dominant payer (over 1/8) have a further quarter of the limit, and those without a dominant ledger either (over 1/2) have another.
This needs no diagnosis of the backlog, and so no timeout. A leg leaves its lock window when it is locked. The other members' cycles now took at most 0.6 s in both cases (one run each).

| Option | Verdict |
|---|---|
| The shard reports the cycles that await a payer, like those in doubt | Not built. It learns of a silent ledger only after seconds, and the gateway probes it only every 500 ms. |
| A limit for each ledger or payer | Not built. The total would grow with their number, and a cluster on shared cores would collapse again. |
| Open the lock window of a payer that has timed out | Not built. The batch would be refused sooner, but an agent that restarts would lose all of it. |

**Tests.** `TestBacklogOfAnAbsentAgentDelaysNoOtherPayer`, `TestBacklogOfASilentLedgerIsBoundedAndDelaysNoOtherLedger` and `TestAbsentAgentDoesNotFillTheLockWindowOfItsCounterparty`.

**Cost.** A backlog of many payers keeps up to 1.25 times the limit in flight, and at most 1.5 times. Each submission updates a counter for each payer and ledger.

## The main counterparties

**Cause.** A payer of over 1/8 of the backlog could not be told from the absent one, so its other submissions queued behind the backlog.

**Fix.** The gateway also counts the submissions by their combination of dominant payers. Those of the backlog include the absent payer, so a counterparty's other submissions have a rare combination, and get a third reserved quarter.

**Cost.** One more counter for each submission, and at most 1.75 times the limit in flight instead of 1.5. It was not measured on real processes.

**Test.** `TestBacklogOfAnAbsentAgentDelaysNoCounterparty`.

## Still open

Eight or more absent agents with equal shares of a backlog have no dominant payer, so they fill the reserved capacity of the other submissions on their ledgers: `TestKnownIssueBacklogOfManyAbsentAgentsDelaysNoOtherPayer`.
The absent payer's own cycles time out at 2,000 in 3 s: the batch took 18 s, and 946 of it got `OVERLOADED`, with their IDs unused.
