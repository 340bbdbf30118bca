# Each fact of an outcome has one decider

**Problem.** Of 76 known issues, 23 concerned submission IDs and refusals. The shard, the ledgers' markers and the gateway's tracker
each decided which content owned an ID, and each could publish a refusal's reason and cycle ID. Every fix added a way for them to
agree (digests sent ahead, deferred markers, markers on other ledgers, late copies, withdrawals for a rival marker, the copy of a lost
cycle's outcome), and every such way had its own partition in which it failed.

**Options.**

| Option | Result |
|---|---|
| The shard as the only arbiter | Equal answers, but no outcome while it is down (`outcome-only-the-shard-refuses` in `spec/`). |
| One ledger for each ID as the arbiter | One ID in 14 gets no outcome during that ledger's outage, and each submission needs two more commits. |
| One decider for each fact (chosen) | The shard binds the ID and gives the reason and the cycle ID. A content's status comes from its own ledgers. |

Two sides of a partition cannot both be required to refuse and also to agree on a reason, so a derived refusal omits it.

**What was built, and where it departs from the first design.**

- *A ledger does not hold the attempts of two contents.* Only the shard starts attempts, so one record for each ID is enough, if the
  digest is stored with it. Only markers are keyed by ID and digest. Keying the swap table by both would have put the digest into the
  journal's submission IDs and into a participant's `Lock` and `Claim`, and enlarged the record of every found cycle.
- *The digest stays 64 bits.* A collision needs the same submission ID, and the shard compares the same 64 bits, so a wider digest on
  the ledgers alone would prevent nothing. Stored digests of versions 5 and 6 stay valid. A command of a client's cycle grows by 9 bytes.
- *The field is `is_derived`, not `is_logged`.* A shard of release 0.4.0 would leave `is_logged` false during an upgrade, and the
  stream of outcomes needs no further byte.
- *No withdrawal for a gateway's marker.* The shard's binding is final. A reuse that overtakes an unlogged refusal is refused by the
  first use's marker, and the first use keeps its refusal because a gateway reads a content's own ledgers before it reports a conflict.
- *Markers still take two rounds.* A marker on any ledger then proves the refusal of its content, which a look-up by ID needs.
- *`accept-loss` on a shard imports no IDs.* Used IDs are stored as hashes and cannot be listed. The shard still reads each ID on
  the ledgers, but now only withdraws the cycle: gateways answer a lost ID from the ledgers, which keep their legs' final state.
- *A refusal at admission still writes a marker where it can.* My first version logged it at once. Nine tests then showed what that
  loses: a look-up without the shard became `UNAVAILABLE`, and after a shard's loss any such refusal could settle. The marker is one
  ordinary cancellation. Only a cycle with none of its ledgers reachable is now refused without one.
- *Version 6 still gets digests,* in one unconfirmed call. Without them, a reuse that differs only in `no_wait` got the first use's
  outcome whenever the shard was down before `finish-upgrade`.
- *The upgrade of markers from 0.3.0 stays,* because it serves stored data.

**Costs.** `ID_CONFLICT` takes up to 0.5 s longer, because it awaits the next check. The first repetition of an ID that a shard has lost is
answered after `first_timeout`, because no stream announces a withdrawal. A refusal whose ledgers were all down can settle when it is repeated
after the loss of its shard's disks and its log archive.

**The model** (`spec/outcome.pml`) found nothing new in the design. Its first run with a shard's loss failed on a content that had been told
`ID_CONFLICT` before any ledger had seen the first use. That is the known limit of a lost ID without a trace, and has its own case.

**`id_retention` is a minimum.** Three known issues said that a late marker keeps an ID for longer. Each group counts from its own last write,
and an ID that is remembered for too long causes no payment, so the manual now promises a minimum.

**The audit's times.** A look-up now records its time also after the bound. If neither a shard nor a ledger has a time within the bound,
although the outcome was derivable by then, the audit lists the cycle instead of passing or failing it.

## Still open

A derived refusal has no reason (`TestKnownIssueRefusalWithoutTheShardHasAReason`). If the shard keeps its specific reasons, [no protocol](../bugs/outcomes/one-id-two-verdicts.md#two-reasons-despite-a-common-ledger)
gives both sides of a partition the same one, and a reason that changes later was the earlier bug. Lists and streams omit such a refusal because their order is the shard's log. A list could add the refusals that the
ledgers keep for the shard, but that has not been built.

**Failed attempt.** A derived refusal kept the ledgers' reason unless it listed an unread or awaited ledger. The simulation's rule was relaxed to allow such a reason, and still required that it never changes.
In 10 of the 60 seeds of `TestSeeds` one refusal then had two reasons, in either order. In seed 4 the shard had logged `LEDGER_UNAVAILABLE`, and a gateway later derived
`COORDINATOR_UNAVAILABLE`. It was reverted. A cycle ID was not tried.
