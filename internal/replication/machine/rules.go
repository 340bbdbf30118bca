package machine

// Each constant is the first version whose entries follow the rule that it names. Code compares a version only with
// these constants. A released version is frozen, because stored logs must replay to the same state and digests.

// The rules of version 3.
const (
	// VersionUnorderedIDDigest: used IDs enter the digest as a sum, so workers may store them in any order.
	VersionUnorderedIDDigest = 3
	// VersionColumnarHistory: history segments may be columnar.
	VersionColumnarHistory = 3
	// VersionBusinessDays: ledgers close days, and shards give cycles a business date.
	VersionBusinessDays = 3
	// VersionActors: requests, submitters, issued tokens and operator actions are recorded.
	VersionActors = 3
	// VersionSearchIndexes: the journal has search indexes, such as that of closed obligations by counterparty.
	VersionSearchIndexes = 3
	// VersionSuspensionEvents: events mark a resumed account and the suspended parties of a leg.
	VersionSuspensionEvents = 3
	// VersionDisputes: a creditor's hold keeps the debtor from changing the obligation.
	VersionDisputes = 3
	// VersionInheritedControls: an added ledger opens no account until it has the members' controls.
	VersionInheritedControls = 3
	// VersionLargeObligationLimit: a ledger holds 25 million open obligations instead of 10 million.
	VersionLargeObligationLimit = 3
	// VersionAdminWrites: the admin role may send batches of writes.
	VersionAdminWrites = 3
	// VersionGuardedLag: a shard tolerates more watcher lag for cycles with the refund guard.
	VersionGuardedLag = 3
	// VersionUnconfirmedCycles: unconfirmed cycles do not count against a shard's congestion limit.
	VersionUnconfirmedCycles = 3
)

// The rules of version 4.
const (
	// VersionDigestRestart: the chain of digests starts anew, because two releases digested version 2 differently.
	VersionDigestRestart = 4
	// VersionRetentionSkipsGaps: a gap in the group's time does not count towards a retention.
	VersionRetentionSkipsGaps = 4
	// VersionKeyedLookups: Apply reads used IDs and history keys, and never decodes a batch of the journal.
	VersionKeyedLookups = 4
	// VersionControlLedgerCount: a change of controls stores the ledger count, so that its repetition skips later ledgers.
	VersionControlLedgerCount = 4
	// VersionDayActions: a ledger stores the operator's close actions until a shard has recorded them.
	VersionDayActions = 4
	// VersionLaterLegRefusal: a ledger refuses the legs of a later business date while a close has begun.
	VersionLaterLegRefusal = 4
	// VersionOrderedClosePayments: a close pays only debts due by its date, in order, with its own actor and unused IDs.
	VersionOrderedClosePayments = 4
	// VersionBackupLease: a backup's pause has a lease apart from the operator's pause.
	VersionBackupLease = 4
	// VersionNumberedRevocations: revocations have sequence numbers.
	VersionNumberedRevocations = 4
	// VersionMemberNotes: ledgers store notes of the registry's members.
	VersionMemberNotes = 4
	// VersionReapplication: a ledger reads pb.Reapplication.
	VersionReapplication = 4
	// VersionStoredRejections: a request's ID stores a gateway's rejection, and a duplicate says that its ID is stored.
	VersionStoredRejections = 4
	// VersionMarkerBarsQueue: a marker's reason CONTENTION does not let a leg wait in the queue.
	VersionMarkerBarsQueue = 4
	// VersionDurableRefusals: the marker of a client's submission is a used ID, and so outlives history.
	VersionDurableRefusals = 4
	// VersionProvenRelease: the guard's proofs refund or pay an escrow at any time from the first timeout on.
	VersionProvenRelease = 4
	// VersionOpenDayRetention: the outcomes of an open day do not expire.
	VersionOpenDayRetention = 4
	// VersionUnadmittedCycles: a shard keeps a submission that it refuses at admission until ledgers have its marker.
	VersionUnadmittedCycles = 4
	// VersionUnconfirmedRefunds: a cycle that is refunded after REVEAL can be unconfirmed too.
	VersionUnconfirmedRefunds = 4
	// VersionReturnedLookalikes: the return of a removed member with a look-alike advances the removal sequence.
	VersionReturnedLookalikes = 4
	// VersionTokenSendTime: a token's record uses the time at which the gateway sent it.
	VersionTokenSendTime = 4
)

