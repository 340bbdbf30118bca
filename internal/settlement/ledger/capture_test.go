package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/swap"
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

// TestCapturesAreReadWhileEntriesApply gives the race detector each kind of capture beside each kind of change.
func TestCapturesAreReadWhileEntriesApply(t *testing.T) {
	const roundCount, debtsPerRound = 20, 200
	f := newFundedFixture(t)
	f.depositFunds("alice", 1e9)
	var readers sync.WaitGroup
	defer readers.Wait()
	for round := range roundCount {
		var posts, reserves, claims []any
		for index := round * debtsPerRound; index < (round+1)*debtsPerRound; index++ {
			posts = append(posts, &pb.PostCommand{
				Debtor: "alice", Id: fmt.Sprint(index), Creditor: fmt.Sprint("firm-", index%700), Amount: 2,
			})
			reserve := buildPairLeg(fmt.Sprint(swap.FinderPrefix, "a/", index), int64(1+index%2))
			reserve.Leg.Payee = fmt.Sprint("firm-", index%700)
			reserves, claims = append(reserves, reserve), append(claims, buildClaim(reserve.Terms.SubmissionId))
		}
		f.applyEntry(buildRequest(posts), buildRequest(reserves))
		expectedSnapshot, writeSnapshot := f.takeSnapshot(), f.ledger.Snapshot()
		readers.Go(func() {
			var snapshot bytes.Buffer
			if err := writeSnapshot(&snapshot); err != nil || !bytes.Equal(snapshot.Bytes(), expectedSnapshot) {
				t.Errorf("round=%d: the snapshot has error=%v or differs from the state at its capture", round, err)
			}
		})
		for _, query := range []*pb.LedgerQuery{
			buildDebtGraphQuery(),
			buildPositionsQuery(&pb.PositionsQuery{Participant: "alice", ByCounterparty: true}),
			{Kind: &pb.LedgerQuery_OpenSwaps{OpenSwaps: &pb.OpenSwapsQuery{Participant: "alice"}}},
			{Kind: &pb.LedgerQuery_Reveals{Reveals: &pb.RevealsQuery{DestinationLedger: 2}}},
		} {
			expected, read := f.executeQuery(query), f.ledger.Query(machine.Request{Payload: pb.Encode(query)})
			readers.Go(func() {
				actual := &pb.LedgerQueryResult{}
				encoded, err := read(memory.NewHistory().GetReader())
				if err != nil || actual.UnmarshalVT(encoded) != nil || !proto.Equal(actual, expected) {
					t.Errorf("round=%d: query={%v} has error=%v or differs from the state at its capture",
						round, query, err)
				}
			})
		}
		f.applyEntry(buildRequest(claims))
		f.timeMS++
	}
	if claimedCount := f.ledger.GetStatus().ClaimedLegCount; claimedCount != roundCount*debtsPerRound {
		t.Errorf("claimed_leg_count=%d, expected %d", claimedCount, roundCount*debtsPerRound)
	}
}
