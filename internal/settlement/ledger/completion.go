package ledger

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// After an accepted loss, the ledger may lack its legs of cycles that the other ledgers have claimed. It makes no payment
// until those legs are completed, because a new payment could take their funds or pay their debts a second time.
// See journal/decisions/completion-of-lost-legs.md.

const causeCompletion = pb.ReleaseCause_RELEASE_CAUSE_COMPLETION

// checkCompleted returns a rejection while the ledger awaits its lost legs. That is retryable. A deposit takes no leg's funds.
func (l *Ledger) checkCompleted(payer string) *pb.LedgerResult {
	if !l.awaitsCompletion || payer == swap.Issuer {
		return nil
	}
	return l.rejectUncompleted()
}

func (l *Ledger) rejectUncompleted() *pb.LedgerResult {
	return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
		"ledger=%d has lost data, and makes no payment until an operator has completed its lost legs", l.config.ID)
}

// checkResumable keeps an operator from leaving cycles split by the command that ends a pause or a restore.
func (l *Ledger) checkResumable() *pb.LedgerResult {
	if !l.awaitsCompletion || l.version < machine.VersionWaitingLegs {
		return nil
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		`ledger=%d may lack legs of settled cycles, so it cannot resume before "cervane cluster complete-legs ledger-%[1]d"`, l.config.ID)
}

// beginCompletion follows each accepted loss, after which an earlier list of waiting legs is incomplete.
func (l *Ledger) beginCompletion() {
	earlier := l.waitingLegs
	l.awaitsCompletion, l.waitingLegs = true, waitingLegs{
		deferredCancellations: earlier.deferredCancellations, deferredHolds: earlier.deferredHolds, deferredPayments: earlier.deferredPayments,
	}
}

func (l *Ledger) endCompletion() {
	if l.awaitsCompletion && l.version >= machine.VersionWaitingLegs {
		l.completionEndedAtMS = l.timeMS
		l.holdCancelledDebts()
	}
	l.awaitsCompletion, l.waitingLegs = false, waitingLegs{}
	l.forgetLostDays()
}

// getReportedLossTimeMS returns pb.LedgerQueryResult.loss_accepted_before_ms. While a missing leg may
// yet be completed, the time is unknown, so that neither a shard nor a gateway gives its cycle an outcome.
func (l *Ledger) getReportedLossTimeMS() int64 {
	if l.awaitsCompletion {
		return swap.UnknownLossTimeMS
	}
	return l.lossAcceptedBeforeMS
}

func (l *Ledger) applyCompletion(command *pb.CompletionCommand) *pb.LedgerResult {
	if l.version >= machine.VersionLegCompletion {
		switch kind := command.GetKind().(type) {
		case *pb.CompletionCommand_RestoreDebt:
			return l.restoreDebt(kind.RestoreDebt)
		case *pb.CompletionCommand_CompleteLegs:
			return l.completeLegs(kind.CompleteLegs)
		case *pb.CompletionCommand_Finish:
			l.endCompletion()
			return accepted
		case *pb.CompletionCommand_CutOffDay:
			if l.version >= machine.VersionWaitingLegs {
				return l.repeatCutOff(kind.CutOffDay)
			}
		case *pb.CompletionCommand_AddLostDay:
			if l.version >= machine.VersionWaitingLegs {
				return l.addLostDay(kind.AddLostDay)
			}
		case *pb.CompletionCommand_ListWaitingLegs:
			if l.version < machine.VersionWaitingLegs {
				break
			}
			if l.awaitsCompletion {
				l.waitingLegs.addPairs(kind.ListWaitingLegs)
			}
			return accepted
		}
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "command has no known kind")
}

// repeatCutOff takes the parameters of a lost day. Once the completion has ended, the closers repeat it.
func (l *Ledger) repeatCutOff(day *pb.LedgerDay) *pb.LedgerResult {
	if !l.awaitsCompletion {
		return accepted
	}
	l.stopClosePayments(day.Date + 1)
	command := &pb.LedgerDay{
		Date: day.Date, Phase: pb.DayCutOff, PayDue: day.PayDue, SkipsPayments: true, LedgerCount: day.LedgerCount, CompleteFromMs: day.CompleteFromMs,
	}
	if l.config.ID == 1 {
		command.Actor = day.Actor
	}
	return l.advanceDay(command, command.Actor != nil)
}

// stopClosePayments keeps a close that has begun in the copy from paying with the funds of a later businessDate.
func (l *Ledger) stopClosePayments(businessDate uint32) {
	if last := l.days.GetLastDay(); last.GetPhase() == pb.DayBegun && last.Date < businessDate {
		l.replaceDay(last.Date).PaysAtCutOff = false
	}
}

