package finder

import (
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/netting/graph"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// MandateCheck asks whether a debtor has given a mandate since a checkpoint. Once it has withdrawn that again,
// only the ledger's events show it.
type MandateCheck struct {
	LedgerID    uint32
	participant string
	afterCursor uint64
}

// FindMandate reads the debtor's events through queryLedger. It is also true if the ledger no longer has them,
// because a forgotten rejection returns after three misses.
func (c MandateCheck) FindMandate(queryLedger func(query []byte) ([]byte, error)) (isFound bool, _ error) {
	query := &pb.ParticipantEventsQuery{Participant: c.participant, AfterCursor: c.afterCursor}
	isMandate := func(event *pb.LedgerEvent) bool {
		return event.GetAccount().GetParticipant() == c.participant && !event.GetAccount().GetSelfLocking()
	}
	for {
		answer, err := queryLedger(pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: query}}))
		if err != nil {
			return false, err
		}
		result := &pb.LedgerQueryResult{}
		if err := result.UnmarshalVT(answer); err != nil {
			return false, err
		}
		if code := result.Error.GetCode(); code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE || code == pb.ErrorCode_ERROR_CODE_OVERLOADED {
			return false, result.Error
		}
		isFound = result.Error != nil
		for _, batch := range result.EventBatches {
			isFound, query.AfterCursor = isFound || slices.ContainsFunc(batch.Events, isMandate), batch.Cursor
		}
		if isFound || len(result.NextPageToken) == 0 {
			return isFound, nil
		}
	}
}

// ListMandateChecks returns, in no fixed order, the checks that the imported debts of reachable ledgers still need.
func (f *Finder) ListMandateChecks() []MandateCheck {
	checks := map[MandateCheck]bool{}
	for _, missed := range f.rejections.debts {
		if missed.uncheckedCursor != 0 && f.ledgers[missed.ledger].isReachable() {
			checks[MandateCheck{getLedgerID(missed.ledger), f.getName(missed.Debtor), missed.uncheckedCursor}] = true
		}
	}
	return slices.Collect(maps.Keys(checks))
}

// FinishMandateCheck applies the result of check.FindMandate.
func (f *Finder) FinishMandateCheck(check MandateCheck, isFound bool) {
	debtor := f.findParticipant(check.participant)
	for _, missed := range f.rejections.byDebtor[debtor] {
		if missed.ledger == getLedger(check.LedgerID) && missed.uncheckedCursor == check.afterCursor {
			if missed.uncheckedCursor = 0; isFound {
				missed.missCount = 0
			}
		}
	}
	f.rejections.markChanged(debtor)
}

// resetMissCounts follows a change of payer's mandate at once, because the next step may export the cursor after it.
func (t *rejectionTable) resetMissCounts(payer graph.Account) {
	for _, missed := range t.byDebtor[payer.Participant] {
		if missed.ledger == payer.Ledger {
			missed.missCount, missed.uncheckedCursor = 0, 0
		}
	}
	t.markChanged(payer.Participant)
}
