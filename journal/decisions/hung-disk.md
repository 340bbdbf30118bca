# A replica is ready only while it applies entries

## Problem

Three faults around a failing disk:

- A follower whose `fsync` hung kept answering heartbeats, so it knew its leader and reported ready. `DiskSlow` reads a
  histogram to which a write that never returns adds nothing. A rolling restart then stopped the other follower.
- `EIO` on a log segment was not `ErrCorrupt`, so every start failed on the same file.
- Compaction used the previous snapshot's index. The driver reports tasks to Raft in groups of 32, so two snapshots can
  pass Raft's applied index. The next campaign panicked: `error scanning unapplied entries [11, 21)`.

## Options

| Signal for readiness | Verdict |
|---|---|
| Age of the oldest unfinished log write | Misses a hung state machine or history write, and a follower that gets heartbeats but no appends. |
| Commit index less applied index | A follower learns its commit index through the same appends, and a busy healthy member lags too. |
| Time since the last applied entry | Chosen. A leader logs an entry every 200 ms, and a member applies only what is on its own disk, so one signal covers every stage. |

Any timeout leaves a window in which the restart still trusts a hung member. So `cluster restart` also waits until every
member has applied an entry that was committed after it asked, which adds about 0.4 s for each replica. Its test starts the
restart right after the fault, inside that window.

`EIO` and `EBADMSG` count as corruption on reads and during recovery. A failed write at run time does not: the member
exits, and its next start shows whether the files are readable. Quarantining there would turn a short outage of storage
that a whole group shares into a group without data. `EMFILE` and `EACCES` say nothing about the data.

That change made an old rule dangerous: a new quarantine deleted the previous one, so a disk that failed twice replaced the
only copy with an empty directory. Earlier quarantines now stay until the member has caught up.