// The rules of version 5.
const (
	// VersionVotingRecords: every replica keeps a voting record.
	VersionVotingRecords = 5
	// VersionLossEpochs: an accepted loss starts a loss epoch.
	VersionLossEpochs = 5
	// VersionInheritedChanges: a ledger reads pb.Reapplication.is_inherited.
	VersionInheritedChanges = 5
	// VersionEndReapplication: a ledger applies pb.DayCommand.end_reapplication.
	VersionEndReapplication = 5
	// VersionCutOffLedgerCount: a day stores the ledger count of its cut-off.
	VersionCutOffLedgerCount = 5
	// VersionHeldRelease: a ledger applies pb.ReleaseHeldCommand.
	VersionHeldRelease = 5
	// VersionMarkerUpgrade: a ledger applies pb.LedgerCommand.upgrade_markers.
	VersionMarkerUpgrade = 5
	// VersionEarlierMisses: an account stores the times of its earlier missed locks.
	VersionEarlierMisses = 5
	// VersionRelayedLosses: a ledger applies the loss times of a pb.RelayCommand.
	VersionRelayedLosses = 5
	// VersionEarlierCycleRejection: a ledger rejects a swap whose submission ID had another cycle before a shard's loss.
	VersionEarlierCycleRejection = 5
	// VersionDebtShare: a debtor has at most a share of the ledger's free capacity.
	VersionDebtShare = 5
	// VersionLateLockReports: a cancellation loses no lock report.
	VersionLateLockReports = 5
	// VersionMissedLockReports: a ledger refuses a leg whose lock report it may have missed.
	VersionMissedLockReports = 5
	// VersionStableCycleIDs: a gateway's marker keeps every leg of a later attempt unrecorded.
	VersionStableCycleIDs = 5
	// VersionDigestedRevocations: the digest covers revocations.
	VersionDigestedRevocations = 5
	// VersionTokenExpirySkipsGaps: a gap in the group's time does not expire a revocation or a token's record.
	VersionTokenExpirySkipsGaps = 5
	// VersionAnswerTimes: a ledger applies pb.RecordAnswersCommand.
	VersionAnswerTimes = 5
	// VersionLateRefusals: a shard may copy a refusal to a ledger.
	VersionLateRefusals = 5
	// VersionSubmissionDigests: a ledger applies pb.RecordDigestsCommand.
	VersionSubmissionDigests = 5
	// VersionIndexedClaims: a claim without a submission ID indexes its hashlock.
	VersionIndexedClaims = 5
	// VersionFoundDeadlines: a finder may abandon a cycle whose deadline has passed.
	VersionFoundDeadlines = 5
	// VersionAdmissionHold: the admin role may make a shard hold back admissions.
	VersionAdmissionHold = 5
	// VersionRisingShardCount: the logged number of shards never falls.
	VersionRisingShardCount = 5
	// VersionDeferredMarkers: a submission beyond the limit of unadmitted cycles leaves its ID unused.
	VersionDeferredMarkers = 5
	// VersionCycleWithdrawals: a shard withdraws a cycle whose submission ID a ledger knows with other content.
	VersionCycleWithdrawals = 5
	// VersionDigestedRegistry: the digest covers the member registry.
	VersionDigestedRegistry = 5
	// VersionOrderedRemovals: the registry stores the sequence of each name's last removal.
	VersionOrderedRemovals = 5
	// VersionFinishedCalls: the registry stores the keys of finished calls.
	VersionFinishedCalls = 5
)

