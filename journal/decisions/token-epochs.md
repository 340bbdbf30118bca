# A member's tokens are revoked by epoch

**Problem.** A member's revocation covered the tokens that were dated up to its own time. A token from a clock that was ahead escaped, and
three rounds of fixes added a list in the registry, observations and cut-offs (199 lines, and two more ledger writes for each call). Four
known issues remained: an unused token from a fast clock; a used one without an observation; a repetition on a gateway without ledgers,
which ended a later token; and a call that took 7 s while shard 1 and a ledger were down. A token that was issued during
`RemoveMember` could also be revoked although its subject stayed a member.

## Options

| Option | Result |
|---|---|
| The registry holds the epoch | Rejected: a leaked token must be revocable while shard 1 is down. |
| A token lists the revocations that its issuer knew, and any other one ends it | Safe without any read before a revocation, and exact for repetitions. Rejected: a member that is revoked daily adds about 3 KB a year to each token, and entries could expire only by a clock. |
| The epoch is `max(previous + 1, time)` | A gateway without a quorum would end every earlier token, but a repetition would end later ones too. Rejected. |
| The client reads the epoch once and names it | Exact, but only for clients that change. `request_id` is a documented promise, so both mechanisms would stay. |
| **Consecutive epochs on a quorum of ledgers, with the call's key beside the epoch** | Chosen. |

## Rules

1. A token carries its member's epoch. A stored token has epoch 0. A gateway refuses an older epoch, and also a later one that a quorum
   does not know, because the next revocation would not end it.
2. A quorum is a majority of the initial ledgers, or half of them with ledger 1. The second form lets a cluster of two ledgers lose
   ledger 2. Added ledgers get copies but do not count, so quorums from before and after an addition intersect.
3. A revocation reads a quorum, and stores the next epoch on a quorum. An issue reads a quorum, and stores the epoch on a quorum if that
   lacks it. So a confirmed revocation has seen the epoch of every earlier token.
4. The entry with the call's key precedes the epoch in the same batch, and gateways copy entries in their order of arrival. A gateway
   that knows a call's epoch thus knows the call. One that knows neither can only end an epoch that has ended already.
5. An attempt without a quorum ends the epoch that it knows, under another key. The first draft gave it the call's key. The retry would
   then have counted as a duplicate, and the present epoch would have stayed valid. Without any key, each retry would begin another epoch.
6. The registry stores a removal as unfinished until its tokens are revoked, and an issue waits for that. The removal stores its epoch only
   if it was still the name's unfinished removal after it had read the ledgers. A draft that required only "the name is removed" let the
   slower of two removals end the token of a later addition.

Two different revocations of one member can overlap. If one of them also has two overlapping attempts, the slower attempt can see the other
call's epoch before its own call's key, and begins one more. A token that is issued between the two attempts' writes was then refused. The
dated rule had the same race under clock skew.

Three repairs without a single decider were examined, and each has the same race one step later:

| Repair | Remainder |
|---|---|
| An attempt reads a quorum again after its write, and adds an epoch if another call has overlapped | That write can be the delayed one. |
| A ledger keeps the first epoch of a call's key | The delayed attempt's gateway has applied its own already, and another ledger may get that one first. |
| A revocation begins no epoch if none of its tokens has been issued | A token that is signed with `--epoch` leaves no record, and would stay valid. |

We concluded that the attempts must agree on one number, by consensus. That was wrong: it is enough that a later token has at least the highest of their numbers.
From version 8 on, an attempt [reserves its epoch](../bugs/tokens/delayed-revocation-ends-later-token.md) first.

## Version 6

A gateway of release 0.4.0 drops the epoch when it renews a token, so epochs start only once a ledger logs version 7. Until then a new
gateway stores a dated revocation, and revokes by ID the postdated tokens that the registry lists. Refusing the call for the whole upgrade was
simpler, but would leave no remedy for a leak. Stored dated revocations apply until they expire. Stored cut-offs are ignored: a gateway of
0.4.0 turns each into revocations by ID within a second of shard 1's answer.

## The removal's sleep

A removal slept for 1.5 s, for gateways of release 0.3.0. Deleting the sleep showed that it had also hidden the poll interval: the ledger refused the
gateway's next write for the name, and `CheckObligations` on another gateway still accepted it. The removal now reads each ledger after it has
written, and that check reads one. Another gateway's write for the name can be `UNAVAILABLE` for up to half a second.

## Cost

Revoking a member and issuing its token need a quorum, where one ledger was enough. A token that is signed while the cluster is stopped needs
`--epoch` after a revocation. Each ledger keeps one entry for good for each member that was ever revoked.

**Tests.** `member_revocation_test.go` in `internal/server/gateway/tokens`, and `TestRollingUpgradeFromThePreviousRelease`.
