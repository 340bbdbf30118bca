# Sealed days move to the backup's location

## Problem

The day archive took about 200 bytes for each payment on every replica, for good. Ten years at 10 million debts a day are 7 TB for each replica, and every
new replica, log archive and full backup copies all of it.

## Options

| Option | Verdict |
|---|---|
| The operator exports, and then deletes with a command | Members could no longer read those days, and nothing would check the export first. |
| Gateways write to the store themselves | The only process that faces the members would hold the backup's key and credentials, and a directory exists only on the host of `archive-1`. |
| `archive-1` reads the ledgers and moves the days | It would need the ledgers' clients and the archive's format, and gateways would need a way to read through it anyway. |
| Gateways move and read, through three calls to `archive-1` | Chosen. Old statements then need that one node. |

An object is one record of the ledger's archive stream, about 1 MiB, so the stored index and its digests stay valid unchanged. One object for each block would
be 25 times as many. A name has the day's digest, because a restore can close one date twice.

## What precedes a deletion

A gateway checks the index against the seal and each block against the index, stores each record, and reads it back. Only then does it send `mark_moved`, with the
digest. From that entry on the ledger refuses to read those records, on every replica alike, so the deletion of their segments needs no agreement: each replica
deletes a segment once all of it has moved.

The backup claims an empty location without asking, which is right for data that it can copy again. Here it would move days to the empty mount point of a
missing disk. So a day moves only while the location has the ledger's first and last moved day. That missed the first day, so it must also be [one that the operator has claimed](../bugs/backup/moved-days.md).

## Why it is off by default

A moved day has one copy on storage of which the cluster knows nothing, and [one on the log archive's disk](../bugs/backup/moved-days.md#the-second-copy), where it had three replicas, a log archive and a backup. A directory on the archive's
own disk is a valid location for a backup. Only the operator can say that it is good enough for statements.

Each cluster needs its own location, so a restored one would lose sight of its moved days. Recording a location and a key for each day would keep old secrets in
use for ten years. `backup copy-days` keeps one location complete instead, and `backup status` fails until it is.
