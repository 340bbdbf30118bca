package ledger_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestCapturesIgnoreLaterEntries(t *testing.T) {
	const count = 1000
	f := newFundedFixture(t)
	postRange := func(first int) {
		for index := first; index < first+count; index++ {
			f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: fmt.Sprint(index), Creditor: "bob", Amount: 1})
		}
	}
	postRange(0)
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}}
	expectedSnapshot, expectedState := f.takeSnapshot(), f.getOpenState()
	writeSnapshot, readState := f.ledger.Snapshot(), f.ledger.Query(machine.Request{Payload: pb.Encode(query)})

	// Closing most obligations compacts their order, and later posts reuse their slots.
	expectedIDs := []string{"x", "y"}
	f.requireAccepted(withLock(buildLastLeg("s", "x", 60)))
	for index := range 2 * count {
		id := fmt.Sprint(index)
		if index == count {
			postRange(count)
		}
		if index%7 == 0 {
			expectedIDs = append(expectedIDs, id)
		} else {
			f.requireAccepted(&pb.CancelObligationCommand{RequestId: id, Debtor: "alice", Id: id})
		}
	}

	var snapshot bytes.Buffer
	if err := writeSnapshot(&snapshot); err != nil || !bytes.Equal(snapshot.Bytes(), expectedSnapshot) {
		t.Errorf("the snapshot has error=%v or differs from the state at its capture", err)
	}
	encoded, err := readState(f.history.GetReader())
	state := &pb.LedgerQueryResult{}
	f.decodeMessage(encoded, state)
	state.Status, expectedState.Status = nil, nil // Its map has no fixed encoding.
	if err != nil || !bytes.Equal(pb.Encode(state), pb.Encode(expectedState)) {
		t.Errorf("the open state has error=%v or differs from the state at its capture", err)
	}
	var actualIDs []string
	for _, open := range f.getOpenState().Obligations {
		actualIDs = append(actualIDs, open.Id)
	}
	if !slices.Equal(actualIDs, expectedIDs) {
		t.Errorf("open obligations are %v, expected %v", actualIDs, expectedIDs)
	}
}

// BenchmarkCapture reports how long each read stops a ledger with 3 million open obligations, beside its whole time.
func BenchmarkCapture(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	large := newLargeLedger(random)
	for index := uint64(2); large.GetStatus().OpenObligationCount < 3_000_000; index++ {
		posts := make([]any, 10_000)
		for offset := range posts {
			posts[offset] = drawPost(random, fmt.Sprint(index, "-", offset))
		}
		large.Apply(
			&machine.Entry{Index: index, TimeMS: startMS, Requests: []machine.Request{buildRequest(posts)}},
			discardingHistory{},
		)
	}
	prepareQuery := func(query *pb.LedgerQuery) func() func() error {
		return func() func() error {
			continuation := large.Query(machine.Request{Payload: pb.Encode(query)})
			return func() error { _, err := continuation(memory.NewHistory().GetReader()); return err }
		}
	}
	for name, capture := range map[string]func() func() error{
		"snapshot": func() func() error {
			write := large.Snapshot()
			return func() error { return write(io.Discard) }
		},
		"open_state": prepareQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}}),
		"list":       prepareQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: &pb.ObligationsQuery{Participant: "p7"}}}),
	} {
		b.Run(name, func(b *testing.B) {
			var stopped time.Duration
			for b.Loop() {
				startedAt := time.Now()
				finish := capture()
				stopped += time.Since(startedAt)
				if err := finish(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(stopped.Seconds()*1000/float64(b.N), "stopped-ms/op")
		})
	}
}
