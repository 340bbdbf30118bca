package ledger_test

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// postAll posts buildCommand(index) for each index from first to end, and keeps no history.
func (f *fixture) postAll(first, end int, buildCommand func(index int) *pb.PostCommand) {
	const batchSize = 1_000
	for ; first < end; first += batchSize {
		var posts []any
		for index := first; index < min(first+batchSize, end); index++ {
			posts = append(posts, buildCommand(index))
		}
		f.history = memory.NewHistory()
		f.applyEntry(buildRequest(posts))
	}
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// Each debt has a pair of its own, among 1,000 accounts.
func TestOpenObligationTakesItsDocumentedMemory(t *testing.T) {
	const openCount = 100_000
	testCases := map[string]struct {
		template *pb.PostCommand
		maxBytes int64
	}{
		"plain": {&pb.PostCommand{Id: "invoice-"}, 250},
		"largest": {&pb.PostCommand{
			Id: strings.Repeat("i", swap.MaxIDBytes-6), CounterpartyId: strings.Repeat("c", swap.MaxIDBytes),
			Reference: strings.Repeat("r", wire.MaxReferenceBytes),
		}, 1_300},
	}
	for name, testCase := range testCases {
		f, template := newFixture(t), testCase.template
		buildCommand := func(index int) *pb.PostCommand {
			return &pb.PostCommand{
				Debtor: fmt.Sprint("d", index%500), Creditor: fmt.Sprint("c", index/500), Amount: 1,
				Id: fmt.Sprintf("%s%06d", template.Id, index), CounterpartyId: template.CounterpartyId,
				Reference: template.Reference,
			}
		}
		f.postAll(0, openCount, buildCommand)
		initialBytes := measureHeapBytes()
		f.postAll(openCount, 2*openCount, buildCommand)
		actualBytes := (measureHeapBytes() - initialBytes) / openCount
		t.Logf("%s: %d bytes", name, actualBytes)
		if count := f.ledger.GetStatus().OpenObligationCount; count != 2*openCount || actualBytes > testCase.maxBytes {
			t.Errorf("%s: open_obligation_count=%d with %d bytes each, expected %d with at most %d",
				name, count, actualBytes, 2*openCount, testCase.maxBytes)
		}
	}
}

// heapSamplingReader records the live heap at the end of its input.
type heapSamplingReader struct {
	io.Reader
	lastBytes int64
}

func (r *heapSamplingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil {
		r.lastBytes = measureHeapBytes()
	}
	return count, err
}

func TestRestoreHoldsOnlyTheNewStateInMemory(t *testing.T) {
	// The loader has a buffer of about 15 MB.
	const openCount = 300_000
	emptyBytes, f := measureHeapBytes(), newFixture(t)
	f.postAll(0, openCount, func(index int) *pb.PostCommand {
		return &pb.PostCommand{Debtor: fmt.Sprint("d", index%500), Creditor: "c", Amount: 1, Id: fmt.Sprint(index), Reference: strings.Repeat("r", 200)}
	})
	stateBytes := measureHeapBytes() - emptyBytes
	reader := &heapSamplingReader{Reader: bytes.NewReader(f.takeSnapshot())}
	initialBytes := measureHeapBytes()
	require.NoError(t, f.ledger.Restore(reader))
	if reader.lastBytes == 0 {
		t.Fatal("the restore has not read to the end of its input, so the heap was not measured")
	}
	if growthBytes := reader.lastBytes - initialBytes; growthBytes > stateBytes/5 || f.ledger.GetStatus().OpenObligationCount != openCount {
		t.Errorf("the restore of %d bytes takes %d more, and has status={%v}", stateBytes, growthBytes, f.ledger.GetStatus())
	}
}

// The store is the one on disk, whose filters and fences count. Each of the 1,000 accounts has debts before the measurement.
func TestForwardDatedObligationTakesItsDocumentedMemory(t *testing.T) {
	const openCount, batchSize, maxBytes = 100_000, 1_000, 15
	store, err := storage.Open(storage.Options{Directory: t.TempDir(), Synchronous: true})
	require.NoError(t, err)
	defer store.Close()
	state, entry := ledger.New(ledger.Config{ID: 1, LedgerCount: 1}), &machine.Entry{Version: machine.NewestVersion, TimeMS: startMS}
	postAndMeasureHeap := func(first int) int64 {
		for end := first + openCount; first < end; first += batchSize {
			var posts []any
			for index := first; index < first+batchSize; index++ {
				posts = append(posts, &pb.PostCommand{
					Debtor: fmt.Sprint("d", index%500), Creditor: fmt.Sprint("c", index/200%500), Amount: 1,
					Id: fmt.Sprintf("invoice-%06d", index), Reference: fmt.Sprint("order-", index), ValueDate: uint32(30_000 + index%40),
				})
			}
			// The history caches the records of the last few seconds, whatever their number.
			entry.Index, entry.TimeMS, entry.Requests = entry.Index+1, entry.TimeMS+1000, []machine.Request{buildRequest(posts)}
			store.History.BeginEntry(entry.Index, entry.TimeMS, 0)
			state.Apply(entry, store.History)
			require.NoError(t, store.History.EndEntry())
		}
		// A checkpoint flushes the write buffers, and the next one frees the capacity that they keep.
		for range 2 {
			checkpoint, err := store.History.BeginCheckpoint()()
			require.NoError(t, err)
			disk.ReleaseAll(checkpoint.ListFiles())
		}
		return measureHeapBytes()
	}
	initialBytes := postAndMeasureHeap(0)
	actualBytes := (postAndMeasureHeap(openCount) - initialBytes) / openCount
	t.Logf("%d bytes", actualBytes)
	if count := state.GetStatus().OpenObligationCount; count != 2*openCount || actualBytes > maxBytes {
		t.Errorf("open_obligation_count=%d with %d bytes each, expected %d with at most %d", count, actualBytes, 2*openCount, maxBytes)
	}
}

// Netting takes none of the debts, as if no finder ran.
func TestPostsBeyondTheLimitAreRefusedWithoutEffect(t *testing.T) {
	longtest.SkipIfShort(t)
	const openDebtLimit, excessCount = 1_000_000, 100_000
	f := newFixture(t)
	buildCommand := func(index int) *pb.PostCommand {
		// The excess would also open accounts.
		creditor := fmt.Sprint("c", max(index-openDebtLimit+1, 0))
		return &pb.PostCommand{Debtor: "alice", Id: fmt.Sprint(index), Creditor: creditor, Amount: 1}
	}
	f.postAll(0, openDebtLimit+1_000, buildCommand)
	initialBytes := measureHeapBytes()
	f.postAll(openDebtLimit, openDebtLimit+excessCount, buildCommand)
	growthBytes := measureHeapBytes() - initialBytes
	if count := f.ledger.GetStatus().OpenObligationCount; count != openDebtLimit || growthBytes > 8*excessCount {
		t.Errorf("open_obligation_count=%d and %d more bytes, expected %d and no growth",
			count, growthBytes, openDebtLimit)
	}
	excess := buildCommand(openDebtLimit)
	if err := f.executeAs(machine.RoleGateway, excess).Error; err.GetCode() != pb.ErrorCode_ERROR_CODE_LIMIT_REACHED ||
		err.Retryable {
		t.Errorf("the excess has error=%v, expected a final LIMIT_REACHED", err)
	}
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "r", Debtor: "alice", Id: "0"})
	excess.Attempt = 1
	f.requireAccepted(excess)
}
