# One simulation engine

**Problem.** `sim.Cluster`, which the tests of exact timing use, had an engine of its own: a loop of 10 ms steps that applied
entries to a bare state machine, ran the driver and the watchers, and delivered notices. The seeded simulation did the same
through members, so each role had two hosts and each call of a group two paths.

**Options.**

| Option | Result |
|---|---|
| Keep the bare state machine behind an interface, and share only the scheduler | Not built: it keeps both paths |
| Groups of one member, with the production Core, Applier and storage, and no latency | Chosen. No assertion or limit changed |

A test's faults now map to the engine's own: `IsDown` is a pause, `Kill` a crash, `SaveState` a copy of the disk. What remains
particular to a `Cluster` is the route through which a test intercepts requests. The route also adds the commit delay, so that
`Execute` takes no time. An election takes none either, because only the member's monotonic clock advances during it.

**Cost.** Each entry passes through Raft and the log, and is applied by the member and by the reference. User CPU time, from single
runs on 2 cores of a shared machine:

| | Coordinator tests | Scenario tests in virtual time |
|---|---|---|
| Two engines | 11 s | 18 s |
| One engine | 23 s | 50 s |
| Without the comparison of whole states, and with one entry for the requests of an instant | 19 s | 41 s |

The profile of the rest is flat. The longer tests now run in parallel.

**What it found.** With a query answered in no time, the driver polled a waiting cycle without end. It reset the poll's deadline
only on a tick that came while the query was unanswered, so after a quicker answer it asked again at once. Under the step loop, time
advanced between two queries, which hid this.

**A wrong guess.** The Core's idle entries, every 200 ms, seemed to be enough of a clock. But an injected watcher lag is measured on
the source's last entry, so a poll missed a reveal by up to 200 ms and found it a second later. The step loop had committed an entry
before each poll, and a `Cluster` still does.
