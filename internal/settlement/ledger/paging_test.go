package ledger_test

import (
	"fmt"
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
