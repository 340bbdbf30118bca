package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// From machine.VersionKeyedLookups on, the used ID of a closed obligation has a detail: its creditor's
// account number + 1, shifted left by one, and this bit. The detail of an earlier closing is 0.
const detailCancelRequested = 1

func buildCreditorDetail(creditor int32) uint32 { return uint32(creditor+1) << 1 }

func buildClosedDetail(creditor int32, isCancelRequested bool) uint32 {
	if isCancelRequested {
		return buildCreditorDetail(creditor) | detailCancelRequested
	}
	return buildCreditorDetail(creditor)
}

// getClosedDetail follows findObligation. It returns 0 unless the obligation has closed.
func (l *Ledger) getClosedDetail(debtor, id string) uint32 {
	record, _ := l.history.GetID(debts.ComputeKey(debtor, id))
	if getClosedState(record) == pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED {
		return 0
	}
	return record.Detail
}

// isCreditor reports whether party is known to be the creditor of an open or closed obligation.
func (l *Ledger) isCreditor(party, debtor, id string) bool {
	if named, _ := l.findObligation(debtor, id); named != nil {
		return named.Creditor == party
	}
	detail := l.getClosedDetail(debtor, id) &^ detailCancelRequested
	return detail != 0 && detail == buildCreditorDetail(l.accounts.FindNumber(party))
}

// repeatCancellation returns the answer to a further cancellation of an obligation, or nil if it has had none.
// The state alone proves no cancellation: a reduced debt whose rest was paid is CANCELLED too.
func (l *Ledger) repeatCancellation(debtor, id string) *pb.LedgerResult {
	earlier, state := l.findObligation(debtor, id)
	if earlier == nil && l.getClosedDetail(debtor, id)&detailCancelRequested != 0 {
		earlier = loadMessage[pb.Obligation](l, l.buildKey(keyCancelled, debtor, id))
	} else if !earlier.GetCancelRequested() {
		return nil
	}
	return &pb.LedgerResult{Duplicate: true, Obligation: earlier, ObligationState: state}
}

// storeCancelled keeps an obligation that its cancellation has closed, for repeatCancellation.
func (l *Ledger) storeCancelled(cancelled *pb.Obligation) {
	if l.version >= machine.VersionKeyedLookups && cancelled.State != pb.ObligationState_OBLIGATION_STATE_OPEN {
		l.storeMessage(l.buildKey(keyCancelled, cancelled.Debtor, cancelled.Id), cancelled)
	}
}
