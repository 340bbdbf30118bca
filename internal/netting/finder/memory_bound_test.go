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
	// hasEqualAmounts gives mutual debts the same amount.
	hasEqualAmounts bool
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
	if isCancelled {
		r.changeDebts(first, end, 1, -1)
	} else {
		r.changeDebts(first, end, 1)
	}
}

// changeDebts posts each debt for a 1 in signs, and cancels it for a -1.
func (r *overloadRun) changeDebts(first, end int, signs ...int) {
	actions := map[int]pb.ObligationAction{
		1: pb.ObligationAction_OBLIGATION_ACTION_POSTED, -1: pb.ObligationAction_OBLIGATION_ACTION_CANCELLED,
	}
	for ; first < end; first += overloadBatchSize {
		for _, sign := range signs {
			r.openCount += sign * overloadBatchSize
		}
		var encoder journal.Encoder
		encoder.BeginBatch(journal.Header{TimeMS: r.nowMS + 1, OpenObligationCount: uint32(r.openCount)})
		for index := first; index < first+overloadBatchSize; index++ {
			const half = overloadAccountCount / 2
			parties := [2]uint32{uint32(index / 2 % half), uint32(half + (index/2+index/2/half)%half)}
			amount := 1 + index
			if r.hasEqualAmounts {
				amount = 1 + index/2
			}
			for _, sign := range signs {
				encoder.AddObligation(&journal.ObligationChange{
					Debtor: parties[index%2], Creditor: parties[1-index%2], NettableChange: int64(sign * amount),
					Action: actions[sign],
				})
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

func TestOverloadedFinderKeepsNoUnboundedChainsOfClosedDebts(t *testing.T) {
	const openCount, postedCount, maxCount = 20_000, 200_000, 160_000
	r := newOverloadRun(t)
	r.hasEqualAmounts = true
	r.changeDebts(0, openCount, 1)
	for first := 0; first < postedCount; first += overloadBatchSize {
		r.changeDebts(openCount+first, openCount+first+overloadBatchSize, 1)
		r.changeDebts(first, first+overloadBatchSize, -1)
	}
	if count := r.finder.GetQueueEntryCount(); count > maxCount {
		t.Errorf("%d queue entries with %d open debts, expected at most %d", count, openCount, maxCount)
	}
}

func TestFinderWithoutCapacityKeepsNoUnboundedSearchesOfClosedDebts(t *testing.T) {
	const participantCount = 40
	config := newConfig()
	config.Ledgers, config.MaxInFlight = config.Ledgers[:1], 1
	f := newFixture(t, config)
	for index, name := range []string{"in_flight", "queued"} {
		f.postObligation(1, name, "partner", int64(10+index))
		f.postObligation(1, "partner", name, int64(20+index))
		f.runStep()
	}
	for debtorIndex := range participantCount {
		var ids []string
		debtor := fmt.Sprint("debtor", debtorIndex)
		for index := range participantCount {
			ids = append(ids, f.postObligation(1, debtor, fmt.Sprint("creditor", index), 100))
		}
		f.runStep()
		for _, id := range ids {
			f.cancelObligation(1, debtor, id)
		}
		f.runStep()
	}
	if count := f.finder.GetQueueEntryCount(); count > 5*participantCount {
		t.Errorf("%d queue entries with 4 open debts, expected at most %d", count, 5*participantCount)
	}
	f.expectCleared(42)
}

func TestEveryCollectionOfSearchesDropsOnlyClosedDebts(t *testing.T) {
	const participantCount, collectionCount = 20, 4
	config := newConfig()
	config.Ledgers = config.Ledgers[:1]
	f := finder.NewWithAccounts(config, participantCount)
	for debtor := range int32(participantCount) {
		for creditor := range debtor {
			f.AddSearchedDebt(debtor, creditor, 1, 0)
			f.QueueEverySearch(debtor, creditor, debtor > 1)
		}
	}
	f.PruneQueues()
	if count := f.GetQueueEntryCount(); count != collectionCount || f.GetPairCount() != 1 {
		t.Errorf("%d queue entries for %d pairs, expected %d for 1", count, f.GetPairCount(), collectionCount)
	}
}
