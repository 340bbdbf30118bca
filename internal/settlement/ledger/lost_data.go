package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A ledger whose loss of data was accepted may have lost a first claim that only some other ledgers have received. Its
// watermark then proves nothing about a swap from before the loss, so only an inquiry refunds such a swap.

// GetLossTimeMS returns machine.Entry.LossAcceptedBeforeMS of the latest entry.
func (l *Ledger) GetLossTimeMS() int64 { return l.lossAcceptedBeforeMS }

// recordLossTimes precedes the advance of the watermark of command's source.
func (l *Ledger) recordLossTimes(command *pb.RelayCommand) {
	if l.version >= machine.VersionRelayedLosses {
		source, own := &l.peers[command.SourceLedger], &l.peers[l.config.ID]
		source.lossMS, own.lossMS = max(source.lossMS, command.SourceLossMs), max(own.lossMS, command.DestinationLossMs)
	}
}

// mayHaveLostSwap reports whether a ledger with lossMS may have lost its legs of a swap with firstTimeoutMS.
func mayHaveLostSwap(firstTimeoutMS, maxLeadMS, lossMS int64) bool {
	return swap.MayPrecedeLoss(firstTimeoutMS-maxLeadMS, lossMS)
}

// mayHaveLostClaim reports whether this ledger may have lost a claim of state. Only a response may depend on it.
func (l *Ledger) mayHaveLostClaim(state *swaps.Swap) bool {
	return l.version >= machine.VersionRelayedLosses &&
		mayHaveLostSwap(state.FirstTimeoutMS, l.retention.maxLeadMS, l.lossAcceptedBeforeMS)
}

// selectLostLedgers returns the ledgers of a guarded swap, this one included, that may have lost their legs of it.
func (l *Ledger) selectLostLedgers(state *swaps.Swap) (lost wire.LedgerSet) {
	for _, ledger := range state.GetLedgers() {
		if state.RefundGuard && mayHaveLostSwap(state.FirstTimeoutMS, l.retention.maxLeadMS, l.peers[ledger].lossMS) {
			lost |= wire.NewLedgerSet(ledger)
		}
	}
	return lost
}

// isFenced reports whether state takes no more claims from a shard or a participant, which may
// have their secret from a lost claim. Once true, it stays so: maxLeadMS and lossMS never decrease.
func (l *Ledger) isFenced(state *swaps.Swap) bool {
	return l.timeMS >= state.GetTimeoutMS(0) && l.selectLostLedgers(state) != 0
}

// buildUsedID returns the used ID of record, whose detail is the second of its cycle's first timeout.
func (l *Ledger) buildUsedID(record *pb.SubmissionRecord) machine.IDRecord {
	if l.version < machine.VersionEarlierCycleRejection || len(record.Swaps) == 0 {
		return machine.IDRecord{}
	}
	return machine.IDRecord{Detail: machine.GetIDSecond(record.Swaps[0].Terms.FirstTimeoutMs)}
}

// hasEarlierCycle reports whether first, the record of a client's submission, has another cycle than that of terms.
// Only a shard that has lost its data starts a second one, whose claims or marker would contradict the first outcome.
func (l *Ledger) hasEarlierCycle(first *swaps.Swap, terms *wire.Terms) bool {
	if l.version < machine.VersionEarlierCycleRejection || swaps.IsFinderID(terms.SubmissionID) {
		return false
	}
	if !first.HasAttempt() {
		// A marker without an attempt refuses the legs itself. So does the end of the lease, after
		// which an expired attempt without a claim or a stored first timeout may be one of this cycle.
		used, isUsed := l.history.GetID(getSubmissionIDKey(terms.SubmissionID))
		hasOtherTimeout := used.Detail != 0 && used.Detail != machine.GetIDSecond(terms.FirstTimeoutMS)
		return isUsed && first.Owner.Refusal == noRefusal &&
			(used.Cursor != 0 || hasOtherTimeout || l.timeMS < terms.LeaseUntilMS)
	}
	for state := range l.swaps.ListSwaps(first) {
		if state.FirstTimeoutMS != terms.FirstTimeoutMS {
			return true
		}
	}
	return false
}

// errEarlierCycle answers a shard's command for a swap of hasEarlierCycle. It is never modified.
var errEarlierCycle = pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "submission_id is that of an earlier cycle")

// rejectUnopenedSwap returns the result for err, which openSwap may have returned, with the marker of an earlier cycle.
func (l *Ledger) rejectUnopenedSwap(submissionID string, err *pb.Error) swapResult {
	result := swapResult{err: err}
	if err == errEarlierCycle {
		result.refusal = l.swaps.FindSubmission(submissionID, compact.HashString(submissionID)).Owner.Refusal
	}
	return result
}
