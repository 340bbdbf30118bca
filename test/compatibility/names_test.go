package compatibility_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The archive has accounts for "acme" on ledger 1 and for "Acme" and "acme " on
// ledger 2, and the obligation "invoice-1 " from "acme" to "Bob" on ledger 1.
func TestStoredLookalikeNamesKeepWorking(t *testing.T) {
	directory := extractArchive(t, "testdata/names/format-1.zip")
	running := clustertest.StartInDirectory(t, directory, append(settings, "replica_count=1")...)
	ctx, operator := t.Context(), running.NewOperatorClient()
	newMember := operator.WithToken(requireValue(operator.IssueToken(ctx, &pb.IssueTokenRequest{
		Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "carol", LifetimeMs: time.Hour.Milliseconds(),
	}))(t).Token)

	for _, name := range []string{"acme", "Acme", "acme ", "Bob"} {
		requireValue(newMember.PostObligation(ctx, &pb.PostObligationRequest{
			Ledger: 2, Id: "<" + name + ">", Creditor: name, Amount: 1,
		}))(t)
	}
	deposit := &pb.FundsRequest{Ledger: 2, Participant: "acme ", Amount: 1, RequestId: "after-upgrade"}
	if account := requireValue(operator.Deposit(ctx, deposit))(t).Account; account.Balance != 301 {
		t.Errorf("account={%v}, expected balance=301", account)
	}
	requireValue(operator.CancelObligation(ctx, &pb.CancelObligationRequest{
		Ledger: 1, Debtor: "acme", Id: "invoice-1 ", RequestId: "cancel",
	}))(t)

	_, err := operator.AddMember(ctx, &pb.AddMemberRequest{Participant: "bob"})
	if !strings.Contains(client.GetError(err).GetMessage(), `look-alike of the member "Bob"`) {
		t.Errorf("AddMember(bob) = %v, expected a refusal that names Bob", err)
	}
}
