# A follower whose reads hung made statements and lists fail

**Found by** an independent test of storage and replication.

**Symptom.** Every `pread64` of one follower hung. Statements failed after 60 s, although the leader was healthy.

**Cause.** The follower sent a query's heartbeats whether or not its disk answered.

**Fix.** It sends none while any read of its files has lasted for 500 ms, so the client leaves it. The two reads of the test then took 1.5 s and 1.0 s.
Watching only the query's own reads would miss the rows, and the wait for a hung query's slot. Asking the leader after a fixed time would double every slow query under load.

**Cost.** Two atomic additions for each read of a file.

**Tests.** `TestFailedFollowerCostsOnlyTime`.
