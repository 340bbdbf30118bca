# Without its shard, one submission ID got two outcomes or two reasons

**Found by** a review of the outcomes without a shard, and shown by an independent test.

**Symptom.** While the shard was down, an ID that had been used was `REFUSED` on other ledgers instead of `ID_CONFLICT`. An ID
that the shard had refused at admission got a second reason.

**Cause.** A gateway ignored markers on other ledgers, and could not see a first use whose history had expired. A refusal at
admission left no trace on any ledger.

**Fix.** From version 4 on:

- A ledger has a used ID for every client's cycle that it has seen, and a query tells if that cycle has expired. On another
  ledger this is `ID_CONFLICT`. On the cycle's own, the answer waits for the shard.
- A gateway marks the cycle's own ledgers, then all other reachable ones, reads again, and only then reports. A concurrent
  reuse thus meets a marker, or is seen. If two uses have markers, neither has been reported, and both wait for the shard.
- A client's cycle that is refused at admission starts as an aborted one. Its cancellations write markers, and the shard
  reports the reason that the ledgers hold. If it reaches none of them, it waits 2 s for a ledger or for a gateway's refusal.

**Failed attempt.** At first such a cycle was refused at once if all of its ledgers were logged as unavailable. An independent test
showed that a shard which was itself cut off then overrules the gateways as the partition heals. The cancellations for an
unavailable ledger also stayed queued after their cycles had ended, without a bound.

**Cost.** A refusal without the shard writes to every ledger. A refusal at admission takes one commit on each of its
reachable ledgers, and so a commit delay; without any, it takes 2 s.

**Tests.** `markers_test.go`, `reasons_test.go` and `stale_conditions_test.go` in `internal/settlement/outcome`, and
`TestTasksOfRetiredCyclesDoNotAccumulate` in `internal/settlement/coordinator`.

## Refusals that wrote no marker

Version 4 wrote markers for at most 1,000 refusals at admission at a time, and for none whose ledgers' clocks were minutes apart.
The others could get a second reason. From version 5 on, every refusal of a client's cycle has its markers first:

- The limit is `max_in_flight_cycles`, since such a cycle costs less than an admitted one. It stays 1,000 for `OVERLOAD`.
- Beyond it the answer is the error `OVERLOADED`, and the ID stays unused. A gateway passes that on only for a request that it
  has sent once, and otherwise repeats the submission.
- With distant clocks the shard sends `Abandon` commands. The timeouts of a cancellation would lengthen a ledger's retention.

**Cost.** An overload gives some errors where it gave refusals. A refusal for distant clocks takes about a second.

**Tests.** `TestEveryRefusalOfABurstKeepsItsReasonWithoutTheShard`, `TestOverloadOfAResentSubmissionIsNotTheAnswer` and
`distant_clocks_test.go` in `internal/settlement/outcome`.

## What no protocol can fix

Every submission must get an outcome within its bound, also while its shard and other ledgers are down.

**Two outcomes.** Let the gateway reach neither the shard nor ledgers 1 and 2, and get the ID X for ledgers 3 and 4. In E1, X has
settled on ledgers 1 and 2 through another gateway while 3 and 4 were cut off, as it must. In E2, X is new. Every group that the
gateway reaches has the same state in both. E2 needs an outcome in time, so E1 gets it too, instead of `ID_CONFLICT`. That
outcome is a refusal and moves no money; the shard keeps the first. The same holds if the first use is in the shard's log, or
on its way there, and on no reachable ledger. Waiting would be right in E1, but would deny every new submission its outcome
whenever the shard and any one ledger are down.

**Two reasons.** Let the shard reach only ledger 2 of a cycle, and the gateway only ledger 1. In E1 the shard refuses the cycle
for its own reason, reports that, and dies. In E2 it never got the cycle. The gateway sees the same, and must refuse in E2, so it
gives its own reason in E1. Both answers are `REFUSED`.

`TestKnownIssueReuseIsDetectedWithoutAnyGroupOfTheFirstUse` and `TestKnownIssueRefusalHasOneReasonWithoutASharedLedger` show
the two impossible cases.

## Two reasons despite a common ledger

**Found by** a review of the proof above, and shown in the simulation.

A gateway reads ledgers 1 and 2 and finds no trace. Before its markers arrive, the shard, which reaches only ledger 2, marks that one
and reports its reason. The gateway marks ledger 1, reads both markers, and reports `COORDINATOR_UNAVAILABLE`
(`TestKnownIssueConcurrentRefusalsHaveOneReason`).

**Failed attempt.** With the shard's reason prevailing in `swap.MergeRefusals`, that test passes and
`TestShardAdoptsTheReasonOfAGatewayThatReachedOneLedger` fails. There the ledgers have the same two markers, but a gateway that reached
only ledger 1 has reported first. So no precedence is right for both. A fix needs a further round in which the ledgers store which
reason is about to be reported. That is not built: it adds a commit to every refusal, and leaves the case without a common ledger.

**Second failed attempt.** A gateway that had found no trace, and then read the shard's marker beside its own, reported the shard's reason. Its
answer was right, but a repetition through another gateway got `COORDINATOR_UNAVAILABLE`.

**No number of rounds closes it.** Let gateway A reach only ledger 1, and the shard only ledger 2. Each must refuse, so each completes all its
rounds. In E1 the shard reports and A dies just before it does. In E2 it is the reverse. A gateway that reaches both ledgers reads the same in
both, and must answer without the shard. So in one of them it contradicts the only reported reason, despite a common ledger.

## Later

Version 7 replaces these rules: see [one decider for each fact](../../decisions/one-decider-for-each-fact.md), and the known issues for what remains.
