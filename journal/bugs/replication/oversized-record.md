# A record above 256 MiB destroyed its ledger

**Found by** two independent tests, of netting and of storage, on release 0.3.0 without any fault.

**Symptom.** Netting 448,000 debts with long references wrote a history record of over 256 MiB. Each replica that read it
reported corruption and quarantined its data, and the group stayed fenced.

**Cause.** An entry's commands are bounded, but its record is not: a claim of 70 bytes closes up to 512 debts, and one entry fires
every timeout after an outage. The writers checked no size. Five checks in the readers refused more than 256 MiB, as corruption.

**Fix.** No reader has a limit any more, so the records of 0.3.0 are readable as they are. The same code stores a shard's
outcomes, the manifest and the files of a snapshot transfer. Above 256 MiB a block continues in further frames, and the opaque
bytes of a columnar block in further parts, because a frame and S2 end at 4 GiB. A subscriber gets a record above 8 MiB in parts,
and its silence timeout has no maximum. [size-limits.md](../api/size-limits.md) lists the other limits, and
[quarantine.md](quarantine.md) explains why such an error no longer quarantines.

**Not built:** a bound on the work of one entry. Timeouts must fire before any command of their entry, and a relay's claims before its
watermark. A bound would also leave the existing records unreadable.

**Cost.** Two fields in the subscription protocol, which earlier members ignore. Whatever 0.3.0 can read is written as before. A
reader holds a whole record in memory.

**Tests.** `TestRecordAboveTheFrameSizeIsReadAndTransferred`, `TestSingleFrameAboveMaxPayloadBytesIsRead`,
`TestLargeRecordIsSentInPartsAndDeliveredWhole`.
