package ledger_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var boundaryNumbers = []uint64{0, 2, 1 << 46, 1 << 63, math.MaxUint64}

// listBoundaryTokens returns every token of numberCount elements of boundaryNumbers.
func listBoundaryTokens(numberCount int) (tokens [][]byte) {
	if numberCount == 0 {
		return [][]byte{nil}
	}
	for _, rest := range listBoundaryTokens(numberCount - 1) {
		for _, number := range boundaryNumbers {
			tokens = append(tokens, append(binary.AppendUvarint(nil, number), rest...))
		}
	}
	return tokens
}

func buildPagedQueries(token []byte) []*pb.LedgerQuery {
	cursor, _ := binary.Uvarint(token)
	queries := []*pb.LedgerQuery{
		{Kind: &pb.LedgerQuery_Accounts{Accounts: &pb.AccountsQuery{Limit: 1, PageToken: token}}},
		{Kind: &pb.LedgerQuery_OpenSwaps{OpenSwaps: &pb.OpenSwapsQuery{Limit: 1, PageToken: token}}},
		{Kind: &pb.LedgerQuery_Payments{Payments: &pb.PaymentsQuery{
			Debtor: "alice", Id: "x", Limit: 1, PageToken: token,
		}}},
		{Kind: &pb.LedgerQuery_Statement{Statement: &pb.StatementQuery{
			Participant: "alice", Limit: 1, PageToken: token,
		}}},
		{Kind: &pb.LedgerQuery_Positions{Positions: &pb.PositionsQuery{
			Participant: "alice", ByCounterparty: true, Limit: 1, PageToken: token,
		}}},
		{Kind: &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: &pb.ParticipantEventsQuery{
			Participant: "alice", AfterCursor: cursor, Limit: 1,
		}}},
	}
	for _, filter := range []*pb.ObligationsQuery{
		{}, {Participant: "alice"},
		{State: pb.ObligationState_OBLIGATION_STATE_OPEN}, {State: pb.ObligationState_OBLIGATION_STATE_SETTLED},
	} {
		filter.Limit, filter.PageToken = 1, token
		queries = append(queries, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: filter}})
	}
	return queries
}

// TestEveryListEndsFromAnyPageToken accepts a rejection, but no panic, endless page or endless series of pages.
func TestEveryListEndsFromAnyPageToken(t *testing.T) {
	const maxTokenNumberCount, maxPageCount = 5, 20
	f := newFundedFixture(t)
	for index := range 2 {
		f.requireAccepted(&pb.PayObligationCommand{RequestId: fmt.Sprint(index), Debtor: "alice", Id: "x", Amount: 50})
	}
	f.advanceTo(startMS + 1000)
	for _, firstToken := range listBoundaryTokens(maxTokenNumberCount) {
		for queryIndex := range buildPagedQueries(nil) {
			for token, pageCount := firstToken, 0; len(token) > 0; pageCount++ {
				query := buildPagedQueries(token)[queryIndex]
				request := machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(query)}
				encoded, err := f.ledger.Query(request)(f.history.GetReader())
				if err != nil && !errors.Is(err, machine.ErrCursorExpired) || pageCount > maxPageCount {
					t.Fatalf("query={%v} has error=%v after page_count=%d", query, err, pageCount)
				}
				result := new(pb.LedgerQueryResult)
				f.decodeMessage(encoded, result)
				token = result.NextPageToken
				if token != nil && len(result.EventBatches) > 0 {
					token = binary.AppendUvarint(nil, result.EventBatches[len(result.EventBatches)-1].Cursor)
				}
			}
		}
	}
}
