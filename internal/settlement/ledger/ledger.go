// Package ledger implements the deterministic state machine of one cash
// ledger: accounts, obligations, reservations and hash-time-locked escrows. It
// performs no I/O; each committed log entry supplies the ledger time. Open
// state is in memory. Whatever has closed, or is not due yet, is in the replica's history.
//
// Invariants, after every entry:
//
//   - Balances plus escrows sum to swap.Supply.
//   - 0 <= reserved <= balance for every account.
//   - pending + settled <= amount for every obligation.
package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/deferred"
	"github.com/cervane/cervane/internal/settlement/ledger/pending"
	"github.com/cervane/cervane/internal/settlement/ledger/revocations"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Config identifies a ledger.
type Config struct {
	ID uint32
	// LedgerCount affects only queries, so it may differ between replicas while a cluster grows.
	LedgerCount int
	// ClusterID tells a snapshot of this cluster from a backup of another.
	ClusterID string
	// IsAdded is true for a ledger that joined a running cluster.
	IsAdded bool
	// GetWorkerCount is called at the start of each entry, with the size of its requests. It returns the number of
	// further goroutines that share the entry's work, which changes no result. It may be nil.
	GetWorkerCount func(payloadBytes int) int
}

// Ledger is a machine.StateMachine. It is not safe for concurrent use.
type Ledger struct {
	config Config
	timeMS int64
	cursor uint64
	// version names the rules of the latest entry.
	version uint8
	paused  bool
	// resumeAtMS is the end of a leased pause, or 0. backupResumeAtMS is the end of a backup's lease, which extends it.
	resumeAtMS, backupResumeAtMS int64
	// paymentsSuspended is true from a restore until an operator resumes the ledger.
	paymentsSuspended bool
	// awaitsCompletion is that of pb.LedgerStatus.
	awaitsCompletion bool
	waitingLegs      waitingLegs
	// completionEndedAtMS is that of pb.LedgerSnapshotHeader.
	completionEndedAtMS int64
	// firstQualifiedIDCursor is that of pb.LedgerQueryResult.
	firstQualifiedIDCursor uint64
	// retiredAtMS is that of pb.LedgerStatus.
	retiredAtMS int64
	totals      totals

	accounts   accounts.Table
	debts      *debts.Table
	deferred   *deferred.Table
	swaps      swaps.Table
	tombstones swaps.TombstoneSet
	timers     swaps.Deadlines
	// heldSwaps has the index of each swap past its first timeout with an escrow that the refund guard holds.
	heldSwaps map[int32]struct{}
	// queues has an entry for the number of each account with a waiting leg.
	queues        map[int32]*waitQueue
	queueSequence uint64
	// peers is indexed by ledger ID.
	peers       [wire.MaxLedgers + 1]peer
	revocations revocations.Table
	// journal is nil during Apply, which reaches it through records.
	journal   *journal.Writer
	retention retention
	// days is nil until the first close. It is replaced, never modified.
	days *pb.DayState
	// laterChanges has, for each day between its cut-off and its fence, what later days have added to an account.
	laterChanges map[dayAccount]int64
	// payments is nil unless the day that is BEGUN has had a round of payments.
	payments    *closePayments
	intraday    intradayPayments
	inheritance inheritance
	withdrawals withdrawalTable
	// approvalThreshold is that of pb.LedgerStatus. approvals is keyed by pb.Approval.id.
	approvalThreshold int64
	approvals         pending.Table[pb.PendingApproval]
	// pendingAttempts indexes the posts among approvals by debtor and ID. Only an earlier version stores several for one.
	pendingAttempts map[[2]string][]uint32
	// backing is nil unless the ledger has a vault. A command replaces it before it modifies it.
	backing  *pb.Backing
	payouts  payoutTable
	cashLegs cashLegState
	// lossAcceptedBeforeMS is that of the latest entry, or swap.UnknownLossTimeMS before the first. It affects only answers.
	lossAcceptedBeforeMS int64

	// The remaining fields are valid only during Apply.
	history machine.History
	// actor is that of the current batch of writes.
	actor wire.Actor
	// isActorDelegated is its wire.BatchHeader.IsDelegated.
	isActorDelegated bool
	// hasShortage and hasFutureShortage are those of its wire.BatchHeader.
	hasShortage, hasFutureShortage bool
	round                          roundRequest
	// readAheadDebts is nil outside a chunk of writes; see readDeferredAhead.
	readAheadDebts map[machine.IDKey]*deferred.Obligation
	// requestedReleaseCount is the result of requestRelease.
	requestedReleaseCount int
	// hasDeadlineBacklog is true if markMissedDeadlines has reached its limit.
	hasDeadlineBacklog bool
	// notify is true while leg transitions are not the answer to a coordinator's command.
	notify  bool
	notices []byte
	// changedQueues has account numbers, and touchedSubmissions indexes.
	changedQueues, touchedSubmissions []int32
	chunks                            *chunkSource
	reveals                           []wire.Reveal
	records                           *recordQueue
	prefetcher                        compact.Prefetcher
	prefetching                       prefetchPipeline
	key, value                        []byte
	workerState
}

