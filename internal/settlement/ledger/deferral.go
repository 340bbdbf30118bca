package ledger

import (
	"errors"
	"sync"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/deferred"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// From machine.VersionDeferredDebts on, an obligation that is not due is in memory only during an entry that posts or
// changes it, or while a leg holds a part of it. The end of each entry defers such obligations to disk, and releases
// those whose due time has come. So every rule sees an obligation in memory. See journal/decisions/deferred-debts.md.
const (
	// In each releaseIntervalMS, the ledger releases releaseStepCount obligations by itself. Its leader asks for more
	// while the apply loop has time, with a command for up to MaxReleaseCount.
	releaseIntervalMS = 50
	releaseStepCount  = 1000
	MaxReleaseCount   = 25_000
	// In each such interval it also defers deferralStepCount obligations beyond those of the entry, which moves out
	// what earlier versions have left in memory.
	deferralStepCount = 2500
	// maxStepCount covers the interval of an idle ledger's entries.
	maxStepCount = 4
	// scannedPerReloaded sets the pace of the scan in reloadUnranked.
	scannedPerReloaded = 4
	// minDeferralCount covers the postponements of an entry that begins no interval.
	minDeferralCount = 256
	// maxReleasedCount obligations in memory suspend the release, which leaves capacity for posts that are due.
	maxReleasedCount = maxOpenObligations / 10 * 9
	// From minConcurrentReadCount look-ups in a chunk of writes on, each readsPerGoroutine of them get a goroutine.
	minConcurrentReadCount, readsPerGoroutine = 64, 16
)

// AttachRows implements machine.RowUser.
func (l *Ledger) AttachRows(rows machine.RowStore) { l.deferred.AttachRows(rows) }

// HasReleaseBacklog reports whether a deferred obligation is due, and memory has capacity for it.
func (l *Ledger) HasReleaseBacklog() bool {
	return l.deferred.MayHaveDue(l.getReleaseTimeMS()) && l.debts.GetOpenCount() < maxReleasedCount
}

// EncodeReleaseRequest returns the request with which a leader that HasReleaseBacklog releases count obligations.
func EncodeReleaseRequest(count int) []byte {
	command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_ReleaseDue{ReleaseDue: uint32(count)}}
	return pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{command}})
}

// requestRelease executes pb.LedgerCommand.release_due. Several in one entry mean that the ledger is behind, so they
// count as one.
func (l *Ledger) requestRelease(count int) *pb.LedgerResult {
	l.requestedReleaseCount = max(l.requestedReleaseCount, min(count, MaxReleaseCount))
	return accepted
}

// awaitsRelease reports whether an obligation that is due is not nettable yet, and will be after further entries.
func (l *Ledger) awaitsRelease() bool {
	return l.getAllDebts().HasUnmarkedDue(l.getReleaseTimeMS()) || l.HasReleaseBacklog()
}

// exchangeDeferredDebts runs at the end of an entry, without workers. previousTimeMS is the time of the entry before.
func (l *Ledger) exchangeDeferredDebts(previousTimeMS int64) {
	if l.version < machine.VersionDeferredDebts {
		return
	}
	stepCount := int(min(l.timeMS/releaseIntervalMS-previousTimeMS/releaseIntervalMS, maxStepCount))
	reloadedCount := l.reloadUnranked(stepCount*releaseStepCount + l.requestedReleaseCount)
	l.deferObligations(l.debts.GetEntryPostCount() + reloadedCount + minDeferralCount + stepCount*deferralStepCount)
	if l.round.date != 0 {
		// A close waits for the release, and its next round waits for this one.
		l.requestRelease(initialRoundDebtCount)
	}
	if !l.deferred.MayHaveDue(previousTimeMS) {
		stepCount = max(stepCount, 1)
	}
	l.releaseObligations(stepCount*releaseStepCount + l.requestedReleaseCount)
	l.requestedReleaseCount = 0
	l.finishStep()
	l.removeClosedObligations()
}

