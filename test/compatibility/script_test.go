package compatibility_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	loadMemberCount = 6
	loadLedgerCount = 3
)

// scriptRoles, after a prefix, are the members with accounts that sendScript uses.
var scriptRoles = []string{"debtor", "creditor", "suspended", "capped", "self-locking"}

// buildScriptWrites has each kind of write. Only the last, a transfer without funds, is rejected.
// The debts that stay open form no cycle that the finder may net.
func buildScriptWrites(prefix string) []*pb.Write {
	debtor, creditor := prefix+"debtor", prefix+"creditor"
	var writes []*pb.Write
	add := func(write *pb.Write) { writes = append(writes, write) }
	for index, name := range []string{debtor, creditor} {
		funds := &pb.FundsRequest{Ledger: uint32(index + 1), Participant: name, Amount: 10_000, RequestId: name}
		add(&pb.Write{Kind: &pb.Write_Deposit{Deposit: funds}})
	}
	for _, id := range []string{
		"open", "amended", "cancelled", "part-paid", "paid", "debtor-hold", "creditor-hold", "released", "netted",
	} {
		add(&pb.Write{Kind: &pb.Write_Post{Post: &pb.PostObligationRequest{
			Ledger: 1, Debtor: debtor, Id: id, Creditor: creditor, Amount: 150,
			Reference: "für " + id, CounterpartyId: "c-" + id,
		}}})
	}
	add(&pb.Write{Kind: &pb.Write_Post{Post: &pb.PostObligationRequest{
		Ledger: 2, Debtor: creditor, Id: "future", Creditor: debtor, Amount: 70, ValueDate: "2036-01-01",
	}}})
	add(&pb.Write{Kind: &pb.Write_Amend{Amend: &pb.AmendObligationRequest{
		Ledger: 1, Debtor: debtor, Id: "amended", Amount: 500, RequestId: "amend",
	}}})
	add(&pb.Write{Kind: &pb.Write_Cancel{Cancel: &pb.CancelObligationRequest{
		Ledger: 1, Debtor: debtor, Id: "cancelled", RequestId: "cancel",
	}}})
	for index, payment := range []*pb.PayObligationRequest{
		{Id: "part-paid", Amount: 40}, {Id: "part-paid", Amount: 5}, {Id: "paid", InFull: true},
	} {
		payment.Ledger, payment.Debtor, payment.RequestId = 1, debtor, fmt.Sprint("pay-", index)
		add(&pb.Write{Kind: &pb.Write_Pay{Pay: payment}})
	}
	for index, hold := range []*pb.HoldObligationRequest{
		{Id: "debtor-hold", Party: debtor}, {Id: "creditor-hold", Party: creditor},
		{Id: "released", Party: creditor}, {Id: "released", Party: creditor, Release: true},
	} {
		hold.Ledger, hold.Debtor, hold.RequestId = 1, debtor, fmt.Sprint("hold-", index)
		add(&pb.Write{Kind: &pb.Write_Hold{Hold: hold}})
	}
	add(&pb.Write{Kind: &pb.Write_Withdraw{Withdraw: &pb.FundsRequest{
		Ledger: 1, Participant: debtor, Amount: 11, RequestId: "withdraw",
	}}})
	for _, amount := range []int64{7, 1_000_000} {
		add(&pb.Write{Kind: &pb.Write_Transfer{Transfer: &pb.TransferRequest{
			Ledger: 1, Payer: debtor, Payee: creditor, Amount: amount, RequestId: fmt.Sprint("transfer-", amount),
		}}})
	}
	return writes
}

func sendScriptWrites(t *testing.T, operator *client.Client, prefix string, isRepeated bool) {
	t.Helper()
	writes := buildScriptWrites(prefix)
	response := requireValue(operator.WriteBatch(t.Context(), &pb.WriteBatchRequest{Writes: writes}))(t)
	for index, result := range response.Results {
		isRejected := index == len(writes)-1
		if (result.Error != nil) != isRejected || result.Duplicate != isRepeated {
			t.Fatalf("write={%v} has result={%v}, expected rejected=%t and duplicate=%t",
				writes[index], result, isRejected, isRepeated)
		}
	}
}

// buildFirstCap is a control that sendScript replaces, so that repeating it must change nothing.
func buildFirstCap(prefix string) *pb.ConfigureParticipantRequest {
	return &pb.ConfigureParticipantRequest{
		RequestId: "cap-1", Participant: prefix + "capped", EscrowCap: new(int64(900)),
	}
}