// commandsPerCleanup swap commands or reveals precede each call of finishBatch. Its
// history writes are part of the digest, so this is one of the state machine's rules.
const commandsPerCleanup = 32

// totals are maintained incrementally, so that a status query takes constant time.
type totals struct {

	// legCounts is indexed by state. Open states count current legs, the others all since genesis.
	legCounts       [pb.LegState_LEG_STATE_REFUSED + 1]uint64
	overdueLegCount uint64
	// These are the fields of pb.LedgerStatus.
	intradayPaymentCount, missedDeadlineCount uint64
}

// New returns a ledger at genesis, when the issuer holds the whole supply.
func New(config Config) *Ledger {
	l := newEmpty(config)
	l.changeFunds(l.accounts.AddAccount(swap.Issuer), accounts.Funds{Balance: swap.Supply})
	return l
}

func newEmpty(config Config) *Ledger {
	accountTable := accounts.NewTable()
	return &Ledger{
		config:       config,
		accounts:     accountTable,
		chunks:       &chunkSource{preparer: preparer{ledgerID: config.ID, accounts: accountTable.GetNames()}},
		records:      &recordQueue{},
		debts:        &debts.Table{},
		deferred:     &deferred.Table{},
		journal:      journal.NewWriter(config.ID),
		laterChanges: map[dayAccount]int64{},
		heldSwaps:    map[int32]struct{}{},
		queues:       map[int32]*waitQueue{},
		cashLegs:     newCashLegState(),

		lossAcceptedBeforeMS: swap.UnknownLossTimeMS,
	}
}

// Apply fires the timeouts up to the entry's time, then executes its requests.
func (l *Ledger) Apply(entry *machine.Entry, history machine.History) (responses [][]byte) {
	// A ledger that is added to a restored cluster follows a restore of its genesis, which undid no payment.
	followsBackup := entry.FollowsRestore && l.cursor != 0
	l.journal.BeginEntry(history, entry.Index, max(l.timeMS, entry.TimeMS))
	l.journal.SetVersion(l.version, entry.Version)
	if l.version < machine.VersionNumberedRevocations && entry.Version >= machine.VersionNumberedRevocations {
		l.revocations.NumberEntries()
	}
	if l.firstQualifiedIDCursor == 0 && entry.Version >= machine.VersionQualifiedEventIDs {
		l.firstQualifiedIDCursor = entry.Index
	}
	raisesWindowLimit := l.version < machine.VersionLargePairLegs && entry.Version >= machine.VersionLargePairLegs
	ranksUrgent := l.version < machine.VersionUrgentFirst && entry.Version >= machine.VersionUrgentFirst
	l.history, l.cursor, l.version = history, entry.Index, entry.Version
	l.lossAcceptedBeforeMS, l.chunks.preparer.version = entry.LossAcceptedBeforeMS, entry.Version
	l.records.writer, l.journal = l.journal, nil
	l.debts.ResetEntryCounts()
	l.deferred.AttachRows(history.GetRows())
	l.chunks.preparer.rows = l.deferred.GetOccupiedRows()
	previousTimeMS := l.timeMS
	l.startWorkers(entry)
	if raisesWindowLimit {
		l.raiseWindowLimit()
	}
	if ranksUrgent {
		l.rankUrgentDebts()
	}
	if followsBackup {
		l.suspendPayments()
		// Only an operator's next completion admits funding payments again.
		l.waitingLegs = waitingLegs{}
	}
	if entry.FollowsLoss {
		l.beginCompletion()
	}
	if l.backing != nil && (followsBackup || entry.FollowsLoss) {
		l.suspendPayments()
		l.replaceIncarnation(entry.TimeMS)
	}
	l.revocations.AdvanceTime(l.version, l.timeMS, entry.TimeMS)
	l.recordTimeGap(entry.TimeMS)
	l.advanceTime(entry.TimeMS)
	l.updateAwaitedClose(previousTimeMS)
	l.markObligationsDue()
	l.markMissedDeadlines()
	l.expirePauseLease()
	l.finishStep()
	entry.FinishStep(machine.NoRequest)

	var drafts []draftResponse
	if entry.NeedsResponses {
		drafts = make([]draftResponse, len(entry.Requests))
	}
	for index, request := range entry.Requests {
		var response *draftResponse
		if entry.NeedsResponses {
			response = &drafts[index]
		}
		l.applyRequest(index, request, response)
		l.finishStep()
		entry.FinishStep(index)
	}
	if l.pool != nil {
		l.stopWorkers()
	}
	l.removeClosedObligations()
	l.exchangeDeferredDebts(previousTimeMS)
	l.runIntradayRound()
	l.finishPaymentRequests(previousTimeMS)
	l.recordLookaheads()
	if len(l.notices) > 0 {
		history.Append(machine.StreamNotices, l.notices)
		l.notices = nil
	}
	l.journal, l.history = l.records.writer, nil
	l.journal.FinishEntry(l.accounts.GetTotals().Escrowed, l.debts.GetOpenCount())
	for index := range drafts {
		responses = append(responses, drafts[index].getBytes())
	}
	return responses
}