// reloadUnranked reloads up to maxCount urgent obligations that an earlier version has deferred as routine ones, so that
// deferObligations ranks them. It returns their number.
func (l *Ledger) reloadUnranked(maxCount int) int {
	unranked, err := l.deferred.FindUnranked(scannedPerReloaded*maxCount, maxCount)
	requireReadable(err)
	for _, found := range unranked {
		key := debts.ComputeKey(l.accounts.GetName(found.GetDebtor()), found.GetID(found.BuildText()))
		l.reloadObligation(key, found, l.getReleaseTimeMS())
	}
	return len(unranked)
}

// deferObligations takes up to maxCount obligations in memory that have debts.FlagNotDue, the earliest first, and marks
// each as due or moves it to disk. Each change that has made one ineligible was followed by a recheck of its debtor's
// queue, so no queued leg refers to it.
func (l *Ledger) deferObligations(maxCount int) {
	for ; maxCount > 0; maxCount-- {
		due, isFound := l.getAllDebts().TakeDueObligation(l.getReleaseTimeMS())
		if !isFound {
			l.debts.EvictNotDue(maxCount, func(partition int, source debts.Ref) {
				l.deferred.AddObligation(partition, source, l.version >= machine.VersionUrgentFirst && source.GetRecord().IsUrgent())
			})
			l.deferred.FinishAdding(l.version >= machine.VersionShortages)
			return
		}
		l.markObligationDue(due)
	}
}

// releaseObligations makes up to maxCount deferred obligations that are due nettable, by due time and rank.
func (l *Ledger) releaseObligations(maxCount int) {
	if maxCount == 0 || !l.HasReleaseBacklog() || l.deferred.MayHaveUnranked(l.getReleaseTimeMS()) {
		return
	}
	maxCount = min(maxCount, maxReleasedCount-l.debts.GetOpenCount())
	requireReadable(l.deferred.TakeDue(l.getReleaseTimeMS(), maxCount, func(released []debts.Stored) {
		l.debts.ReleaseObligations(released, &l.accounts, func(change *journal.ObligationChange) {
			l.scheduleRecheck(int32(change.Debtor))
			l.records.writer.AddObligation(change)
		})
	}))
	l.markMissedDeadlines()
}

// markObligationDue tells the finders of an obligation whose due time has come. That is no public event.
func (l *Ledger) markObligationDue(due debts.Ref) {
	l.changeObligation(due, debts.Change{ClearedFlags: debts.FlagNotDue, NeedsRecord: l.version >= machine.VersionDeferredDebts})
}

// findDeferred returns nil unless the obligation of debtor, which may be compact.None, with key is deferred.
func (l *Ledger) findDeferred(debtor int32, key machine.IDKey) *deferred.Obligation {
	if !l.deferred.HasDebts(debtor, 1) {
		return nil
	}
	if found := l.readAheadDebts[key]; found != nil {
		return found
	}
	found, err := l.deferred.GetReader().FindObligation(key)
	requireDecodable(err)
	return found
}

// findDeferredPost is findDeferred for the ID of a post.
func (l *Ledger) findDeferredPost(write *preparedWrite, debtor int32) *deferred.Obligation {
	if write.isNotDeferred {
		return nil
	}
	return l.findDeferred(debtor, write.Key)
}

// readDeferredAhead fills readAheadDebts if many of writes may name deferred obligations, as those of a file that is
// imported again or of a bulk cancellation do. Each takes two reads from disk, which would otherwise follow each other.
// It changes no result, because until an entry's end the deferred obligations change only by reloadObligation.
func (l *Ledger) readDeferredAhead(writes []preparedWrite) {
	if l.deferred.GetCount() == 0 || len(writes) < minConcurrentReadCount {
		return
	}
	var selected []*preparedWrite
	for index := range writes {
		if write := &writes[index]; write.Command != nil || !write.isNotDeferred {
			selected = append(selected, write)
		}
	}
	if len(selected) < minConcurrentReadCount {
		return
	}
	reader := l.deferred.GetReader()
	keys, found := make([]machine.IDKey, len(selected)), make([]*deferred.Obligation, len(selected))
	var reading sync.WaitGroup
	for first := 0; first < len(selected); first += readsPerGoroutine {
		reading.Go(func() {
			for index := first; index < min(first+readsPerGoroutine, len(selected)); index++ {
				var hasKey bool
				if keys[index], hasKey = selected[index].getObligationKey(); hasKey {
					// After an error, findDeferred repeats the read.
					found[index], _ = reader.FindObligation(keys[index])
				}
			}
		})
	}
	reading.Wait()
	l.readAheadDebts = make(map[machine.IDKey]*deferred.Obligation, len(keys))
	for index, key := range keys {
		l.readAheadDebts[key] = found[index]
	}
}

