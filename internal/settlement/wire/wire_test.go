package wire

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkRoundTrip also checks that a batch that is cut within an item gives an error.
func checkRoundTrip[Item any](
	t *testing.T, items []Item, encode func([]byte, *Item) []byte, decode func([]byte) ([]Item, error),
) {
	t.Helper()
	var batch []byte
	itemCountBySize := map[int]int{}
	for index := range items {
		batch = encode(batch, &items[index])
		itemCountBySize[len(batch)] = index + 1
	}
	for size := range len(batch) + 1 {
		actual, err := decode(batch[:size:size])
		itemCount, isBoundary := itemCountBySize[size]
		if isBoundary && (err != nil || fmt.Sprint(actual) != fmt.Sprint(items[:itemCount])) {
			t.Errorf("size=%d: decoded %v with error=%v, expected %v", size, actual, err, items[:itemCount])
		}
		if !isBoundary && len(actual) > 0 && err == nil {
			t.Errorf("size=%d: decoded %d items of a truncated batch without an error", size, len(actual))
		}
	}
	batch[0] = 9
	if _, err := decode(batch); err == nil {
		t.Error("a batch with format=9 was decoded without an error")
	}
}

func collectItems[Item any](read func(*Item) bool, getError func() error) (items []Item, err error) {
	for {
		var item Item
		if !read(&item) {
			return items, getError()
		}
		items = append(items, item)
	}
}

var testAllocations = AppendAllocation(AppendAllocation(nil, "invoice-1", 300), "invoice-2", 1<<59)

func TestCommandsRoundTrip(t *testing.T) {
	terms := Terms{
		Hashlock: Hash{1, 31: 2}, SubmissionID: "cycle", Amount: 1e18, FirstTimeoutMS: 1.8e12, StaggerMS: 30_000,
		LeaseUntilMS: 1.7e12, BusinessDate: 20_000, Ledgers: [8]uint8{3, 64, 1}, HopCount: 3, Attempt: 255,
		RefundGuard: true,
	}
	checkRoundTrip(t, []Command{
		{Kind: CommandReserve, Terms: terms, LegIndex: 2, Payer: "a", Payee: "b", Allocations: testAllocations,
			Lock: true},
		{Kind: CommandReserve, Terms: terms, Payer: string(make([]byte, 128)), Payee: "b", WaitUntilMS: 5,
			SetOff: true},
		{Kind: CommandLock, Terms: Terms{Hashlock: Hash{7}, SubmissionID: "cycle"}, LegIndex: 7},
		{Kind: CommandClaim, Terms: Terms{SubmissionID: "cycle"}, Secret: Hash{9}, NotAfterMS: 8, FollowUp: true},
		{Kind: CommandCancel, Terms: terms, Reason: pb.RefusalReason_REFUSAL_REASON_CONTENTION, Superseded: true},
	}, AppendCommand, func(batch []byte) ([]Command, error) {
		reader := NewCommandReader(batch)
		return collectItems(reader.ReadCommand, reader.GetError)
	})
}

var testStatuses = []LegStatus{
	{State: pb.LegLocked, LegIndex: 7, Allocations: testAllocations},
	{State: pb.LegReserved, AwaitsPayer: true},
	{State: pb.LegRefused, Reason: pb.RefusalReason_REFUSAL_REASON_WATCHER_LAG},
	{State: pb.LegLocked, AwaitedLedgers: NewLedgerSet[uint32](1, 64)},
}

