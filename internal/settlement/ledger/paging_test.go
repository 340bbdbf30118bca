package ledger_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const maxMessageBytes = 4 << 20

func TestListHasEachObligationOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		var ids []string
		changeLedger := func(maxCount int) {
			for range rapid.IntRange(0, maxCount).Draw(t, "change_count") {
				f.timeMS += rapid.Int64Range(0, 1).Draw(t, "elapsed")
				if index := rapid.IntRange(0, 2*len(ids)).Draw(t, "index"); index < len(ids) {
					f.requireAccepted(&pb.CancelObligationCommand{
						RequestId: f.newRequestID(), Debtor: "alice", Id: ids[index],
					})
					continue
				}
				ids = append(ids, fmt.Sprint(len(ids)*37%1009))
				f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: ids[len(ids)-1], Creditor: "bob", Amount: 1})
			}
		}
		changeLedger(60)
		expected := slices.Sorted(slices.Values(ids))
		var actual []string
		for query := (&pb.ObligationsQuery{Participant: "bob", Limit: rapid.Uint32Range(1, 5).Draw(t, "limit")}); ; {
			// Entries also run between a query and its continuation.
			payload := pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}})
			continuation := f.ledger.Query(machine.Request{Caller: machine.RoleGateway, Payload: payload})
			changeLedger(4)
			encoded, err := continuation(f.history.GetReader())
			if err != nil {
				t.Fatal(err)
			}
			page := &pb.LedgerQueryResult{}
			f.decodeMessage(encoded, page)
			for _, listed := range page.Obligations {
				actual = append(actual, listed.Id)
			}
			query.PageToken = page.NextPageToken
			if len(query.PageToken) == 0 {
				break
			}
			changeLedger(4)
			if rapid.Bool().Draw(t, "restarts") {
				f.restartLedger()
			}
		}
		slices.Sort(actual)
		if !slices.Equal(actual, expected) {
			t.Fatalf("listed %v, expected %v", actual, expected)
		}
	})
}

func TestStatementIsRefusedUntilItsPeriodHasEnded(t *testing.T) {
	f := newFixture(t)
	f.depositFunds("alice", 100)
	for _, query := range []*pb.StatementQuery{{UntilMs: startMS + 1}, {FromMs: startMS + 1}, {}} {
		query.Participant = "alice"
		if result := f.getStatement(query); result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			t.Errorf("query={%v} has result={%v}, expected UNAVAILABLE", query, result)
		}
	}
	f.depositFunds("alice", 25)
	f.advanceTo(startMS + 1)
	if _, closing := sumStatement(f, &pb.StatementQuery{Participant: "alice", UntilMs: startMS + 1}); closing != 125 {
		t.Errorf("closing_balance=%d, expected 125", closing)
	}
}

func padName(prefix any) string {
	name := fmt.Sprint(prefix, "-")
	return name + strings.Repeat("x", 128-len(name))
}

// newLargeEntryFixture has one entry with count posts and count deposits, all with the longest names.
func newLargeEntryFixture(t *testing.T, count int) *fixture {
	f, request := newFixture(t), &pb.LedgerRequest{}
	f.depositFunds(padName("alice"), int64(count))
	for index := range count {
		post, _ := wrapCommand(
			&pb.PostCommand{Debtor: padName("alice"), Id: padName(index), Creditor: padName("bob"), Amount: 1},
		)
		transfer, _ := wrapCommand(
			&pb.TransferCommand{RequestId: padName(index), Payer: swap.Issuer, Payee: padName("bob"), Amount: 1},
		)
		request.Commands = append(request.Commands, post, transfer)
	}
	f.applyEntry(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(request)})
	f.advanceTo(f.timeMS + 1)
	return f
}

func TestPagesOfLargeEntryAreBoundedAndComplete(t *testing.T) {
	const count = 30_000
	f, bob := newLargeEntryFixture(t, count), padName("bob")
	obligations := &pb.ObligationsQuery{Limit: count}
	statement := &pb.StatementQuery{Participant: bob, Limit: count}
	events := &pb.ParticipantEventsQuery{Participant: bob}
	for name, readPage := range map[string]func() (page *pb.LedgerQueryResult, ids []string){
		"obligations": func() (page *pb.LedgerQueryResult, ids []string) {
			page = f.listObligations(obligations)
			for _, listed := range page.Obligations {
				ids = append(ids, listed.Id)
			}
			obligations.PageToken = page.NextPageToken
			return page, ids
		},
		"statement": func() (page *pb.LedgerQueryResult, ids []string) {
			page = f.getStatement(statement)
			for _, entry := range page.Statement.Entries {
				ids = append(ids, entry.RequestId)
			}
			statement.PageToken = page.NextPageToken
			return page, ids
		},
		"events": func() (page *pb.LedgerQueryResult, ids []string) {
			page = f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: events}})
			for _, batch := range page.EventBatches {
				for _, event := range batch.Events {
					if transfer := event.GetTransfer(); transfer != nil {
						ids = append(ids, transfer.RequestId)
					}
				}
				events.AfterCursor = batch.Cursor
			}
			return page, ids
		},
	} {
		readCount := 0
		for hasMore := true; hasMore; {
			page, ids := readPage()
			if page.SizeVT() > maxMessageBytes {
				t.Errorf("a page of %s has %d bytes, expected at most %d", name, page.SizeVT(), maxMessageBytes)
			}
			for _, id := range ids {
				if id != padName(readCount) {
					t.Fatalf("item %d of %s has id=%q", readCount, name, id)
				}
				readCount++
			}
			hasMore = len(page.NextPageToken) > 0
		}
		if readCount != count {
			t.Errorf("read %d items of %s, expected %d", readCount, name, count)
		}
	}
}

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

func TestListAfterALargeEntryHasFullPages(t *testing.T) {
	// The cancellations take over 16 MiB.
	const debtCount, maxPageCount = 36_000, 12
	for _, participant := range []string{"alice", ""} {
		f := newFixture(t)
		var posts, cancellations []any
		for index := range debtCount {
			id := fmt.Sprint(index)
			posts = append(posts, &pb.PostCommand{
				Debtor: "alice", Id: id, Creditor: "bob", Amount: 1, Reference: strings.Repeat("r", 500),
			})
			cancellations = append(cancellations, &pb.CancelObligationCommand{RequestId: id, Debtor: "alice", Id: id})
		}
		f.applyEntry(buildRequestAs(machine.RoleGateway, posts))
		f.applyEntry(buildRequestAs(machine.RoleGateway, cancellations))
		query, listedCount := &pb.ObligationsQuery{Participant: participant, Limit: 10_000}, 0
		for pageCount := 0; pageCount == 0 || len(query.PageToken) > 0 && pageCount < maxPageCount; pageCount++ {
			page := f.listObligations(query)
			query.PageToken, listedCount = page.NextPageToken, listedCount+len(page.Obligations)
		}
		if listedCount != debtCount {
			t.Errorf("participant=%q: %d pages list %d debts, expected %d",
				participant, maxPageCount, listedCount, debtCount)
		}
	}
}
