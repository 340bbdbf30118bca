# An interrupted step of a rotation could not be repeated

**Found by** an independent test of the operator's tools with one `ENOSPC`.

**Symptom.** `rotate --authority switch` failed while it wrote the certificates. Its repetition said "no new authority has been added"
and advised `add`, which generates a third authority that no client trusts.

**Cause.** A step changes the operator's files before the nodes', and its checks did not recognize the state between. Reading the other
writes showed three more cases:

- A repeated `switch` or `remove` needed every node to have loaded the interrupted run's files, which on separate machines none has.
- An interrupted replacement of an expired authority could leave `ca-next.key` equal to `ca.key`. The next `add` reused it, so the three
  steps replaced nothing.
- After `--token-key` had written only one key, a rotation without the flag copied the mismatched pair to the gateways.

**Fix.** A step that the operator's files already reflect only issues the certificates again, as a plain `rotate` always could. For
`switch`, that is a second authority in the bundle without a successor's key; for `remove`, a bundle in which only the signer is valid.
A rotation deletes the stale `ca-next.key`, and refuses mismatched token keys unless it replaces them.

**Rejected.** Deleting `ca-next.key` last leaves the false error for a command that is killed while it waits for the nodes to reload.

**Cost.** Between `switch` and `remove`, another `switch` succeeds, with the same signer.

**Tests.** `TestInterruptedAuthorityStepIsRepeatable`, `TestAdditionGeneratesAuthorityAfterInterruptedExpiryReplacement` and
`TestRotationRefusesMismatchedTokenKeys`.

## An expired authority

**Symptom.** If `--authority switch` had replaced an expired authority and was interrupted before the nodes' certificates, its repetition failed with
"the previous step is not complete". A plain `rotate` completed it, but did not say that clients need the new `ca.pem`.

**Fix.** The file `credentials/authority-replaced` exists from before the replacement until the rotation has finished. Meanwhile every `rotate`
completes that rotation, whatever its `--authority`, and prints the notice.

**Rejected.** Comparing the certificates with the authority misses a command that is killed while it waits for the nodes to reload.

**Test.** `TestInterruptedSwitchOfAnExpiredAuthorityIsRepeatable`.
