# A batch of over 2,097,152 events was streamed for ever

**Found by** an independent test at high volume, on release 0.3.0.

**Symptom.** The first entry after an outage released 2,160,000 legs. The stream's offset went from 2,084,224 back to 12,736, without end.

**Cause.** A partial cursor has 47 bits for the log index and 16 for the offset, in units of 32 items. The offset wrapped.

**Fix.** In a batch of more than 2,097,152 items, a cursor has bit 46 set, and its 16 bits count parts, which covers 256 GiB. The gateway
finds the offset by cutting the batch again from its start. A cursor without that bit is read as before, so those that clients hold stay
valid. Stored batches do not change.

**Replaced attempt.** The first version counted items up to the limit, and parts only after it. It delivered each item once, but its
counter started again in the middle of a batch, which a check of the cursors cannot tell from the bug.

A participant's stream also decoded all of its events in a batch for each part. For a million events that took 2.5 to 4.2 s of the query's 5 s, on 4
busy cores. It now decodes only the part, in 0.3 to 0.5 s.

**Not built:** a larger unit, because more than 32 of the largest items need not fit a message; and a bound on the timeouts of one
entry, which leaves the existing batches unreadable.

**Cost.** Log indexes must stay below 2^46, which a restore reaches in 2042 instead of 2064. A cursor that counts parts depends on the
encoded sizes of the items. A release that changes those must give such cursors another form. A gateway of 0.3.0 refuses them.

**Test.** `TestBatchOfAnySizeIsResumedAfterEachPart`.
