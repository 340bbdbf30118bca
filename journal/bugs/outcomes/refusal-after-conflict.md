# A reuse got ID_CONFLICT first and REFUSED later

**Found by** an independent test that sent two contents under each ID while the shard failed: 62 of 3,145 contents changed their answer, for good.

**Cause.** `ID_CONFLICT` left no trace. A gateway without the shard derives it only from a shard's command on some ledger. If the first use was
a gateway's refusal, which the shard had merely logged, no ledger had such a command. The repetition was then refused with a marker, and a marker
prevails over the shard's conflict from then on.

| Option | Result |
|---|---|
| Let the shard's conflict prevail over the marker | A content that was `REFUSED` first then changes its answer instead (`outcome-conflict-without-own-ledgers`). |
| Derive the conflict from the first use's marker | Two contents can both have markers, and both get `ID_CONFLICT` (`outcome-conflict-from-marker`). |
| Record the conflict on the content's ledgers, and answer from that record alone | The shard's ID expires before the later record. A shard that the gateway cannot hear then settles a content that is answered with `ID_CONFLICT`. |
| Let the record bar reservations | One more look-up for each reservation of a client's cycle. |
| **The record only renames a refusal** | Chosen. A gateway without the shard writes its markers as before, and reports `ID_CONFLICT` if a ledger has the record. |

A ledger that has the content's marker stores no record, and each gateway reads again after its write. So two concurrent gateways that reach all its ledgers agree.

The same test then had no changed answer among 1,572 contents, in one run.

**Cost.** `ID_CONFLICT` takes one commit longer, the first time for each content.

**What stays.** Two gateways that reach none of the content's ledgers in common can differ while one of them has no shard (`outcome-refusal-after-conflict`).
That is the [proved case](one-id-two-verdicts.md#what-no-protocol-can-fix), with three faults. The model also shows a race in the other direction: a gateway
without the shard and without one ledger reports `REFUSED`, while another, which has read before that marker, records the conflict on the second ledger. Neither answer moves money.

**Tests.** `TestConflictWithAGatewaysRefusalIsRepeatedWithoutTheShard`, `TestConflictIsRepeatedWithoutAnyGroupOfTheFirstUse` and `TestConflictRecordAndConcurrentMarkerGiveOneAnswer`.

## A conflict without its record

**Found by** an independent test, in which a `REFUSED` reuse got `ID_CONFLICT` while its ledgers were paused, and `REFUSED` again afterwards. A recorded load on starved gateways showed the other order, once in each of two runs.

**Cause.** The model reports a conflict only once one of the content's ledgers has its record. The code did so after one attempt to write it, and also if none of those ledgers had answered.

**Fix.** A gateway answers `ID_CONFLICT` only after it has read the record on one of the content's own ledgers. A ledger of version 6 stores none, so there its answer suffices.

**Not built.** Storing the record on another ledger would keep the answer prompt, but would rename a refusal that the unreachable ledgers hold.

**Cost.** A reuse waits while all of its own ledgers are unreachable, and is `UNAVAILABLE` at the outcome's bound (`TestKnownIssueReuseWithoutItsLedgersIsAnsweredByItsBound`). `TestReuseOfASettledIDIsAConflict` had required the conflict there, but that gateway sees the same as in the bug.

**Tests.** `TestRefusedReuseGetsNoConflictWithoutItsLedgers` and `TestConflictAwaitsItsRecord`.
