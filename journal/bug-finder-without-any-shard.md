# A finder without any shard keeps another from netting

**Found by** an independent test of the finders' election, on real processes.

**Symptom.** Nothing is netted while shard 1 is down and the preferred finder reaches no other shard.

**Cause**, from reading. `comparePeers` does not know which shards a peer reaches.

**Open.** It has neither a fix nor a test yet.
