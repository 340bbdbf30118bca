package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
)

// The rules reach the table of debts only through this file. It hides whether the entry has workers, to which changes
// are deferred (workers.go), and invalidates the probes that a change could falsify.

// getDebts returns the partition of debtor, after every earlier operation on it. The caller may use it until its
// command ends, or until it defers an operation.
func (l *Ledger) getDebts(debtor int32) *debts.Partition {
	number := debts.GetPartitionNumber(debtor)
	if l.defersDebts {
		l.finishOperations(number)
	}
	partition := l.debts.GetPartition(debtor)
	partition.SetOutput(l.records.getOutput(number), &l.prefetcher)
	return partition
}

func (l *Ledger) removeClosedObligations() {
	for number := range int32(debts.PartitionCount) {
		l.getDebts(number).RemoveClosedObligations()
	}
}

// getAllDebts is getDebts for every partition.
func (l *Ledger) getAllDebts() *debts.Table {
	for number := range int32(debts.PartitionCount) {
		l.getDebts(number)
	}
	return l.debts
}

// findPostedObligation returns the open obligation with the ID of a post that no probe has accepted.
// debtor is compact.None if it has no account.
func (l *Ledger) findPostedObligation(write *preparedWrite, debtor int32) (found debts.Ref, isFound bool) {
	l.invalidateProbes(hashPostKey(&write.Key))
	if debtor == compact.None {
		return found, false
	}
	return l.getDebts(debtor).FindHashedObligation(debtor, write.Post.ID, write.IDHash)
}

// findLegPair sets the pair of a leg whose parties have accounts, or compact.None. It returns nil if a probe has
// shown that the pair can carry the leg, and otherwise the partition in which to check that.
func (l *Ledger) findLegPair(target *swaps.Leg) *debts.Partition {
	if target.Pair = l.findProbedPair(); target.Pair != compact.None {
		return nil
	}
	l.invalidateProbes(debts.HashPair([debts.SideCount]int32{target.Payer, target.Payee}))
	partition := l.getDebts(target.Payer)
	target.Pair = partition.FindPair(target.Payer, target.Payee)
	return partition
}

// changeObligation applies and records a change outside any cycle.
func (l *Ledger) changeObligation(changed debts.Ref, change debts.Change) {
	debtor := changed.GetRecord().GetDebtor()
	l.invalidateProbes(debts.HashPair([debts.SideCount]int32{debtor, changed.GetRecord().GetCreditor()}))
	l.scheduleRecheck(debtor)
	hasRecord := changed.ApplyChange(&change, l.timeMS, l.cursor)
	l.archiveClosedIDs(&l.records.getOutput(debts.GetPartitionNumber(debtor)).ClosedIDs)
	if hasRecord {
		l.records.addChange(debtor)
	}
}

// raiseWindowLimit records the growth of each pair's nettable amount at the start of machine.VersionLargePairLegs.
func (l *Ledger) raiseWindowLimit() {
	for _, parties := range l.getAllDebts().RaiseWindowLimit() {
		l.getDebts(parties[debts.SideDebtor]).ExtendWindow(parties)
		l.records.addChange(parties[debts.SideDebtor])
	}
}

// recordLookaheads follows the entry's last change of a debt.
func (l *Ledger) recordLookaheads() {
	if pairs := l.debts.TakeBusyPairs(); l.version >= machine.VersionLookaheads {
		for _, lookahead := range l.debts.ComputeLookaheads(pairs) {
			l.drainJournal().AddLookahead(lookahead)
		}
	}
}

// rankUrgentDebts reorders the pairs, and starts to reorder the deferred obligations, at the start of machine.VersionUrgentFirst.
func (l *Ledger) rankUrgentDebts() {
	l.getAllDebts().RankUrgent()
	if !l.intraday.urgentDebtors.IsEmpty() {
		l.deferred.StartRanking()
	}
	for debtor := range int32(l.accounts.GetCount()) {
		if l.intraday.urgentDebtors.HasAccount(debtor) {
			for _, urgent := range l.getDebts(debtor).ListUrgent(debtor) {
				l.changeObligation(urgent, debts.Change{RanksUrgent: true})
			}
		}
	}
}

