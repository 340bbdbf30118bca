package ledger

import (
	"errors"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// historyStep completes a query's result from history.
type historyStep func(history machine.HistoryReader) error

// Query answers a pb.LedgerQuery with a pb.LedgerQueryResult. A rejection is
// in the result; the continuation fails only if history cannot be read.
func (l *Ledger) Query(request machine.Request) machine.Continuation {
	result := &pb.LedgerQueryResult{TimeMs: l.timeMS, Cursor: l.cursor}
	var (
		query pb.LedgerQuery
		step  historyStep
		open  *openState
	)
	switch err := query.UnmarshalVT(request.Payload); {
	case err != nil:
		result.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode LedgerQuery: %v", err)
	case query.GetOpenState().GetAsDebtGraph():
		result.Status, step = l.GetStatus(), l.readDebtGraph(query.GetOpenState(), result)
	case query.GetOpenState() != nil:
		result.Status = l.GetStatus()
		open, step = l.captureOpenState(), l.listAllDeferred(result)
	default:
		step, result.Error = l.startQuery(&query, result)
	}
	if result.Status != nil {
		result.Status.RevokedTokens = l.selectRevocations(query.GetStatus())
	}
	return func(history machine.HistoryReader) ([]byte, error) {
		var encoded []byte
		var openError error
		if open != nil {
			encoded, openError = open.encodeQueryResult(history)
		}
		if step != nil {
			switch err := step(history); {
			case errors.Is(err, machine.ErrCursorExpired):
				result = &pb.LedgerQueryResult{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED, "%v", err)}
			case err != nil:
				return nil, err
			}
		}
		if openError != nil {
			return nil, openError
		}
		encoded, _ = pb.AppendMessage(encoded, result)
		return encoded, nil
	}
}

func (l *Ledger) startQuery(query *pb.LedgerQuery, result *pb.LedgerQueryResult) (step historyStep, err *pb.Error) {
	switch kind := query.Kind.(type) {
	case *pb.LedgerQuery_Status:
		result.Status, result.Version = l.GetStatus(), uint32(l.version)
		if kind.Status.GetWithHistoryStart() {
			step = func(history machine.HistoryReader) error {
				result.Status.HistoryStartMs = history.GetHorizonMS()
				return nil
			}
		}
	case *pb.LedgerQuery_Accounts:
		if len(kind.Accounts.CheckedParticipants) > 0 {
			result.FirstQualifiedIdCursor = l.firstQualifiedIDCursor
		}
		err = l.listAccounts(kind.Accounts, result)
	case *pb.LedgerQuery_Obligations:
		return l.listObligations(kind.Obligations, result)
	case *pb.LedgerQuery_ObligationKeys:
		step = l.lookUpObligations(kind.ObligationKeys, result)
	case *pb.LedgerQuery_OperatorActions:
		return l.listOperatorActions(kind.OperatorActions, result)
	case *pb.LedgerQuery_Submissions:
		step = l.getSubmissions(kind.Submissions, result)
	case *pb.LedgerQuery_UnloggedRefusals:
		step = listUnloggedRefusals(kind.UnloggedRefusals, result)
	case *pb.LedgerQuery_LegacyMarkers:
		return l.listLegacyMarkers(kind.LegacyMarkers, result)
	case *pb.LedgerQuery_LegProgress:
		result.Notices, err = l.reportLegProgress(kind.LegProgress.GetHashlocks())
	case *pb.LedgerQuery_Positions:
		step = l.readPositions(kind.Positions, result)
	case *pb.LedgerQuery_NotDuePairs:
		return l.listNotDuePairs(kind.NotDuePairs, result)
	case *pb.LedgerQuery_Posts:
		step = l.checkPosts(kind.Posts, result)
	case *pb.LedgerQuery_Deposits:
		step = l.checkDeposits(kind.Deposits, result)
	case *pb.LedgerQuery_Withdrawals:
		step = l.listWithdrawals(kind.Withdrawals, result)
	case *pb.LedgerQuery_Backing:
		err = l.readBacking(kind.Backing, result)
	case *pb.LedgerQuery_Approvals:
		l.listApprovals(kind.Approvals, result)
	case *pb.LedgerQuery_MemberNotes:
		step = findMemberNotes(kind.MemberNotes, result)
	case *pb.LedgerQuery_Configuration:
		step = l.checkConfiguration(kind.Configuration, result)
	case *pb.LedgerQuery_OpenSwaps:
		step = l.listOpenSwaps(kind.OpenSwaps, result)
	case *pb.LedgerQuery_Reveals:
		return l.readReveals(kind.Reveals, result)
	case *pb.LedgerQuery_HeldSwaps:
		return l.readSwapEvidence(kind.HeldSwaps, result)
	case *pb.LedgerQuery_ClaimedSwaps:
		return l.listClaimedSwaps(kind.ClaimedSwaps, result)
	case *pb.LedgerQuery_Trades:
		return l.readTrades(kind.Trades, result)
	case *pb.LedgerQuery_Liquidity:
		step = l.readLiquidity(kind.Liquidity, result)
	case *pb.LedgerQuery_ParticipantEvents:
		step = l.readParticipantEvents(kind.ParticipantEvents, result)
	case *pb.LedgerQuery_Statement:
		return l.readStatement(kind.Statement, result)
	case *pb.LedgerQuery_Day:
		step = l.readDays(kind.Day, result)
	case *pb.LedgerQuery_ClosePreview:
		return l.previewClose(kind.ClosePreview, result)
	case *pb.LedgerQuery_Payments:
		return l.listPayments(kind.Payments, result)
	case *pb.LedgerQuery_AccountNames:
		names := l.journal.GetNames()
		step = func(machine.HistoryReader) error {
			result.AccountNames = names.ListNames(kind.AccountNames.FirstNumber)
			return nil
		}
	default:
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "query has no known kind")
	}
	return step, err
}