func buildScriptCycle(prefix, id string) *pb.CycleSubmission {
	debtor, creditor := prefix+"debtor", prefix+"creditor"
	allocations := []*pb.Allocation{{ObligationId: id, Amount: 100}}
	return &pb.CycleSubmission{SubmissionId: prefix + id, Amount: 100, Legs: []*pb.Leg{
		{Ledger: 1, Payer: debtor, Payee: creditor, Allocations: allocations},
		{Ledger: 2, Payer: creditor, Payee: debtor, Allocations: allocations},
	}}
}

// sendScript leaves debts in every state, each kind of control, a member without an account, and tokens.
func sendScript(t *testing.T, operator *client.Client, prefix string) []recordedToken {
	ctx := t.Context()
	requireValue(operator.AddMember(ctx, &pb.AddMemberRequest{Participant: prefix + "unused"}))(t)
	sendScriptWrites(t, operator, prefix, false)
	for _, control := range []*pb.ConfigureParticipantRequest{
		buildFirstCap(prefix),
		{RequestId: "cap-2", Participant: prefix + "capped", EscrowCap: new(int64(800))},
		{RequestId: "suspend", Participant: prefix + "suspended", Suspended: new(true)},
		{RequestId: "mandate", Participant: prefix + "self-locking", Ledgers: []uint32{1}, SelfLocking: new(true)},
	} {
		requireValue(operator.ConfigureParticipant(ctx, control))(t)
	}
	// The client's cycle precedes the finder's, which waits for its netting window.
	requireValue(operator.PostObligation(ctx, &pb.PostObligationRequest{
		Ledger: 2, Debtor: prefix + "creditor", Id: "netted", Creditor: prefix + "debtor", Amount: 100,
	}))(t)
	for _, id := range []string{"netted", "never-posted"} {
		cycle := requireValue(operator.SubmitCycle(ctx, buildScriptCycle(prefix, id)))(t)
		isTaken := cycle.Reason == pb.RefusalReason_REFUSAL_REASON_CONTENTION ||
			cycle.Reason == pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
		if id == "netted" && isTaken && *releasePrefix == "" {
			// On a busy machine the finder can be first. Only stored data needs the client's cycle.
			waitUntilSettled(t, operator, &pb.GetObligationRequest{Ledger: 2, Debtor: prefix + "creditor", Id: id})
		} else if isSettled := cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED; isSettled != (id == "netted") {
			t.Fatalf("cycle={%v}, expected settled=%t", cycle, !isSettled)
		}
	}
	request := &pb.IssueTokenRequest{
		Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: prefix + "debtor",
		LifetimeMs: (auth.MaxTokenLifetime - time.Hour).Milliseconds(),
	}
	valid := requireValue(operator.IssueToken(ctx, request))(t)
	revoked := requireValue(operator.IssueToken(ctx, request))(t)
	requireValue(operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: revoked.Token}))(t)
	return []recordedToken{
		{Text: valid.Token, ExpiresAtMS: valid.Identity.ExpiresAtMs}, {Text: revoked.Token, IsRevoked: true},
	}
}

// repeatScript repeats requests of sendScript under their IDs. A forgotten ID would change the state.
func repeatScript(t *testing.T, operator *client.Client, prefix string) {
	t.Helper()
	sendScriptWrites(t, operator, prefix, true)
	requireValue(operator.ConfigureParticipant(t.Context(), buildFirstCap(prefix)))(t)
	requireValue(operator.SubmitCycle(t.Context(), buildScriptCycle(prefix, "netted")))(t)
}

func formatLoadMember(number int) string { return fmt.Sprint("load-", number%loadMemberCount) }

// postLoadCycles posts, for each of numbers, one debt on each ledger. They form a cycle for the finder.
func postLoadCycles(ctx context.Context, operator *client.Client, numbers ...int) (*pb.WriteBatchResponse, error) {
	request := new(pb.PostObligationsRequest)
	for _, number := range numbers {
		for hop := range loadLedgerCount {
			request.Obligations = append(request.Obligations, &pb.PostObligationRequest{
				Ledger: uint32(hop + 1), Id: fmt.Sprint("load-", number), Amount: int64(1000 + number),
				Debtor: formatLoadMember(number + hop), Creditor: formatLoadMember(number + (hop+1)%loadLedgerCount),
			})
		}
	}
	return operator.PostObligations(ctx, request)
}

// buildLoadRequest asks for the debt on ledger 1 of a cycle of postLoadCycles.
func buildLoadRequest(number int) *pb.GetObligationRequest {
	return &pb.GetObligationRequest{Ledger: 1, Debtor: formatLoadMember(number), Id: fmt.Sprint("load-", number)}
}

func waitUntilSettled(t *testing.T, operator *client.Client, request *pb.GetObligationRequest) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		obligation, err := operator.GetObligation(t.Context(), request)
		if err == nil && obligation.Settled != obligation.Amount {
			err = fmt.Errorf("obligation={%v}, expected it settled", obligation)
		}
		return err
	})
}
