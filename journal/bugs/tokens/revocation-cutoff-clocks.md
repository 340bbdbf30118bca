# A revocation's cutoff depended on the clocks

**Found by** an independent test of [the cutoff](revocation-without-registry.md#the-token-stayed-valid).

**Symptom.** With the ledgers 4 s ahead of shard 1, a token that was issued after an `unchecked` revocation was revoked, in one case at a
gateway's restart. With them 4 s behind, an earlier token stayed valid. A client with a timeout of 5 s could not finish the call, which took 6 s.

**Cause.** The cutoff was a time of the ledgers, compared with a time of the shard, with a margin of 3 s.

**Fix.** The times, the margin and the wait are gone. A gateway reads the ledgers after it has signed or first seen a token, and records
which answered and the member's latest revocation. The cutoff names the ledgers that stored the revocation before the call succeeded.
It covers a token only if one of them lacked the revocation in that read, which is impossible for a token that follows the answer.

**Rejected.** Using the revocation itself as the cutoff: a ledger that was down, or an abandoned attempt, can store it after a later token's read.

**Cost.** One read of each ledger for each batch of new tokens. While a ledger is down, `IssueToken` takes 1 s more, as does a read of the
list that first has to record a token.

**Tests.** `TestCutoffNeedsAnEarlierObservationOfOneOfItsLedgers`, `TestCutoffCoversOnlyEarlierTokensOfFastClock` and
`TestFirstObservationIsKeptFromVersion5`. The first and the last replace the tests of the removed times.

## The call still exceeded 5 s

**Found by** an independent test of that fix, without shard 1: a first attempt took about 6 s, as did a duplicate.

**Cause.** After the token list had timed out, the call waited for the shard again to record its action, and a duplicate also for another list.

**Fix.** An `unchecked` call only queues its action, and a duplicate uses the result of its first list.

**Cost.** The shard has 2 s less to recover before the answer is `unchecked`.

**Test.** `TestUncheckedRevocationOnlyQueuesItsAction`.

## The read was seconds late

**Found by** the same test. On a gateway without shard 1, a postdated token that was first used up to 3.4 s before a revocation stayed valid.

**Cause.** The read shared a loop with three calls of the shard, and also waited for the previous read of an unreachable ledger.

**Fix.** A separate timer starts each read in its own goroutine. The registry keeps a token's first observation, so a gateway
records none before the read of each ledger has ended.

**Cost.** Concurrent reads can repeat each other.

**Tests.** `TestTokenIsObservedWhileTheRegistryLoopIsBlocked` and `TestPartialObservationIsCompletedBeforeItIsRecorded`.

## What the cut-off missed

A postdated token that the call's list lacks stays valid without such a read: the revocation followed its first use within about half a
second, no ledger answered within 1 s, the gateway stopped before the registry had the result, or the record predates version 5.
The times covered some of these cases, but revoked later tokens. Refusing each first use until the read is recorded would stop new tokens
whenever shard 1 is down. `TestKnownIssueMemberRevocationCoversUsedTokenWithoutAnObservation` shows it.

**Superseded.** [Epochs](../../decisions/token-epochs.md) replaced the dated revocation, and removed what this entry leaves open for a member's tokens.
