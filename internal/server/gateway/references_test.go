package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestStatementsOfBothPartiesHaveTheReferences(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	submission := newSubmission("ring", 5, 1, 1)
	for index, leg := range submission.Legs {
		// Both debts have one ID. The first stays open, and the second closes.
		post := newPost(1, leg.Payer, "ring", leg.Payee, int64(9-4*index))
		post.GetPost().Reference, post.GetPost().CounterpartyId = "from "+leg.Payer, "INV-"+leg.Payee
		f.applyWrites(t, newDeposit(1, leg.Payer, leg.Payer, 10), post)
	}
	f.submitAndExpect(t, submission, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	payment := &pb.PayObligationRequest{Ledger: 1, Debtor: "ring-0", Id: "ring", Amount: 1, RequestId: "wire-7"}
	requireNoError(t, getError(f.operator.PayObligation(ctx, payment)))
	operator := getActor(t, f.operator, pb.ActorRole_ACTOR_ROLE_OPERATOR).Subject

	for _, participant := range []string{"ring-0", "ring-1"} {
		response, err := f.newParticipantClient(participant).GetStatement(ctx, &pb.GetStatementRequest{Ledger: 1})
		requireNoError(t, err)
		references := map[string]bool{}
		for _, entry := range response.Statement.Entries[1:] {
			isPaymentOfFirst := entry.Amount == 1 || (participant == "ring-0") != slices.Contains(
				[]pb.EntryKind{pb.EntryKind_ENTRY_KIND_RECEIPT, pb.EntryKind_ENTRY_KIND_SET_OFF_RECEIVED}, entry.Kind)
			expected := "from ring-1 INV-ring-0"
			if isPaymentOfFirst {
				expected = "from ring-0 INV-ring-1"
			}
			actual := entry.Reference + " " + entry.CounterpartyId
			references[actual] = true
			if actual != expected || (entry.Operator == operator) != (entry.Amount == 1) {
				t.Errorf("%s has entry={%v}, expected %q, and the operator only on the payment",
					participant, entry, expected)
			}
		}
		if len(references) != 2 {
			t.Errorf("%s has references=%v, expected those of both debts", participant, references)
		}
	}
	listed, err := f.newParticipantClient("ring-1").ListPayments(ctx,
		&pb.ListPaymentsRequest{Ledger: 1, Debtor: "ring-0", Id: "ring"})
	requireNoError(t, err)
	if payments := listed.Payments; payments[0].RequestId != "wire-7" || payments[0].Operator != operator ||
		payments[1].RequestId != "" {
		t.Errorf("payments=%v, expected request_id=wire-7 and the operator on the first only", payments)
	}
}

func TestMemberListsOnlyTheOperatorActionsThatConcernIt(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.applyWrites(t, newDeposit(1, "alice", "a", 10), newDeposit(2, "bob", "b", 20),
		newPost(1, "alice", "debt", "bob", 5))
	alice := f.newParticipantClient("alice")
	requireNoError(t, getError(alice.PostObligation(ctx, newPost(1, "", "own", "bob", 6).GetPost())))
	requireNoError(t, getError(f.operator.ConfigureParticipant(ctx, &pb.ConfigureParticipantRequest{
		RequestId: "suspend", Participant: "alice", Ledgers: []uint32{1}, Suspended: new(true),
	})))
	requireNoError(t, getError(f.operator.PayObligation(ctx,
		&pb.PayObligationRequest{Ledger: 1, Debtor: "alice", Id: "own", Amount: 2, RequestId: "pay"})))
	requireNoError(t, getError(f.operator.PauseLedger(ctx,
		&pb.PauseLedgerRequest{RequestId: "p", Ledger: 3, Paused: true})))

	own := []string{"DEPOSIT 1 alice 10", "POST 1 alice 5", "CONFIGURE 1 alice 0", "PAY 1 alice 2"}
	tokenID := getActor(t, f.operator, pb.ActorRole_ACTOR_ROLE_OPERATOR).TokenId
	for isOperator, expected := range map[bool][]string{
		false: own, true: slices.Concat(own, []string{"DEPOSIT 2 bob 20", "PAUSE 3  0"}),
	} {
		api := alice
		if isOperator {
			api = f.operator
		}
		var actual []string
		for action, err := range api.IterateOperatorActions(ctx, &pb.ListOperatorActionsRequest{Limit: 3}) {
			requireNoError(t, err)
			kind := action.Kind.String()[len("ACTION_KIND_"):]
			actual = append(actual, fmt.Sprintf("%s %d %s %d", kind, action.Ledger, action.Participant, action.Amount))
			if action.Actor.GetTokenId() != tokenID {
				t.Errorf("action={%v}, expected token_id=%s", action, tokenID)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("actions=%q, expected %q", actual, expected)
		}
	}
	expectError(t, getError(alice.ListOperatorActions(ctx, &pb.ListOperatorActionsRequest{Participant: "bob"})),
		pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	expectError(t, getError(alice.ListOperatorActions(ctx, &pb.ListOperatorActionsRequest{FromMs: 2, UntilMs: 1})),
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "until_ms=1")
}