// The rules of version 6.
const (
	// VersionTermIDs: the first entry of a term defines its term ID.
	VersionTermIDs = 6
	// VersionChangedControls: a ledger reads pb.Reapplication.keeps_changed_controls.
	VersionChangedControls = 6
	// VersionCloseDebtQueue: a ledger finds the due debts that a close's plan does not list.
	VersionCloseDebtQueue = 6
	// VersionNoteRenewal: a repeated note of a member restarts its id_retention.
	VersionNoteRenewal = 6
	// VersionRefundRecords: a ledger stores pb.RefundRecord.
	VersionRefundRecords = 6
	// VersionMissCheckpoints: a shard stores pb.MissCheckpoint.
	VersionMissCheckpoints = 6
	// VersionWildcardLookalikes: the registry compares look-alike keys through their wildcards.
	VersionWildcardLookalikes = 6
)

// The rules of version 7 follow by subject.

// Replication.
const (
	// VersionAcceptedLosses: a snapshot lists the losses that the operator has accepted.
	VersionAcceptedLosses = 7
	// VersionLostCursors: cursors jump after an accepted loss, so that those of the lost entries are not used again.
	VersionLostCursors = 7
)

// Log archive and backups.
const (
	// VersionCompressedRequests: an entry may hold its requests in pb.LogEntry.CompressedRequests.
	VersionCompressedRequests = 7
	// VersionPackedHistory: runs of used IDs may be packed, and a shard's segments columnar.
	VersionPackedHistory = 7
	// VersionPackedOutcomeIndex: a shard's index of outcomes stores cursors as differences.
	VersionPackedOutcomeIndex = 7
)

// Obligations and the close of day.
const (
	// VersionClosePaymentRounds: a ledger computes the payments and set-offs of a close itself, in rounds.
	VersionClosePaymentRounds = 7
	// VersionLedgerBusinessDates: a shard has a business date for each ledger, so a close can leave out one that is down.
	VersionLedgerBusinessDates = 7
	// VersionCloseProposals: two of ledger 1, ledger 2 and shard 1 decide a close, and ledger 2 has a copy of the schedule.
	VersionCloseProposals = 7
	// VersionMovedDays: a ledger gives up the statements of a day that has moved to the backup's location.
	VersionMovedDays = 7
	// VersionCalendarTimeZone: a ledger stores the offsets of the calendar's time zone, in which value dates start.
	VersionCalendarTimeZone = 7
	// VersionTimeGapConfirmation: ledgers 1 and 2 record a gap in their time until an operator confirms it.
	VersionTimeGapConfirmation = 7
	// VersionWholeSecondRetention: a ledger that retains history for a day or a cycle does so from the start of a second.
	VersionWholeSecondRetention = 7
	// VersionDeferredDebts: a ledger stores the obligations that are not due as rows, and paces their release.
	VersionDeferredDebts = 7
	// VersionFinalLimits: a ledger's limit on accounts or obligations is LIMIT_REACHED, which is final for its attempt.
	VersionFinalLimits = 7
	// VersionLargePairLegs: a pair leg pays up to swap.MaxPairAllocations obligations instead of swap.MaxAllocations.
	VersionLargePairLegs = 7
)

// Account settings, intraday payments and confirmed debts.
const (
	// VersionAccountSettings: a ledger applies pb.UpdateSettingsCommand.
	VersionAccountSettings = 7
	// VersionObligationExtensions: an obligation may be urgent, have a deadline and be confirmed; see wire.Extension.
	VersionObligationExtensions = 7
)

// Submissions and outcomes.
const (
	// VersionContentKeys: a shard's commands carry the digest of a client's submission. A ledger stores it with the
	// final state of its legs, and keys a gateway's markers by submission ID and digest.
	VersionContentKeys = 7
	// VersionShardOnlyRefusals: a shard keeps no refusal for its markers, and withdraws no cycle for a gateway's refusal.
	VersionShardOnlyRefusals = 7
	// VersionConflictRecords: a ledger stores pb.ConflictRecord.
	VersionConflictRecords = 7
	// VersionDurableRefunds: a ledger stores pb.RefundRecord as a used ID, which outlasts history.
	VersionDurableRefunds = 7
	// VersionLegCompletion: after an accepted loss, a ledger moves no money until it has applied pb.CompletionCommand.
	VersionLegCompletion = 7
)

