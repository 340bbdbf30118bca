# The files of the log archive

## Problem

The log archive takes the entries of up to 128 groups, and no group applies an entry before the archive has synced it. It must
also answer which states of all groups belong together, without running a state machine.

## Options

| Option | Syncs for one round of 15 groups | Consistent cut | Retention |
|---|---|---|---|
| One replica store for each group | 15 | Needs a second log of arrivals, synced before every reply | By group |
| **One shared log** | 1 | Every position at which all groups are attached | The slowest group keeps the others' segments |
| Pebble | 1 | Needs a sequence number in each key | Compactions rewrite entries that are never read |

The counts follow from the designs; only the shared log was built. In `TestConcurrentCallersShareSyncs`, 320 calls of `Sync`
by 16 groups must take at most 160 writes. The price is retention: an idle group would keep every segment, so the store asks it for
a snapshot after 1,024 segments, or eight times the size of all snapshots. A group that is down keeps them until it is rebuilt.
Deleting segments in the middle would avoid that, but a segment's valid size is in its successor's header.

## What changed on the way

- **The first design stored only committed entries.** The archive's write must overlap the Raft round, so it receives entries
  before they commit, and a new leader replaces a suffix. The catalog now holds the digest of each uncommitted entry, and a reader
  delays an entry until it is committed or the copy ends. A cut with such a suffix equals a power loss, so it is still consistent.
- **A torn write and a damaged one look alike** at the end of the last segment. Each write starts with the segment's random ID,
  and begins only when its predecessor is durable. So damage is a torn write unless that ID occurs after it.
- **Each start begins a new segment,** because the file system interface has no truncation. Its header marks every group detached:
  they have continued while the archive was down.
- **Chains were numbered by group.** A group that moves to another archive and back would use a number again, and a backup would
  pair an old snapshot with a new chain. The numbers now belong to the archive.
- **A damaged sealed file was noticed only by a rebuild,** when it is too late. A backup reads every file once, and reports damage
  to the store, which asks every group for a snapshot. A [scrub](../bugs/replication/cold-damage.md#the-log-archive) does the same daily.
