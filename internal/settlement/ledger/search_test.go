package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// applyWritesBy applies one entry of version, with a batch of messages by actor.
func (f *fixture) applyWritesBy(actor wire.Actor, version uint8, messages ...any) {
	batch := wire.StartWrites(nil, actor)
	for _, message := range messages {
		command, _ := wrapCommand(message)
		batch = wire.AppendLedgerCommand(batch, command)
	}
	f.index++
	f.history.Apply(f.ledger, &machine.Entry{
		Version: version, Index: f.index, TimeMS: f.timeMS,
		Requests: []machine.Request{{Caller: machine.RoleGateway, Payload: batch}},
	})
}

// expectListedIDs reads every page of query, and ignores the order.
func (f *fixture) expectListedIDs(query *pb.ObligationsQuery, expected ...string) {
	f.t.Helper()
	var actual []string
	for query.Limit = 1; ; {
		result := f.listObligations(query)
		for _, obligation := range result.Obligations {
			actual = append(actual, obligation.Id)
		}
		query.PageToken = result.NextPageToken
		if query.PageToken == nil {
			break
		}
	}
	slices.Sort(actual)
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("query={%v} lists %q, expected %q", query, actual, expected)
	}
}

func TestDebtsAreFoundByCounterpartyIDAcrossAnUpgrade(t *testing.T) {
	f := newFixture(t)
	closeDebt := func(version uint8, debtor, id, creditor, counterpartyID string) {
		f.applyWritesBy(wire.Actor{}, version,
			&pb.PostCommand{Debtor: debtor, Id: id, Creditor: creditor, Amount: 1, CounterpartyId: counterpartyID})
		f.applyWritesBy(wire.Actor{}, version, &pb.CancelObligationCommand{RequestId: id, Debtor: debtor, Id: id})
	}
	closeDebt(2, "alice", "a-old", "bob", "INV-1")
	f.expectListedIDs(&pb.ObligationsQuery{Participant: "bob", CounterpartyId: "INV-1"}, "a-old")
	f.restartLedger()
	closeDebt(3, "carol", "b-new", "bob", "INV-1")
	closeDebt(3, "carol", "c-other-id", "bob", "INV-2")
	closeDebt(3, "alice", "d-other-creditor", "carol", "INV-1")
	f.requireAccepted(
		&pb.PostCommand{Debtor: "alice", Id: "e-open", Creditor: "bob", Amount: 1, CounterpartyId: "INV-1"})
	f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "f-reverse", Creditor: "alice", Amount: 1})
	f.restartLedger()
	f.expectListedIDs(&pb.ObligationsQuery{Participant: "bob", CounterpartyId: "INV-1"}, "a-old", "b-new", "e-open")
	f.expectListedIDs(&pb.ObligationsQuery{CounterpartyId: "INV-2"}, "c-other-id")
	f.expectListedIDs(&pb.ObligationsQuery{Participant: "bob", Counterparty: "alice"}, "a-old", "e-open", "f-reverse")
	f.expectListedIDs(&pb.ObligationsQuery{Participant: "bob", Counterparty: "carol", CounterpartyId: "INV-1"}, "b-new")
	f.expectListedIDs(&pb.ObligationsQuery{Participant: "bob", Counterparty: "unknown"})
}

func TestDebtsAreListedByEligibility(t *testing.T) {
	f := newFundedFixture(t)
	for _, id := range []string{"later", "later-held"} {
		f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: id, Creditor: "bob", Amount: 7, ValueDate: 1})
	}
	f.requireAccepted(f.buildHold("bob", "later-held", true))
	f.requireAccepted(f.buildHold("alice", "y", true))
	for eligibility, expected := range map[pb.ObligationEligibility][]string{
		pb.ObligationEligibility_OBLIGATION_ELIGIBILITY_DUE:     {"x"},
		pb.ObligationEligibility_OBLIGATION_ELIGIBILITY_NOT_DUE: {"later"},
		pb.ObligationEligibility_OBLIGATION_ELIGIBILITY_HELD:    {"later-held", "y"},
	} {
		f.expectListedIDs(&pb.ObligationsQuery{Eligibility: eligibility}, expected...)
	}
}

func TestDuePeriodSelectsTheDebtsThatWereOpenInIt(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "later", Creditor: "bob", Amount: 7, ValueDate: 1})
	f.requireAccepted(buildPayment("pay", "x", 0))
	f.advanceTo(startMS + 10_000)
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "y"})
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "z", Creditor: "bob", Amount: 7})
	f.expectListedIDs(&pb.ObligationsQuery{Debtor: "alice", DueFromMs: startMS + 1, DueUntilMs: startMS + 9_999}, "y")
}

func TestOperatorActionsArePagedAndFiltered(t *testing.T) {
	f := newFixture(t)
	var all, ofBob []string
	for round := range 300 {
		var posts []any
		for _, creditor := range []string{"bob", "carol", "carol"}[round%7/6:] {
			id := fmt.Sprint(len(all))
			posts = append(posts, &pb.PostCommand{Debtor: "alice", Id: id, Creditor: creditor, Amount: 1})
			all = append(all, id)
			if creditor == "bob" {
				ofBob = append(ofBob, id)
			}
		}
		f.timeMS += 700
		f.applyWritesBy(wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, "root", "1"), 3, posts...)
		// A repetition adds no record.
		f.applyWritesBy(wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, "root", "1"), 3, posts...)
		f.applyWritesBy(wire.NewActor(pb.ActorRole_ACTOR_ROLE_PARTICIPANT, "bob", "2"), 3,
			&pb.PostCommand{Debtor: "bob", Id: fmt.Sprint("own-", round), Creditor: "alice", Amount: 1})
	}
	f.restartLedger()
	testCases := []struct {
		filter   *pb.ListOperatorActionsRequest
		expected []string
	}{
		{&pb.ListOperatorActionsRequest{Limit: 2}, all},
		{&pb.ListOperatorActionsRequest{Participant: "bob", Operator: "root"}, ofBob},
		{&pb.ListOperatorActionsRequest{FromMs: startMS + 1400, UntilMs: startMS + 2800}, all[3:9]},
		{&pb.ListOperatorActionsRequest{Operator: "bob"}, nil},
		{&pb.ListOperatorActionsRequest{Participant: "unknown"}, nil},
		{&pb.ListOperatorActionsRequest{Kind: pb.ActionKind_ACTION_KIND_PAY}, nil},
	}
	for _, testCase := range testCases {
		var actual []string
		for query := (&pb.OperatorActionsQuery{Filter: testCase.filter}); ; {
			result := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_OperatorActions{OperatorActions: query}})
			for _, action := range result.OperatorActions {
				actual = append(actual, action.Obligation.Id)
			}
			query.PageToken = result.NextPageToken
			if query.PageToken == nil {
				break
			}
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("filter={%v} lists %q, expected %q", testCase.filter, actual, testCase.expected)
		}
	}
}
