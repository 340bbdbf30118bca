# The relay joined an event to a partial line

**Found by** an independent test of the clients and connectors.

**Symptom.** After a full disk and a restart, `events follow >> events.jsonl` wrote the repeated event behind its own fragment, so no valid line had it.

**Cause.** A failed write stayed in the file, and the next run appended to it.

**Fix.** After a failed write, the relay truncates its partial line, unless another writer has appended since. Before its first line, it ends a partial one that a crash has left.
It does not remove that one, which could be the user's text or another relay's write in progress.

**Cost.** Nothing measurable: one read of a byte for each run. That read needs Linux and the permission to read the file.

**Test.** `events.txtar`.
