# A gateway gave final answers that no ledger had stored

**Found by** four independent tests, of members, of the SDK and of recorded requests.

**Symptom.** After `RemoveMember`, the repetition of a paid transfer was `NOT_FOUND`, and a refused one paid once the payee
was added again. So did a post that was refused as a look-alike, and a deposit to a new name that was refused for lack of
supply. A repeated `ConfigureParticipant` added a removed member again. The second copy of a deposit in one batch skipped the
member check. At the daily quota, the repetition of an applied batch was `RATE_LIMITED`.

**Cause.** The gateway answered from the registry, from a read or from its quota, without the ledger's record of the ID.

**Fix.** Every final rejection goes to the ledger with its write. The ledger answers a used ID as before, and otherwise
stores the rejection. A write whose ID is used adds no member. Beyond the quota, a batch is still sent, and the ledger
answers only its repetitions.

**Cost.** A refused look-alike now uses its ID: correct it under a new `request_id`, or with the next `attempt`. New fields
in the log, from version 4 on.

**Tests.** `TestVerdictSurvivesChangeOfMembership`, `TestDepositToNewNameHasOneVerdict` and
`TestRepetitionIsAnsweredBeyondQuota`. Two tests had reused one ID for several refused names, and now use one for each.
