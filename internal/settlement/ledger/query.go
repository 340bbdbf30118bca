package ledger

import (
	"errors"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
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
	case query.GetOpenState() != nil:
		result.Status = l.GetStatus()
		open = l.captureOpenState()
	default:
		step, result.Error = l.startQuery(&query, result)
	}
	return func(history machine.HistoryReader) ([]byte, error) {
		if step != nil {
			switch err := step(history); {
			case errors.Is(err, machine.ErrCursorExpired):
				result = &pb.LedgerQueryResult{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED, "%v", err)}
			case err != nil:
				return nil, err
			}
		}
		var encoded []byte
		if open != nil {
			var err error
			if encoded, err = open.encodeQueryResult(history); err != nil {
				return nil, err
			}
		}
		encoded, _ = pb.AppendMessage(encoded, result)
		return encoded, nil
	}
}

func (l *Ledger) startQuery(query *pb.LedgerQuery, result *pb.LedgerQueryResult) (step historyStep, err *pb.Error) {
	switch kind := query.Kind.(type) {
	case *pb.LedgerQuery_Status:
		result.Status = l.GetStatus()
	case *pb.LedgerQuery_Accounts:
		err = l.listAccounts(kind.Accounts, result)
	case *pb.LedgerQuery_Obligations:
		return l.listObligations(kind.Obligations, result)
	case *pb.LedgerQuery_Submissions:
		step = l.getSubmissions(kind.Submissions, result)
	case *pb.LedgerQuery_OpenSwaps:
		l.listOpenSwaps(kind.OpenSwaps, result)
	case *pb.LedgerQuery_Reveals:
		result.Relay, err = l.readReveals(kind.Reveals)
	case *pb.LedgerQuery_ParticipantEvents:
		step = l.readParticipantEvents(kind.ParticipantEvents, result)
	case *pb.LedgerQuery_Statement:
		return l.readStatement(kind.Statement, result)
	default:
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "query has no known kind")
	}
	return step, err
}

// GetStatus returns the ledger's clock, totals and watermarks.
func (l *Ledger) GetStatus() *pb.LedgerStatus {
	status := &pb.LedgerStatus{
		Ledger:                    l.config.ID,
		TimeMs:                    l.timeMS,
		Cursor:                    l.cursor,
		Paused:                    l.paused,
		PaymentsSuspended:         l.paymentsSuspended,
		BalanceTotal:              l.totals.balance,
		EscrowTotal:               l.totals.escrow,
		ReservedTotal:             l.totals.reserved,
		AccountCount:              uint64(l.accounts.getCount()),
		OpenObligationCount:       uint64(l.obligations.openCount),
		QueuedLegCount:            l.totals.legCounts[stateQueued],
		ReservedLegCount:          l.totals.legCounts[stateReserved],
		LockedLegCount:            l.totals.legCounts[stateLocked],
		OverdueLegCount:           l.totals.overdueLegCount,
		PostedObligationCount:     l.obligations.lastSequence,
		DischargedObligationCount: l.totals.dischargedObligationCount,
		ClaimedLegCount:           l.totals.legCounts[stateClaimed],
		RefundedLegCount:          l.totals.legCounts[stateRefunded],
		WatermarksMs:              make(map[uint32]int64, len(l.peers)),
		RevokedTokens:             l.revokedTokens,
		EventCursor:               l.output.eventCursor,
	}
	for ledger := uint32(1); int(ledger) < len(l.peers); ledger++ {
		if ledger != l.config.ID {
			status.WatermarksMs[ledger] = l.peers[ledger].watermarkMS
		}
	}
	return status
}

func (l *Ledger) listAccounts(query *pb.AccountsQuery, result *pb.LedgerQueryResult) *pb.Error {
	if query.Participant != "" {
		if found := l.accounts.findByName(query.Participant); found != nil {
			result.Accounts = []*pb.Account{found.fillMessage(&pb.Account{}, l.config.ID)}
		}
		return nil
	}
	var start uint64
	if _, err := decodePageToken(query.PageToken, &start); err != nil {
		return err
	}
	count := uint64(l.accounts.getCount())
	end := min(min(start, count)+uint64(pb.GetPageSize(query.Limit)), count)
	if end < count {
		result.NextPageToken = encodePageToken(&end)
	}
	for index := start; index < end; index++ {
		result.Accounts = append(result.Accounts, l.accounts.records.Get(int32(index)).fillMessage(&pb.Account{}, l.config.ID))
	}
	return nil
}

func (l *Ledger) getSubmissions(query *pb.SubmissionsQuery, result *pb.LedgerQueryResult) historyStep {
	ids := query.SubmissionIds
	var hashlockKey []byte
	if len(query.Hashlock) == swap.SecretSize {
		if state := l.swaps[hashlock(query.Hashlock)]; state != nil {
			ids = append(ids, state.terms.SubmissionId)
		} else {
			hashlockKey = appendKey(nil, keyHashlock, string(query.Hashlock))
		}
	}
	result.Submissions = make([]*pb.SubmissionRecord, len(ids))
	for index, id := range ids {
		if open := l.submissions[id]; open != nil {
			result.Submissions[index] = open.buildRecord()
		}
	}
	maxLeadMS := l.retention.maxLeadMS
	return func(history machine.HistoryReader) error {
		// The horizon is read last, because it may advance during the reads.
		defer func() { result.CompleteFromMs = history.GetHorizonMS() + maxLeadMS }()
		if hashlockKey != nil {
			id, err := history.Get(hashlockKey)
			if err != nil {
				return err
			}
			ids, result.Submissions = append(ids, string(id)), append(result.Submissions, nil)
		}
		for index, id := range ids {
			if result.Submissions[index] != nil {
				continue
			}
			value, err := history.Get(appendKey(nil, keySubmission, id))
			if err != nil {
				return err
			}
			result.Submissions[index] = &pb.SubmissionRecord{}
			if err := result.Submissions[index].UnmarshalVT(value); err != nil {
				return err
			}
		}
		return nil
	}
}

// listOpenSwaps returns the matching submissions in ID order. The page token is the next ID.
func (l *Ledger) listOpenSwaps(query *pb.OpenSwapsQuery, result *pb.LedgerQueryResult) {
	isMatch := func(candidate *leg) bool {
		return swap.IsOpen(candidate.state) &&
			(!query.OverdueOnly || len(candidate.awaitedLedgers) > 0) &&
			(query.Participant == "" || query.Participant == candidate.message.Payer || query.Participant == candidate.message.Payee)
	}
	candidates := maps.Values(l.swaps)
	if query.OverdueOnly {
		candidates = maps.Keys(l.heldSwaps)
	}
	var ids []string
	for state := range candidates {
		if slices.ContainsFunc(state.legs, isMatch) && state.terms.SubmissionId >= string(query.PageToken) {
			ids = append(ids, state.terms.SubmissionId)
		}
	}
	slices.Sort(ids)
	budget := pb.NewPageBudget(query.Limit)
	for _, id := range slices.Compact(ids) {
		if budget.IsSpent() {
			result.NextPageToken = []byte(id)
			return
		}
		record := l.submissions[id].buildRecord()
		result.Submissions = append(result.Submissions, record)
		budget.ChargeItem(record)
	}
}