// GetRenderer returns a renderer of the journal's batches so far.
func (l *Ledger) GetRenderer() *journal.Renderer {
	return &journal.Renderer{Ledger: l.config.ID, Names: l.journal.GetNames()}
}

// GetStatus returns the ledger's clock, totals and watermarks.
func (l *Ledger) GetStatus() *pb.LedgerStatus {
	openCount, dischargedCount := l.debts.CountObligations()
	status := &pb.LedgerStatus{
		Ledger:                    l.config.ID,
		TimeMs:                    l.timeMS,
		Cursor:                    l.cursor,
		Paused:                    l.paused,
		PaymentsSuspended:         l.paymentsSuspended,
		AwaitsCompletion:          l.awaitsCompletion,
		RetiredAtMs:               l.retiredAtMS,
		FirstVersion8Cursor:       l.firstQualifiedIDCursor,
		PendingWithdrawalCount:    uint64(l.withdrawals.GetCount()),
		PendingWithdrawalTotal:    l.withdrawals.total,
		PendingApprovalCount:      uint64(l.approvals.GetCount()),
		VaultId:                   l.backing.GetVault().GetId(),
		ApprovalThreshold:         l.approvalThreshold,
		AwaitsControls:            l.isAwaitingControls(),
		BalanceTotal:              l.accounts.GetTotals().Balance,
		EscrowTotal:               l.accounts.GetTotals().Escrowed,
		ReservedTotal:             l.accounts.GetTotals().Reserved,
		AccountCount:              uint64(l.accounts.GetCount()),
		OpenObligationCount:       uint64(openCount + l.deferred.GetCount()),
		DeferredObligationCount:   uint64(l.deferred.GetCount()),
		QueuedLegCount:            l.totals.legCounts[pb.LegQueued],
		ReservedLegCount:          l.totals.legCounts[pb.LegReserved],
		LockedLegCount:            l.totals.legCounts[pb.LegLocked],
		OverdueLegCount:           l.totals.overdueLegCount,
		PostedObligationCount:     l.debts.GetLastSequence(),
		DischargedObligationCount: dischargedCount,
		IntradayPaymentCount:      l.totals.intradayPaymentCount,
		MissedDeadlineCount:       l.totals.missedDeadlineCount,
		ClaimedLegCount:           l.totals.legCounts[pb.LegClaimed],
		RefundedLegCount:          l.totals.legCounts[pb.LegRefunded],
		WatermarksMs:              make(map[uint32]int64, l.config.LedgerCount),
		RevokedTokens:             l.revocations.ListEntries(),
		RevocationSequence:        l.revocations.GetLastSequence(),
		EventCursor:               l.journal.GetEventCursor(),
		DayRetentionFromMs:        new(l.getDayRetentionFromMS()),
	}
	for ledger := uint32(1); int(ledger) <= l.config.LedgerCount; ledger++ {
		if ledger != l.config.ID {
			status.WatermarksMs[ledger] = l.peers[ledger].watermarkMS
		}
	}
	return status
}

