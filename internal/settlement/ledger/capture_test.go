package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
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
