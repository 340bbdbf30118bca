# Over a slow link to one ledger, the audit fails a healthy cluster

**Found by** an independent test of the audit. Release 0.5.0 has the fault too.

**Symptom.** With a round trip of 1.1 s from the gateway to one ledger, `audit` fails durability with "the final state could not be read", whatever `--unreachable-timeout` is. With 0.6 s it passes.

**Cause.** It reads each ledger's final state and horizon from `GetClusterStatus`, which omits a group's status after a fixed probe timeout of 1 s.

## Still open

No fix was attempted. The audit needs a read of one ledger's status that waits as long as any other.