// hasOpenObligations reports whether at least count obligations are open.
func (l *Ledger) hasOpenObligations(count int) bool {
	if l.debts.GetMaxOpenCount() < count {
		return false
	}
	l.finishAllOperations()
	return l.debts.GetOpenCount() >= count
}

// acceptPost opens the obligation of a post that has passed every check, and whose parties have their numbers.
func (l *Ledger) acceptPost(write *preparedWrite, debtor int32) {
	// Without a zone, AddPosted selects the start of the date in UTC, and this goroutine need not read the attributes.
	if attributes := &write.Post.Attributes; l.days.GetTimeZone() != nil && attributes.ValueDate != 0 {
		attributes.DueAtMS = cmp.Or(attributes.DueAtMS, l.getDueTimeMS(attributes.ValueDate))
	}
	releaseTimeMS := l.getReleaseTimeMS()
	write.AwaitsRelease = releaseTimeMS < l.timeMS &&
		cmp.Or(write.Post.Attributes.DueAtMS, l.getDueTimeMS(write.Post.Attributes.ValueDate)) > releaseTimeMS
	if write.Post.Attributes.Extension != "" {
		// A small urgent obligation may displace a larger one from the window.
		l.invalidateProbes(debts.HashPair(write.Parties))
	}
	if sequence := l.debts.TakeSequence(); l.defersDebts {
		l.records.block.batches[debts.GetPartitionNumber(debtor)].AddPost(&write.PreparedPost, sequence)
	} else {
		l.getDebts(debtor).AddPosted(&write.PreparedPost, sequence, l.timeMS)
	}
	l.records.addChange(debtor)
}

// reserveDebts reserves the obligations of a leg that has passed checkLeg. Its record must follow.
func (l *Ledger) reserveDebts(target *swaps.Leg, amount int64) {
	switch {
	case !target.IsPairLeg:
	case l.defersDebts:
		block, number := l.records.block, debts.GetPartitionNumber(target.Payer)
		block.batches[number].AddGrant(target.Pair, amount)
		added := compact.ExtendList(&block.grants)
		added.leg, added.response, added.partition = target, nil, uint8(number)
		return
	default:
		l.storeAllocations(target, l.getDebts(target.Payer).AllocateOldestFirst(target.Pair, amount))
	}
	l.moveAllocations(target, debts.MoveReserve)
}

// moveAllocations applies move to each obligation of a leg. It or reserveDebts precedes each call of emitLeg once. The
// caller schedules the payer's recheck.
func (l *Ledger) moveAllocations(source *swaps.Leg, move debts.Move) {
	if source.IsCashLeg() {
		return
	}
	parts := l.getParts(source)
	if move == debts.MoveSettle && l.hasDeadlineBacklog {
		for index := range parts.ListParts() {
			l.markDeadlineBeforeChange(l.getDebts(source.Payer).GetObligation(index))
		}
	}
	if move == debts.MoveRelease {
		// A small obligation that returns to the window may displace a larger one.
		l.invalidateProbes(debts.HashPair([debts.SideCount]int32{source.Payer, source.Payee}))
	}
	if l.defersDebts {
		l.records.block.batches[debts.GetPartitionNumber(source.Payer)].AddMove(source.Pair, parts, move)
		return
	}
	l.getDebts(source.Payer).MoveParts(source.Pair, parts, move, l.cursor)
	if output := l.records.getOutput(debts.GetPartitionNumber(source.Payer)); len(output.ClosedIDs) > 0 {
		l.archiveClosedIDs(&output.ClosedIDs)
	}
}

// getAllocationText waits if the allocations of source are being chosen.
func (l *Ledger) getAllocationText(source *swaps.Leg) []byte {
	if !source.HasAllocations() && source.IsPairLeg {
		l.finishAllOperations()
	}
	return l.swaps.GetAllocationText(source)
}

// archiveClosedIDs moves the content of list to history. The journal has each obligation's final state.
func (l *Ledger) archiveClosedIDs(list *[]debts.ClosedID) {
	for index := range *list {
		closed := &(*list)[index]
		record := buildClosedRecord(closed.DebtDigest, closed.State, l.cursor)
		if l.version >= machine.VersionKeyedLookups {
			record.Detail = buildClosedDetail(closed.Creditor, closed.IsCancelRequested)
		}
		l.history.PutID(closed.Key, record)
	}
	*list = (*list)[:0]
}
