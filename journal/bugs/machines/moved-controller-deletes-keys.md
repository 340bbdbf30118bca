# The only controller deleted the keys when its replica moved

**Found** by an independent test of growth and repair.

**Symptom.** With `replica_count=1`, an interrupted move of shard 1 left the moved nodes without certificates. With three replicas, a crash of the other controller during a drain would do the same.

**Cause.** The source stopped being a controller with the state that it had just decided, before any other machine had the keys.

**Fix.** It stays one until the moved replica is ready, which takes a certificate and so follows the delivery of the keys. Delivering before storing would still lose them at a failed call.

**Cost** (from the code, not measured). The old machine keeps the keys until the moved replica is ready.

**Tests.** `TestOnlyControllerPassesItsKeysToItsTarget`.
