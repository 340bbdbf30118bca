package ledger_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLaterPositionPagesFollowChanges(t *testing.T) {
	f := newFixture(t)
	for _, creditor := range []string{"b", "c", "d", "e", "f"} {
		f.requireAccepted(&pb.PostCommand{Debtor: "a", Id: creditor, Creditor: creditor, Amount: 1})
	}
	listNets := func(token []byte) (nets []string) {
		for hasMore := true; hasMore; hasMore = token != nil {
			result := f.executeQuery(
				buildPositionsQuery(&pb.PositionsQuery{
					Participant: "a", ByCounterparty: true, Limit: 2, PageToken: token,
				}))
			for _, position := range result.CounterpartyPositions {
				nets = append(nets, fmt.Sprint(position.Counterparty, position.Net))
			}
			token = result.NextPageToken
		}
		return nets
	}
	first := f.executeQuery(buildPositionsQuery(&pb.PositionsQuery{Participant: "a", ByCounterparty: true, Limit: 1}))
	for _, id := range []string{"c", "d"} {
		f.requireAccepted(&pb.CancelObligationCommand{RequestId: id, Debtor: "a", Id: id})
	}
	// These reuse the slots of the removed pairs.
	f.requireAccepted(&pb.PostCommand{Debtor: "x", Id: "unrelated", Creditor: "y", Amount: 100})
	f.requireAccepted(&pb.PostCommand{Debtor: "d", Id: "reversed", Creditor: "a", Amount: 7})
	expectedRest := []string{"d7", "e-1", "f-1"}
	if actual, expected := listNets(first.NextPageToken), expectedRest; !slices.Equal(actual, expected) {
		t.Errorf("the later pages have %v, expected %v", actual, expected)
	}
	f.requireAccepted(&pb.PostCommand{Debtor: "g", Id: "new", Creditor: "a", Amount: 2})
	if actual, expected := listNets(nil), []string{"b-1", "d7", "e-1", "f-1", "g2"}; !slices.Equal(actual, expected) {
		t.Errorf("a new list has %v, expected %v", actual, expected)
	}
}

// TestPositionListIsLinear measures work by the allocated bytes, which do not depend on the machine's load.
func TestPositionListIsLinear(t *testing.T) {
	const counterpartyCount, maxBytesPerCounterparty = 20_000, 5000
	f := newFixture(t)
	var commands []any
	for index := range counterpartyCount {
		commands = append(commands, &pb.PostCommand{Debtor: fmt.Sprint(index), Id: "debt", Creditor: "a", Amount: 1})
	}
	f.applyEntry(buildRequest(commands))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	query, listedCount := &pb.PositionsQuery{Participant: "a", ByCounterparty: true}, 0
	for hasMore := true; hasMore; hasMore = query.PageToken != nil {
		result := f.executeQuery(buildPositionsQuery(query))
		listedCount, query.PageToken = listedCount+len(result.CounterpartyPositions), result.NextPageToken
	}
	runtime.ReadMemStats(&after)
	byteCount := (after.TotalAlloc - before.TotalAlloc) / counterpartyCount
	if listedCount != counterpartyCount || byteCount > maxBytesPerCounterparty {
		t.Errorf("listed %d positions with %d bytes each, expected %d with at most %d",
			listedCount, byteCount, counterpartyCount, maxBytesPerCounterparty)
	}
}