// Tokens and members.
const (
	// VersionTokenEpochs: a ledger orders the revocations of one ID by their epoch, and drops the superseded ones.
	VersionTokenEpochs = 7
	// VersionUnfinishedRemovals: the registry stores each removal, even a repeated one, as unfinished until it is confirmed.
	VersionUnfinishedRemovals = 7
	// VersionTimedRemovalSequences: the registry's removal sequence follows the time, so it rises across a loss of data.
	VersionTimedRemovalSequences = 7
	// VersionLookalikeRules: the registry refuses an addition whose look-alike keys follow older rules than its members'.
	VersionLookalikeRules = 7
)

// Funding.
const (
	// VersionPendingWithdrawals: a withdrawal with a beneficiary is pending until an operator confirms or voids it.
	VersionPendingWithdrawals = 7
	// VersionApprovals: an operator's write above a ledger's threshold awaits a second operator.
	VersionApprovals = 7
	// VersionVaults: a ledger applies pb.BindVaultRequest and pb.AttestCommand.
	VersionVaults = 7
	// VersionPaddedIDs lets a deposit repeat one whose numeric ID has other leading zeros.
	VersionPaddedIDs = 7
)

// VersionCashLegs: a leg may have a purpose in place of obligations, a ledger keeps trades, and a shard takes a trade's
// legs in two currencies.
const VersionCashLegs = 7

// VersionRetirement: a ledger applies pb.RetireCommand.
const VersionRetirement = 7

// The rules of version 8, which is not released yet, follow by subject.

// Guards and approvals.
const (
	// VersionGuardTable: every write passes the guards of its row in the ledger's table, and an ID that awaits an approval
	// takes no other write of an operator.
	VersionGuardTable = 8
	// VersionPendingIDs: an ID that awaits an approval takes no other fields from a member either.
	VersionPendingIDs = 8
	// VersionAwaitedMembers: a gateway's rejection with APPROVAL_PENDING is no verdict, and holds back the dependent writes.
	VersionAwaitedMembers = 8
	// VersionDecisionVerdicts: the used ID of an approval's decision keeps the verdict of the decided write.
	VersionDecisionVerdicts = 8
	// VersionCaselessVaultAddresses: a vault's address pattern and excluded addresses match in any letter case.
	VersionCaselessVaultAddresses = 8
	// VersionTokenLimits: the registry applies pb.TokenRecords.is_by_member.
	VersionTokenLimits = 8
	// VersionReservedEpochs: every gateway issues, accepts and revokes the tokens of an epoch that is only reserved.
	VersionReservedEpochs = 8
	// VersionVoidApprovals: a void that awaits an approval excludes further voids, and the withdrawal's decision rejects it.
	VersionVoidApprovals = 8
	// VersionActionDetails: the approval of a payment says whether it is in full and what it has paid, and the record of an
	// operator's change of a trade has the acting party first.
	VersionActionDetails = 8
)

// The close of day and the order of debts.
const (
	// VersionDrainedCutOff: a paying cut-off waits for the ledger's open legs, and no later leg of its day pays a
	// debtor with an unpaid debt.
	VersionDrainedCutOff = 8
	// VersionAwaitedCloses: the next value date starts only after the cut-off of a paying close that is due before it.
	VersionAwaitedCloses = 8
	// VersionBegunDatePostponement: a later value date postpones a disputed debt even if that date has begun.
	VersionBegunDatePostponement = 8
	// VersionUrgentFirst: pair legs and the release at a value date take urgent debts first, and no leg takes the funds
	// with which a round is about to pay one.
	VersionUrgentFirst = 8
	// VersionDeadlineBeforeChange: a missed deadline is recorded before any later change of its debt.
	VersionDeadlineBeforeChange = 8
	// VersionRoundSizes: a ledger reads pb.PayDueCommand.max_debt_count.
	VersionRoundSizes = 8
	// VersionLookaheads: a ledger's journal has records of journal.KindLookahead.
	VersionLookaheads = 8
	// VersionContentIDs: a closer sets ArchiveIndex.has_content_ids, because no earlier release will serve the day.
	VersionContentIDs = 8
)

