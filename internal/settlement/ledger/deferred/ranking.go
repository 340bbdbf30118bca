package deferred

import (
	"bytes"
	"math"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Before machine.VersionUrgentFirst, urgent obligations were added as routine ones. One scan in the order of release
// finds them. See journal/bugs/close/urgent-debt-order.md.

// StartRanking starts that scan.
func (t *Table) StartRanking() {
	if t.count > 0 {
		t.unranked = t.next
	}
}

// MayHaveUnranked is false if the scan has passed every obligation that is due at timeMS. TakeDue requires that.
func (t *Table) MayHaveUnranked(timeMS int64) bool {
	return t.unranked.dueAtMS != 0 && t.unranked.dueAtMS <= timeMS
}

// FindUnranked continues the scan for up to maxRowCount obligations, or until it has found maxFoundCount. The caller removes
// each result, and adds it again. err is only one of decoding.
func (t *Table) FindUnranked(maxRowCount, maxFoundCount int) (found []*Obligation, err error) {
	if maxRowCount == 0 || !t.MayHaveUnranked(maxDueAtMS) {
		return nil, nil
	}
	first := t.unranked
	t.unranked = position{}
	_ = t.rows.ScanRows(buildRecordKey(first), buildRecordKey(position{maxDueAtMS, math.MaxInt64}), func(row *machine.Row) bool {
		if maxRowCount == 0 || len(found) == maxFoundCount {
			t.unranked = position{dueAtMS: row.ExpiryMS, sequence: row.Key.Low}
			return false
		}
		if maxRowCount--; row.Key.Low&urgentBit != 0 {
			return true
		}
		var stored debts.Stored
		if stored, err = debts.DecodeStored(bytes.Clone(row.Value), row.Key.Low); err == nil && stored.HasUrgentAttribute() {
			found = append(found, &Obligation{Stored: stored, DueAtMS: row.ExpiryMS, recordBytes: len(row.Value)})
		}
		return err == nil
	})
	return found, err
}

// EncodeRanking returns the argument of LoadRanking, which is nil without a scan.
func (t *Table) EncodeRanking() *pb.DeferredPosition {
	if t.unranked == (position{}) {
		return nil
	}
	return &pb.DeferredPosition{DueAtMs: t.unranked.dueAtMS, Sequence: t.unranked.sequence}
}

// LoadRanking continues the scan at source, which may be nil.
func (t *Table) LoadRanking(source *pb.DeferredPosition) {
	t.unranked = position{dueAtMS: source.GetDueAtMs(), sequence: source.GetSequence()}
}
