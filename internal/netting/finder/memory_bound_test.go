package finder_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const overloadAccountCount, overloadBatchSize = 60_000, 5_000

// overloadRun feeds a finder whose cycles never end with the journal of one ledger, and keeps nothing else.
type overloadRun struct {
	t         *testing.T
	finder    *finder.Finder
	decoder   *finder.Decoder
	nowMS     int64
	openCount int
}

func newOverloadRun(t *testing.T) *overloadRun {
	config := newConfig()
	config.Ledgers, config.NettingWindow, config.CycleTimeout = config.Ledgers[:1], 100*time.Millisecond, time.Hour
	r := &overloadRun{t: t, finder: finder.New(config)}
	r.decoder = r.finder.NewDecoder(1)
	var encoder journal.Encoder
	encoder.BeginBatch(journal.Header{TimeMS: 1})
	for number := range uint32(overloadAccountCount) {
		encoder.AddAccountOpened(number, fmt.Sprint("p", number))
	}
	answer := pb.Encode(&pb.LedgerQueryResult{DebtGraph: encoder.GetBatch()})
	if _, err := r.decoder.DecodeOpenState(answer, r.finder.Apply); err != nil {
		t.Fatal(err)
	}
	r.finder.SetActive(true)
	return r
}

// postDebts posts mutual debts of different amounts, each with a pair of its own, and cancels them if isCancelled.
func (r *overloadRun) postDebts(first, end int, isCancelled bool) {
	for ; first < end; first += overloadBatchSize {
		if !isCancelled {
			r.openCount += overloadBatchSize
		}
		var encoder journal.Encoder
		encoder.BeginBatch(journal.Header{TimeMS: r.nowMS + 1, OpenObligationCount: uint32(r.openCount)})
		for index := first; index < first+overloadBatchSize; index++ {
			const half = overloadAccountCount / 2
			parties := [2]uint32{uint32(index / 2 % half), uint32(half + (index/2+index/2/half)%half)}
			change := journal.ObligationChange{
				Debtor: parties[index%2], Creditor: parties[1-index%2], NettableChange: int64(1 + index),
				Action: pb.ObligationAction_OBLIGATION_ACTION_POSTED,
			}
			encoder.AddObligation(&change)
			if isCancelled {
				change.Action = pb.ObligationAction_OBLIGATION_ACTION_CANCELLED
				change.NettableChange = -change.NettableChange
				encoder.AddObligation(&change)
			}
		}
		if err := r.decoder.DecodeEvents(uint64(first+1), encoder.GetBatch(), r.finder.Apply); err != nil {
			r.t.Fatal(err)
		}
		r.nowMS += stepMS
		r.finder.Plan(r.nowMS)
		if job := r.finder.TakeJob(); job != nil {
			job.Run(r.finder.ApplyJobResult)
		}
	}
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestOverloadedFinderTakesItsDocumentedMemoryForEachDebt(t *testing.T) {
	const openCount, maxBytes = 400_000, 200
	for _, isActive := range []bool{true, false} {
		r := newOverloadRun(t)
		r.finder.SetActive(isActive)
		initialBytes := measureHeapBytes()
		r.postDebts(0, openCount, false)
		actualBytes := (measureHeapBytes() - initialBytes) / openCount
		t.Logf("is_active=%t: %d bytes", isActive, actualBytes)
		if status := r.finder.GetStatus(); status.OpenObligationCount != openCount || actualBytes > maxBytes {
			t.Errorf("status={%v} with %d bytes for each debt, expected at most %d", status, actualBytes, maxBytes)
		}
	}
}

func TestOverloadedFinderKeepsNoUnboundedPostingsOfClosedDebts(t *testing.T) {
	const openCount, cancelledCount = 50_000, 500_000
	r := newOverloadRun(t)
	r.postDebts(0, openCount, false)
	r.postDebts(openCount, openCount+cancelledCount, true)
	if count := r.finder.GetStatus().PendingSearchCount; count > 3*openCount {
		t.Errorf("pending_search_count=%d with %d open debts, expected at most three times as many", count, openCount)
	}
}
