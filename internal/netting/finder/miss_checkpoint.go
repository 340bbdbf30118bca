package finder

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxCheckpointCount bounds each list of a checkpoint, which travels with a renewal of the lease.
const maxCheckpointCount = 1_000

// savedMisses is a pb.MissCount on the finder's clock.
type savedMisses struct {
	swap.MissHistory
	participant, creditor string
	// ledgerID is 0 for the misses of participant on all ledgers.
	ledgerID uint32
	cursor   uint64
}

// checkpointImport holds the part of a checkpoint that needs a ledger outside appliedLedgers.
type checkpointImport struct {
	pending        []savedMisses
	savedAtMS      int64
	appliedLedgers graph.LedgerSet
}

// ImportMisses merges the checkpoint that a finder exported ageMS ago. The next call of Plan applies it.
func (f *Finder) ImportMisses(checkpoint *pb.MissCheckpoint, ageMS int64) {
	imported := checkpointImport{savedAtMS: f.nowMS - ageMS}
	for _, saved := range slices.Concat(checkpoint.GetParticipants(), checkpoint.GetDebts()) {
		misses := swap.MissHistory{Count: saved.Count, LastAtMS: imported.savedAtMS - saved.AgeMs}
		imported.pending = append(imported.pending,
			savedMisses{misses, saved.Participant, saved.Creditor, saved.Ledger, saved.Cursor})
	}
	f.backOffs.imported = imported
}

// ExportMisses returns the counts that a successor cannot read from the ledgers, the highest and then the latest first.
func (f *Finder) ExportMisses() *pb.MissCheckpoint {
	counts := slices.Clone(f.backOffs.imported.pending)
	for _, participant := range slices.Sorted(maps.Keys(f.backOffs.records)) {
		misses := f.backOffs.records[participant].misses
		if misses.Count > 1 && f.nowMS-misses.LastAtMS < int64(misses.Count)*swap.MissDecayMS {
			counts = append(counts, savedMisses{MissHistory: misses, participant: f.getName(participant)})
		}
		for _, missed := range f.rejections.byDebtor[participant] {
			if missed.missCount > 0 {
				misses := swap.MissHistory{Count: uint32(missed.missCount), LastAtMS: missed.missedAtMS}
				cursor := cmp.Or(missed.uncheckedCursor, f.ledgers[missed.ledger].cursor)
				counts = append(counts,
					savedMisses{misses, f.getName(participant), f.getName(missed.Creditor), getLedgerID(missed.ledger), cursor})
			}
		}
	}
	slices.SortFunc(counts, func(left, right savedMisses) int {
		return cmp.Or(cmp.Compare(right.Count, left.Count), cmp.Compare(right.LastAtMS, left.LastAtMS))
	})
	checkpoint := &pb.MissCheckpoint{}
	for _, saved := range counts {
		list := &checkpoint.Debts
		if saved.ledgerID == 0 {
			list = &checkpoint.Participants
		}
		if len(*list) < maxCheckpointCount {
			*list = append(*list, &pb.MissCount{
				Participant: saved.participant, Creditor: saved.creditor, Ledger: saved.ledgerID,
				Count: saved.Count, AgeMs: f.nowMS - saved.LastAtMS, Cursor: saved.cursor,
			})
		}
	}
	return checkpoint
}

// continueImport applies the imported checkpoint to the ledgers that have been loaded since the last call.
func (f *Finder) continueImport() {
	imported := &f.backOffs.imported
	if imported.appliedLedgers == f.loadedLedgers {
		return
	}
	imported.pending, imported.appliedLedgers = slices.DeleteFunc(imported.pending, f.applySavedMisses), f.loadedLedgers
	if f.loadedLedgers.GetCount() == len(f.ledgers) {
		imported.pending = nil
	}
}

// applySavedMisses merges saved only if a ledger still has a miss of its participant from before the checkpoint.
// Otherwise an operator may have resumed the participant since: the next miss overwrites the time of a resumption.
func (f *Finder) applySavedMisses(saved savedMisses) (isApplied bool) {
	participant := f.findParticipant(saved.participant)
	record := f.backOffs.records[participant]
	if record == nil || saved.LastAtMS <= record.clearedAtMS || record.firstMissAtMS > f.backOffs.imported.savedAtMS {
		return false
	}
	if saved.ledgerID == 0 {
		if record.misses.LastAtMS > f.backOffs.imported.savedAtMS {
			saved.MissHistory = saved.AddMiss(record.misses.LastAtMS)
		}
		record.misses = record.misses.MergeWith(saved.MissHistory)
	} else {
		creditor, ledger := f.findParticipant(saved.creditor), getLedger(saved.ledgerID)
		if creditor == compact.None || !f.loadedLedgers.Contains(ledger) {
			return false
		}
		missed := f.rejections.addDebt(debt{pairgraph.Pair{Debtor: participant, Creditor: creditor}, ledger})
		if missed.missCount < int(saved.Count) {
			missed.missCount, missed.missedAtMS, missed.uncheckedCursor = int(saved.Count), saved.LastAtMS, saved.cursor
		}
	}
	f.refreshBackOff(participant, record)
	return true
}
