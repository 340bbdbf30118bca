# An outcome is a function of ledger facts

## Problem

The starting design asked for two things: "an abort is reported when it commits" in the shard's log, and (S6) "an
outcome never changes, and can be derived from the ledgers alone if its shard never returns". Writing the derivation
showed that both cannot hold.

Counterexample. Every leg is locked, but one lock's reply is lost, so the shard aborts.

- History A: ABORT commits, the client is told REFUSED, and the shard dies before any `Cancel` is sent.
- History B: the shard dies before deciding.

The ledgers are identical in both: all legs locked, then refunded at their timeouts. A gateway must derive one answer.
REFUNDED contradicts what the client was told in A. REFUSED would make REFUNDED unreachable, since "REVEAL committed,
secret never sent" looks the same too.

## Options

| Option | Verdict |
|---|---|
| Report at ABORT only if a ledger has refused a leg for good | Covers stale and contended cycles, but not timeouts, so it needs a second rule anyway. |
| Merge REFUSED and REFUNDED | Consistent, but the requirements list them as separate outcomes. |
| A refusal marker on a ledger, and report once one ledger has it | Chosen. A refusal is reported one commit delay later, that of the cycle's fastest ledger. SETTLED is unaffected. |

`swap.DeriveCycle` is the one rule. A marker is written only before the first timeout, and the rules without a marker
apply only after it, so no fact that a final outcome rests on can change.

## A submission that no ledger has seen

With the shard unreachable, "no trace anywhere after the deadline" is not final: the client can send the same ID again
with a later deadline, and a returned shard would settle it. So the gateway first sends `Abandon`, which writes the
marker on each ledger that has not seen the submission. That ledger refuses later reservations, so not every leg can
lock.

## A wrong first version

The first rule said "REFUNDED if any leg was ever locked". Take a cycle locked on ledger 1 and never seen by ledger 2.
After the timeouts it derives REFUNDED. A retry of the submission then sends `Abandon`, ledger 2 writes a marker, and
the same cycle derives REFUSED. The rule is now "REFUNDED if every leg was locked": then every ledger has seen the
submission, and `Abandon` does nothing.