// getObligationKey returns the key of the obligation that the write posts or changes, if there is one.
func (w *preparedWrite) getObligationKey() (key machine.IDKey, hasKey bool) {
	if w.Command == nil {
		return w.Key, true
	}
	var command pb.LedgerCommand
	if command.UnmarshalVT(w.Command) != nil {
		return key, false
	}
	for _, named := range []interface {
		GetDebtor() string
		GetId() string
	}{
		command.GetCancelObligation(), command.GetAmend(), command.GetHoldObligation(), command.GetConfirmObligation(),
		command.GetPayObligation(),
	} {
		if named.GetId() != "" {
			return debts.ComputeKey(named.GetDebtor(), named.GetId()), true
		}
	}
	return key, false
}

// screenDeferredPosts sets isNotDeferred, which holds until the entry's end. It may run on a worker.
func (p *preparer) screenDeferredPosts(writes []preparedWrite) {
	if p.rows == nil {
		for index := range writes {
			writes[index].isNotDeferred = true
		}
		return
	}
	for index := range writes {
		p.rowKeys[index], p.mayBeUsed[index] = deferred.BuildIDRowKey(writes[index].Key), false
	}
	p.rows.ScreenRows(p.rowKeys[:len(writes)], p.mayBeUsed[:])
	for index := range writes {
		writes[index].isNotDeferred = !p.mayBeUsed[index]
	}
}

// requireDecodable takes an error of a deferred.Reader during Apply. One of the store stops the replica after the entry.
func requireDecodable(err error) {
	if _, isUndecodable := errors.AsType[*deferred.DecodingError](err); isUndecodable {
		requireReadable(err)
	}
}

// reloadObligation moves a result of findDeferred to memory, and marks it as due if it is at releaseTimeMS.
func (l *Ledger) reloadObligation(key machine.IDKey, found *deferred.Obligation, releaseTimeMS int64) debts.Ref {
	l.invalidateProbes(hashPostKey(&key))
	l.deferred.RemoveObligation(key, found)
	delete(l.readAheadDebts, key)
	l.getDebts(found.GetDebtor())
	reloaded := l.debts.ReloadObligation(found.Stored, &l.accounts)
	if found.DueAtMS <= releaseTimeMS {
		l.markObligationDue(reloaded)
		l.markDeadlineIfMissed(reloaded)
	}
	return reloaded
}

// releaseNamedDebts lets a client's leg pay the obligations of payer that are due at releaseTimeMS and await their release.
func (l *Ledger) releaseNamedDebts(payer int32, allocations []debts.NamedAllocation, releaseTimeMS int64) {
	if !l.deferred.MayHaveDue(releaseTimeMS) || !l.deferred.HasDebts(payer, 1) {
		return
	}
	for _, named := range allocations {
		key := debts.ComputeKey(l.accounts.GetName(payer), named.ID)
		if found := l.findDeferred(payer, key); found != nil && found.DueAtMS <= releaseTimeMS {
			l.reloadObligation(key, found, releaseTimeMS)
		}
	}
}

// releasePairDebts releases what payer owes payee and is due. A ledger that has lost a leg may also have lost the
// release of the debts that the leg paid.
func (l *Ledger) releasePairDebts(payer, payee int32) {
	if !l.deferred.MayHaveDue(l.timeMS) || !l.deferred.HasDebts(payer, 1) {
		return
	}
	var allocations []debts.NamedAllocation
	reader := l.deferred.GetReader()
	requireDecodable(reader.VisitList(payer, 0, func(entry *deferred.Entry) bool {
		if entry.Side != debts.SideDebtor || entry.Counterparty != payee || entry.DueAtMS > l.timeMS {
			return true
		}
		found, err := reader.GetObligation(entry)
		if requireDecodable(err); found != nil {
			allocations = append(allocations, debts.NamedAllocation{ID: found.GetID(found.BuildText())})
		}
		return found != nil
	}))
	l.releaseNamedDebts(payer, allocations, l.timeMS)
}