// restoreDebt stores no rejection, and ignores that of an earlier attempt, which a lost post has followed.
func (l *Ledger) restoreDebt(post *pb.PostCommand) *pb.LedgerResult {
	write := preparePostCommand(post)
	if write.err != nil {
		return &pb.LedgerResult{Error: write.err}
	}
	if _, state := l.findObligation(post.Debtor, post.Id); state != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED {
		return &pb.LedgerResult{Duplicate: true}
	}

	l.invalidateProbes(hashPostKey(&write.Key))
	if rejection := l.addObligation(write, l.accounts.FindNumber(post.Debtor), true); rejection != nil {
		return rejection
	}
	l.history.PutID(getRestoredDebtKey(&write.Post), machine.IDRecord{Digest: uint64(post.Amount)})
	return accepted
}

func (l *Ledger) completeLegs(lost *pb.LostLegs) *pb.LedgerResult {
	terms, err := l.validateLostLegs(lost)
	if err != nil {
		return &pb.LedgerResult{Error: err}
	}
	// Each call of finishStep moves the submission to history, unless it has an open leg.
	l.finishStep()
	l.endOpenLegs(&terms, (*wire.Hash)(lost.Secret))
	l.finishStep()
	record := l.loadSubmission(terms.SubmissionID, searchJournal)
	if swap.HasLegInState(record, pb.LegClaimed) || record == nil && l.isClaimedInJournal(terms.SubmissionID) {
		return &pb.LedgerResult{Duplicate: true}
	}
	l.holdLostSlices(lost)
	state, err := l.reopenSwap(record, &wire.Command{Terms: terms, Digest: lost.Digest})
	if err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if reason := l.addLostLegs(state, lost.Legs); reason != noRefusal {
		// History keeps the record as it was, since a refused leg would count against the cycle.
		l.swaps.GetSubmission(state).IsChanged = false
		l.finishStep()
		return &pb.LedgerResult{Refusal: reason}
	}
	if l.trustsLostLeg(state.FirstTimeoutMS) {
		l.stopClosePayments(state.BusinessDate)
	}
	for target := range l.swaps.ListLegs(state) {
		l.reserveDebts(target, state.Amount)
		if target.IsPairLeg && l.trustsLostLeg(state.FirstTimeoutMS) {
			l.recordInferredLeg(target, lost.Legs[target.LegIndex])
		}
		l.changeFunds(target.Payer, accounts.Funds{Reserved: target.GetCash(state)})
		l.lockLeg(state, target, legTransition{cause: causeCompletion})
	}
	l.claimLegs(state, (*wire.Hash)(lost.Secret), state.FirstTimeoutMS-1, causeCompletion)
	l.recordCompletedDate(state.BusinessDate)
	// The record replaces any that history has, which the journal alone would not.
	state.IsClaimedAtOnce = false
	l.finishStep()
	return accepted
}

func (l *Ledger) validateLostLegs(lost *pb.LostLegs) (wire.Terms, *pb.Error) {
	terms, err := wire.ParseTerms(lost.GetTerms())
	switch {
	case err != nil:
		return terms, err
	case len(lost.Secret) != swap.SecretSize || sha256.Sum256(lost.Secret) != terms.Hashlock:
		return terms, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the secret does not open cycle_id=%x", terms.Hashlock)
	case len(lost.Legs) != int(terms.HopCount) || !slices.Contains(lost.Terms.Ledgers, l.config.ID):
		return terms, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"leg_count=%d and ledgers=%v, expected a leg for each, and ledger=%d", len(lost.Legs), lost.Terms.Ledgers, l.config.ID)
	case l.timeMS < terms.FirstTimeoutMS:
		// A delayed reservation could lock a leg a second time.
		return terms, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE,
			"time_ms=%d, expected at least first_timeout_ms=%d", l.timeMS, terms.FirstTimeoutMS)
	}
	for index, leg := range lost.Legs {
		if uint32(terms.Ledgers[index]) == l.config.ID {
			position := &wire.Command{Terms: terms, LegIndex: uint8(index), SetOff: leg.GetSetOff()}
			_, _, err := parseStoredLeg(leg, terms.Amount)
			if err = cmp.Or(err, validatePosition(position, l.config.ID)); err != nil {
				return terms, err
			}
		}
	}
	return terms, nil
}

// hasAcceptedLoss is false before machine.VersionWaitingLegs.
func (l *Ledger) hasAcceptedLoss() bool {
	return (l.awaitsCompletion || l.completionEndedAtMS != 0) && l.version >= machine.VersionWaitingLegs
}

// hasLostLock takes a swap whose secret is revealed, which follows the lock of every leg.
func (l *Ledger) hasLostLock(state *swaps.Swap) bool {
	legs := &state.LegsByState
	return l.hasAcceptedLoss() && legs[pb.LegLocked]|legs[pb.LegClaimed]|legs[pb.LegRefunded] != state.SelectLedgerLegs(l.config.ID)
}