// Moves and trades.
const (
	// VersionProviderHolds: a ledger applies pb.HoldProviderCommand.
	VersionProviderHolds = 8
	// VersionProviderLimitEvents: an account's event says whether its provider_limit was set.
	VersionProviderLimitEvents = 8
	// VersionLeaseRelease: a ledger reads pb.JobLease.releases.
	VersionLeaseRelease = 8
	// VersionTradeConfirmations: a trade's claimed slices stay pending until pb.ConfirmTradeCommand.
	VersionTradeConfirmations = 8
	// VersionTradePosters: the used ID of a closed trade says which party had not posted it.
	VersionTradePosters = 8
	// VersionTradeShare: a full table of trades takes a matching post, and the posts of parties with few open trades.
	VersionTradeShare = 8
)

// The work of an entry, and overload.
const (
	// VersionPacedIntradayRounds: the budget of the intraday rounds follows the ledger's time instead of its entries.
	VersionPacedIntradayRounds = 8
	// VersionShortages: a batch with wire.BatchHeader.HasShortage adds no debt, trade or account.
	VersionShortages = 8
	// VersionGuaranteedDebts: each debtor may have a few open obligations, also on a ledger that is full.
	VersionGuaranteedDebts = 8
	// VersionFinalApprovalLimit: a ledger's limit on pending approvals is LIMIT_REACHED, which it stores as the verdict.
	VersionFinalApprovalLimit = 8
)

// Replication, the log archive and backups.

// VersionSealedRecords: every replica reads pb.MemberReport.sealed_record_id.
const VersionSealedRecords = 8

// VersionWitnessedCommits: a shard's leader logs pb.LogEntry.witnessed_commits.
const VersionWitnessedCommits = 8

// Accepted losses and restores.
const (
	// VersionWaitingLegs: no hold, value date or amount of a debt refuses a lost leg. While one waits, a ledger admits the
	// payments that fund it, keeps its debts, and cannot be resumed.
	VersionWaitingLegs = 8
	// VersionStatedPayouts: only an operator's is_already_paid sets a withdrawal off against a lost payout, and an
	// operator may confirm a withdrawal while payments are suspended.
	VersionStatedPayouts = 8
	// VersionFencedIncarnations: a ledger takes a new incarnation ID once its vault has started another.
	VersionFencedIncarnations = 8
)

// The vault and imports.
const (
	// VersionIDSpellings: a deposit with ignores_leading_zeros also repeats one that awaits its approval, or whose ID is a
	// text formula.
	VersionIDSpellings = 8
	// VersionFirstIncarnationReturns: a ledger returns a deposit for an unknown name that precedes its vault's first incarnation.
	VersionFirstIncarnationReturns = 8
	// VersionFirstDeposits: an added ledger applies no event of its vault before it has the members' controls.
	VersionFirstDeposits = 8
	// VersionWithdrawalAddresses: only the addresses of withdrawals count against a backed ledger's limit of addresses.
	VersionWithdrawalAddresses = 8
	// VersionVaultFences: a ledger applies pb.LedgerCommand.fence_vault.
	VersionVaultFences = 8
	// VersionVaultTakeovers: a new binding applies no events of a vault that has served another cluster, unless it is a takeover.
	VersionVaultTakeovers = 8
	// VersionLostIntervalReturns: a ledger that reads a lost interval returns a deposit only if no payout can have followed it.
	VersionLostIntervalReturns = 8
	// VersionResolvedPosts: a ledger applies pb.PostCommand.is_id_resolved.
	VersionResolvedPosts = 8
	// VersionDelegationVerdicts: the repetition of a post that its token could not send for approval names that cause.
	VersionDelegationVerdicts = 8
)

// Outcomes and events.

// VersionQualifiedEventIDs: a ledger records its first entry of this version, from which on the IDs of flat events differ
// between participants.
const VersionQualifiedEventIDs = 8