// finishStep does the work that is cheaper once for many commands than after each.
func (l *Ledger) finishStep() {
	l.notify = true
	l.recheckQueues()
	l.archiveSubmissions()
	l.submitFullBlock()
}

// finishBatch frees what a batch of commands has ended while that is still
// in the processor's cache, unless a queue that awaits its recheck may refer to it.
func (l *Ledger) finishBatch() {
	if len(l.changedQueues) == 0 {
		l.archiveSubmissions()
		if !l.defersDebts {
			l.removeClosedObligations()
		}
	}
	l.submitFullBlock()
}

// applyRequest sets draft unless that is nil.
func (l *Ledger) applyRequest(index int, request machine.Request, draft *draftResponse) {
	l.notify = request.Caller != machine.RoleCoordinator
	var response *pb.LedgerResponse
	switch {
	case wire.IsCommandBatch(request.Payload):
		l.applyCommandBatch(index, request, draft)
		return
	case wire.IsWriteBatch(request.Payload):
		response = l.applyWriteBatch(index, request)
	default:
		response = &pb.LedgerResponse{Results: l.applyCommandMessages(request)}
	}
	if draft != nil {
		response.TimeMs, response.Cursor = l.timeMS, l.cursor
		draft.draft = pb.Encode(response)
	}
}