// endOpenLegs claims the swap of terms if the ledger has lost only its claim, and releases every other open leg of its
// submission. Those are of a superseded attempt, or lack a lock that is lost.
func (l *Ledger) endOpenLegs(terms *wire.Terms, secret *wire.Hash) {
	first := l.swaps.FindSubmission(terms.SubmissionID, compact.HashString(terms.SubmissionID))
	if first == nil {
		return
	}
	for state := range l.swaps.ListSwaps(first) {
		if state.Hashlock == terms.Hashlock && state.LegsByState[pb.LegLocked] == state.SelectLedgerLegs(l.config.ID) {
			l.claimLegs(state, secret, state.FirstTimeoutMS-1, causeCompletion)
		}
		for target := range l.swaps.ListLegs(state) {
			l.releaseLeg(state, target, pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED, pb.ReleaseCause_RELEASE_CAUSE_CANCEL)
		}
	}
}

// reopenSwap returns the swap of command without any leg or marker. record, from history, may be nil and is modified.
func (l *Ledger) reopenSwap(record *pb.SubmissionRecord, command *wire.Command) (*swaps.Swap, *pb.Error) {
	terms := &command.Terms
	if record != nil {
		record.Refusal = noRefusal
		record.Swaps = slices.DeleteFunc(record.Swaps,
			func(attempt *pb.SwapRecord) bool { return wire.Hash(attempt.Terms.Hashlock) == terms.Hashlock })
		first, err := l.addSubmissionRecord(record)
		requireReadable(err)
		l.markForArchiving(&first.Owner)
	}
	return l.openSwap(command, compact.HashString(terms.SubmissionID), true)
}

// addLostLegs adds those of legs that are on this ledger, without a state, and returns why one cannot be granted.
// The legs have distinct payers, so none takes the funds or the debts of another.
func (l *Ledger) addLostLegs(state *swaps.Swap, legs []*pb.Leg) pb.RefusalReason {
	// A close that has begun in the copy cannot reach its cut-off before the completion.
	isTrusted := l.trustsLostLeg(state.FirstTimeoutMS)
	if !l.acceptsBusinessDate(state.BusinessDate) && (!isTrusted || state.BusinessDate < l.days.GetMinBusinessDate()) {
		return pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED
	}
	for index, source := range legs {
		if uint32(state.Ledgers[index]) != l.config.ID {
			continue
		}
		if isTrusted {
			source = l.makeDebtsPayable(l.dropTakenDebts(source), &state.Hashlock)
		}
		added := l.swaps.AddLeg(state, uint8(index))
		added.IsSetOff, added.IsPairLeg = source.SetOff, len(source.Allocations) == 0
		// validateLostLegs has parsed the leg. The other ledger's claim proves the consent that a cash leg needs.
		encoded, allocations, _ := parseStoredLeg(source, state.Amount)
		if encoded.IsCashLeg() {
			l.storeCashLeg(added, encoded)
			// After a rejection, the leg lacks an account.
			_, _ = l.openAccount(source.Payer)
			_, _ = l.openAccount(source.Payee)
		}
		l.setParties(added, source.Payer, source.Payee, &unresolvedParties)
		l.releasePairDebts(added.Payer, added.Payee)
		if added.Payer == compact.None || len(allocations) > 0 && !l.resolveAllocations(added, allocations) {
			return pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
		}
		// The leg has passed the controls of its own time. A later suspension or cap must not leave its cycle split.
		var reason pb.RefusalReason
		if isTrusted && len(allocations) > 0 {
			reason = l.checkTrustedLeg(state, added)
		} else {
			reason = l.checkCoverage(state, added, 0, 0, 0)
		}
		if reason == pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED && len(l.days.GetLostDays()) > 0 {
			// The day is open, so a repeated write can still bring its own funds.
			return pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE
		}
		if reason != noRefusal {
			return reason
		}
	}
	return noRefusal
}

// listClaimedSwaps finds the cycles that another ledger and their shard have both lost.
func (l *Ledger) listClaimedSwaps(query *pb.ClaimedSwapsQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	var afterCursor uint64
	if _, err := decodePageToken(query.PageToken, &afterCursor); err != nil {
		return nil, err
	}
	view := l.captureView("")
	readPage := func(afterCursor uint64) (err error) {
		var nextCursor uint64
		if result.ClaimedSwaps, nextCursor, err = view.ListClaimedSwaps(query, afterCursor); nextCursor != 0 {
			result.NextPageToken = encodePageToken(&nextCursor)
		}
		return err
	}
	return func(history machine.HistoryReader) error {
		if view.SetHistory(history); afterCursor != 0 {
			return readPage(afterCursor)
		}
		if query.FromMs <= journal.GetIndexedFromMS(history) {
			return view.ReadFromCursor(0, 0, readPage)
		}
		return view.ReadFromCursor(query.FromMs, 0, readPage)
	}, nil
}
