# A slow consumer never got past a large log entry

**Found by** independent tests of the clients.

**Symptom.** With 35,000 debts paid in one entry and 15 ms for each event, a consumer got the first 4,348 settlements for ever, without an error.

**Cause.** Every part of a flat batch but the last repeated the previous cursor, and the gateway resets a reader after 30 s. TypeScript's socket timeout also ran while its caller was busy.

**Fix.** Parts end at a multiple of 32 ledger events, and have the partial cursors that the other streams use. Clients, gateways and cursor files of 0.5.0 already accept those.
A client gets a whole part before it processes any of it, so each connection advances. In JSON a part is one message. In gRPC one above 4 MiB takes several, which the Go SDK joins.

**Rejected.** A cursor that counts flat events needs bits that a partial cursor lacks, and a 0.5.0 gateway would misread it and skip events.

**Cost.** 32 legs can have 16,000 flat events, so a JSON message can exceed 10 MB, and a restart repeats that many. A Go client of 0.5.0 can still stall in a part above 4 MiB.

**Test.** `TestEachPartOfALargeEntryHasACursorToResumeFrom`.