func TestResultsRoundTrip(t *testing.T) {
	type answer struct {
		result Result
		legs   []LegStatus
	}
	encode := func(batch []byte, item *answer) []byte {
		if batch == nil {
			batch = StartResults(nil, 1234)
		}
		batch = AppendResult(batch, item.result)
		for index := range item.legs {
			batch = AppendLegStatus(batch, &item.legs[index])
		}
		return batch
	}
	checkRoundTrip(t, []answer{
		{Result{LegCount: 4, Duplicate: true}, testStatuses},
		{Result{ErrorCode: pb.ErrorCode_ERROR_CODE_EXPIRED, Refusal: pb.RefusalReason_REFUSAL_REASON_OVERLOAD}, nil},
	}, encode, func(batch []byte) ([]answer, error) {
		var reader ResultReader
		reader.Reset(batch)
		return collectItems(func(item *answer) bool {
			result, legs, isRead := reader.ReadResult()
			*item = answer{result, append([]LegStatus(nil), legs...)}
			return isRead && reader.TimeMS == 1234
		}, reader.GetError)
	})
}

func TestNoticesRoundTrip(t *testing.T) {
	var notices []Notice
	for index, status := range testStatuses {
		notices = append(notices, Notice{Hashlock: Hash{byte(index)}, Status: status})
	}
	checkRoundTrip(t, notices, AppendNotice, func(batch []byte) ([]Notice, error) {
		reader := NewNoticeReader(batch)
		return collectItems(reader.ReadNotice, reader.GetError)
	})
}

func TestSubmissionsRoundTrip(t *testing.T) {
	legs := [8]Leg{{Payer: "a", Ledger: 1, Allocations: testAllocations}, {Payer: "b", Ledger: 64}}
	submissions := []Submission{
		{ID: "first", Amount: 7, DeadlineMS: 1.8e12, HopCount: 2, Legs: legs},
		{ID: "second", Amount: 1e18, NoWait: true, HopCount: 2, Legs: legs},
	}
	decode := func(batch []byte) ([]Submission, error) {
		reader := NewSubmissionReader(batch)
		return collectItems(reader.ReadSubmission, reader.GetError)
	}
	checkRoundTrip(t, submissions, AppendSubmission, decode)
	message := submissions[0].BuildMessage()
	if decoded, err := decode(EncodeSubmissions(message)); err != nil ||
		!proto.Equal(decoded[0].BuildMessage(), message) {
		t.Errorf("decoded %v with error=%v, expected %v", decoded, err, message)
	}
}

func TestOutcomesRoundTripAndRender(t *testing.T) {
	cycle := &pb.Cycle{
		SubmissionId: "cycle", CycleId: strings.Repeat("ab", 32),
		SupersededCycleIds: []string{strings.Repeat("01", 32)},
		Status:             pb.CycleStatus_CYCLE_STATUS_REFUSED,
		Reason:             pb.RefusalReason_REFUSAL_REASON_CONTENTION, Amount: 7,
		FirstTimeoutMs: 5, StaggerMs: 6, SubmittedAtMs: 1.8e12, FinishedAtMs: 1.9e12, BlockingLegIndex: new(uint32(0)),
		HopCount: 2, Legs: []*pb.Leg{
			{Ledger: 3, Payer: "a", Payee: "b", Allocations: testAllocations.BuildMessages()},
			{Ledger: 3, Payer: "b", Payee: "a", SetOff: true},
		},
	}
	plain := &pb.Cycle{SubmissionId: "plain", CycleId: cycle.CycleId, HopCount: 2, Legs: cycle.Legs}
	expected, outcomes := &pb.CycleBatch{Cycles: []*pb.Cycle{cycle, plain}},
		[]Outcome{ConvertCycle(cycle), ConvertCycle(plain)}
	checkRoundTrip(t, outcomes, AppendOutcome, func(record []byte) ([]Outcome, error) {
		reader := NewOutcomeReader(record)
		return collectItems(reader.ReadOutcome, reader.GetError)
	})
	actual, err := DecodeCycles(AppendOutcome(AppendOutcome(nil, &outcomes[0]), &outcomes[1]))
	if err != nil || !proto.Equal(&pb.CycleBatch{Cycles: actual}, expected) {
		t.Errorf("decoded %v with error=%v, expected %v", actual, err, expected)
	}
}