func (l *Ledger) applyCommandMessages(request machine.Request) (results []*pb.LedgerResult) {
	var decoded pb.LedgerRequest
	if err := decoded.UnmarshalVT(request.Payload); err != nil {
		return append(results, newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode LedgerRequest: %v", err))
	}
	for _, command := range decoded.Commands {
		results = append(results, l.applyCommand(request.Caller, command))
	}
	return results
}

func (l *Ledger) applyCommand(caller machine.Role, command *pb.LedgerCommand) *pb.LedgerResult {
	if !l.isAllowed(caller, command.Kind) {
		return newRejection(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "role=%d may not send %T", caller, command.Kind)
	}
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Post:
		return l.postObligation(preparePostCommand(kind.Post), kind.Post.Rejection)
	case *pb.LedgerCommand_Amend:
		return l.applyOnce(command, func() *pb.LedgerResult { return l.amendObligation(kind.Amend) })
	case *pb.LedgerCommand_CancelObligation:
		return l.applyOnce(command, func() *pb.LedgerResult { return l.cancelObligation(kind.CancelObligation) })
	case *pb.LedgerCommand_PayObligation:
		return l.recordDeferredPayment(kind.PayObligation, l.applyOnce(command, func() *pb.LedgerResult { return l.payObligation(kind.PayObligation) }))
	case *pb.LedgerCommand_HoldObligation:
		return l.applyOnce(command, func() *pb.LedgerResult { return l.changeHold(command) })
	case *pb.LedgerCommand_ConfirmObligation:
		return l.applyOnce(command, func() *pb.LedgerResult { return l.confirmObligation(kind.ConfirmObligation) })
	case *pb.LedgerCommand_UpdateSettings:
		return l.applyOnce(command, func() *pb.LedgerResult { return l.updateSettings(kind.UpdateSettings) })
	case *pb.LedgerCommand_Transfer:
		adoptPaddedID(kind.Transfer, l.version, l.isUsedID)
		result := l.applyOnce(command, func() *pb.LedgerResult { return l.applyTransfer(kind.Transfer) })
		l.recordPaidWithdrawalResult(kind.Transfer, result)
		return result
	case *pb.LedgerCommand_DecideWithdrawal:
		return l.applyOnce(command, func() *pb.LedgerResult { return l.decideWithdrawal(kind.DecideWithdrawal) })
	case *pb.LedgerCommand_DecideApproval:
		return l.applyOnce(command, func() *pb.LedgerResult { return l.decideApproval(kind.DecideApproval) })
	case *pb.LedgerCommand_BindVault:
		return l.applyOnce(command, func() *pb.LedgerResult { return l.bindVault(kind.BindVault) })
	case *pb.LedgerCommand_FenceVault:
		return l.fenceVault(kind.FenceVault)
	case *pb.LedgerCommand_Attest:
		return l.attestEvents(kind.Attest)
	case *pb.LedgerCommand_SetApprovalThreshold:
		return l.applyOnce(command, func() *pb.LedgerResult { return l.setApprovalThreshold(kind.SetApprovalThreshold) })
	case *pb.LedgerCommand_PostTrade, *pb.LedgerCommand_CancelTrade, *pb.LedgerCommand_LeaseJob, *pb.LedgerCommand_NoteRetirement,
		*pb.LedgerCommand_HoldProvider, *pb.LedgerCommand_ConfirmTrade:
		return l.applyCashLegCommand(command)
	case *pb.LedgerCommand_ConfigureAccount:
		return l.configureUnlessChanged(command)
	case *pb.LedgerCommand_AnnounceLedger:
		return l.announceLedger(kind.AnnounceLedger)
	case *pb.LedgerCommand_InheritControls:
		return l.inheritControls(kind.InheritControls)
	case *pb.LedgerCommand_SetPaused:
		return l.applyOnce(command, func() *pb.LedgerResult { return l.changePause(kind.SetPaused) })
	case *pb.LedgerCommand_Retire:
		return l.retireLedger(command)
	case *pb.LedgerCommand_RevokeToken:
		return l.revokeToken(kind.RevokeToken)
	case *pb.LedgerCommand_NoteMembers:
		return l.noteMembers(kind.NoteMembers)
	case *pb.LedgerCommand_Abandon:
		return l.abandonSubmission(kind.Abandon)
	case *pb.LedgerCommand_ConfirmRefusals:
		return l.confirmRefusals(kind.ConfirmRefusals)
	case *pb.LedgerCommand_UpgradeMarkers:
		return l.upgradeMarkers(kind.UpgradeMarkers)
	case *pb.LedgerCommand_RecordDigests:
		return l.recordDigests(kind.RecordDigests)
	case *pb.LedgerCommand_Completion:
		return l.applyCompletion(kind.Completion)
	case *pb.LedgerCommand_RecordAnswers:
		return l.recordAnswers(kind.RecordAnswers)
	case *pb.LedgerCommand_Lock:
		return l.describeResult(l.applyLockMessage(kind.Lock, caller == machine.RoleGateway))
	case *pb.LedgerCommand_Claim:
		return l.describeResult(l.applyClaimMessage(kind.Claim))
	case *pb.LedgerCommand_Day:
		return l.applyDayCommand(command)
	case *pb.LedgerCommand_Retain:
		return l.retainHistory(kind.Retain)
	case *pb.LedgerCommand_Relay:
		return l.relayReveals(kind.Relay)
	case *pb.LedgerCommand_ReleaseDue:
		return l.requestRelease(int(kind.ReleaseDue))
	case *pb.LedgerCommand_ReleaseHeld:
		return l.releaseHeldSwaps(kind.ReleaseHeld)
	default:
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "command has no known kind")
	}
}

// accepted is the result of a command that has nothing to report. It is never modified.
var accepted = &pb.LedgerResult{}

func newRejection(code pb.ErrorCode, format string, arguments ...any) *pb.LedgerResult {
	return &pb.LedgerResult{Error: pb.NewError(code, format, arguments...)}
}