func (l *Ledger) listAccounts(query *pb.AccountsQuery, result *pb.LedgerQueryResult) *pb.Error {
	for _, participant := range query.CheckedParticipants {
		number := l.accounts.FindNumber(participant)
		result.IsResponsive = append(result.IsResponsive, number == compact.None || !l.accounts.GetAccount(number).IsUnresponsive)
	}
	if query.Participant != "" {
		if number := l.accounts.FindNumber(query.Participant); number != compact.None {
			result.Accounts = []*pb.Account{l.describeAccount(number)}
			result.HasPendingWithdrawal = l.withdrawals.counts[query.Participant] > 0
		}
		return nil
	}
	var start uint64
	if _, err := decodePageToken(query.PageToken, &start); err != nil {
		return err
	}
	count := uint64(l.accounts.GetCount())
	end := min(min(start, count)+uint64(pb.GetPageSize(query.Limit)), count)
	if end < count {
		result.NextPageToken = encodePageToken(&end)
	}
	for index := start; index < end; index++ {
		result.Accounts = append(result.Accounts, l.describeAccount(int32(index)))
	}
	return nil
}

func (l *Ledger) getSubmissions(query *pb.SubmissionsQuery, result *pb.LedgerQueryResult) historyStep {
	ids := query.SubmissionIds
	if query.CursorsOnly {
		return l.locateSubmissions(ids, result)
	}
	var findEnded func(*journal.View) (string, error)
	if len(query.Hashlock) == swap.SecretSize {
		if state := l.swaps.FindSwap((*wire.Hash)(query.Hashlock)); state != nil {
			ids = append(ids, strings.Clone(l.swaps.GetSubmissionID(state)))
		} else {
			findEnded = l.startHashlockLookup(wire.Hash(query.Hashlock))
		}
	}
	result.Submissions, result.LossAcceptedBeforeMs = make([]*pb.SubmissionRecord, len(ids)), l.getReportedLossTimeMS()
	reader := l.swaps.NewReader(l.config.ID, &l.accounts)
	for index, id := range ids {
		if open := l.swaps.FindSubmission(id, compact.HashString(id)); open != nil {
			result.Submissions[index] = reader.BuildRecord(open)
		}
	}
	maxLeadMS, view := l.retention.maxLeadMS, l.captureView("")
	return func(history machine.HistoryReader) error {
		view.SetHistory(history)
		// The horizon is read last, because it may advance during the reads.
		defer func() { result.CompleteFromMs = history.GetHorizonMS() + maxLeadMS }()
		if findEnded != nil {
			id, err := findEnded(view)
			if err != nil {
				return err
			}
			ids, result.Submissions = append(ids, id), append(result.Submissions, nil)
		}
		if err := readEndedSubmissions(&view.Lookup, ids, result.Submissions); err != nil {
			return err
		}
		if err := addContentMarkers(history, query, result.Submissions); err != nil {
			return err
		}
		if err := addRefunds(history, query.RefundCycleIds, result); err != nil {
			return err
		}
		if err := addSettlements(history, ids, result.Submissions); err != nil || !query.WithAnswerTimes {
			return err
		}
		return addAnswerTimes(history, ids, result.Submissions)
	}
}

// listOpenSwaps returns the matching submissions in ID order. The page token is the next ID.
func (l *Ledger) listOpenSwaps(query *pb.OpenSwapsQuery, result *pb.LedgerQueryResult) historyStep {
	party := l.accounts.FindNumber(query.Participant)
	if query.OverdueOnly && l.totals.overdueLegCount == 0 || query.Participant != "" && party == compact.None {
		return nil
	}
	accountView := l.accounts.CaptureView()
	view := l.swaps.CaptureView(l.config.ID, accountView)
	isMatch := func(source *swaps.Swap) bool {
		for _, candidate := range view.ListLegs(source) {
			if swap.IsOpen(candidate.GetState()) && (!query.OverdueOnly || candidate.AwaitedLedgers != 0) &&
				(party == compact.None || party == candidate.Payer || party == candidate.Payee) {
				return view.GetID(source) >= string(query.PageToken)
			}
		}
		return false
	}
	return func(history machine.HistoryReader) error {
		defer accountView.ReleaseView()
		defer view.ReleaseViews()
		if err := machine.AdmitScan(history); err != nil {
			return err
		}
		budget := pb.NewPageBudget(query.Limit)
		for _, source := range view.SortSubmissions(isMatch) {
			if budget.IsSpent() {
				result.NextPageToken = []byte(view.GetID(source))
				break
			}
			record := view.BuildRecord(source)
			result.Submissions = append(result.Submissions, record)
			budget.ChargeItem(record)
		}
		return nil
	}
}
