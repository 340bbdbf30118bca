# A gateway's own resend looked like the client's repetition

**Found by** an independent test of the command line.

**Symptom.** After a change of leader, a transfer that was sent once was answered as a duplicate.

**Cause.** The gateway resends unanswered commands to the new leader, which has often applied the first copy.

**Fix.** The group's client reports that it has sent a command more than once, and the gateway sets `resent` beside
`duplicate`.

**Not kept.** An ID for each batch, which the ledger remembers for a minute, would tell the two cases apart, at the price of
new replicated state.

**Cost.** A new field. A true repetition that is also resent has both flags.

**Tests.** `TestDuplicateOfResentWriteIsMarked`.
