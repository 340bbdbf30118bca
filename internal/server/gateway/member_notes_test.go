package gateway_test

import (
	"errors"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestGatewayRenewsMemberNotes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, append([]string{"replica_count=1", "ledger_count=1", "id_retention=1s"}, shortHistory...)...)
	ctx := newTestContext(t)
	f.addMembers(t, "no-account", "removed")
	requireNoError(t, getError(f.operator.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "removed"})))
	// The deposit follows the first note, so that has expired when the request ID has.
	deposit := &pb.FundsRequest{Ledger: 1, Participant: "payer", Amount: 1, RequestId: "deposit"}
	requireNoError(t, getError(f.operator.Deposit(ctx, deposit)))
	clustertest.WaitUntil(t, func() error {
		response, err := f.operator.Deposit(ctx, deposit)
		if response.GetDuplicate() {
			return errors.New("duplicate=true, expected the expiry of the request ID")
		}
		return err
	})
	ledger := f.NewGroupClient(config.RoleLedger, 1)
	defer ledger.Close()
	kind := &pb.LedgerQuery_MemberNotes{MemberNotes: &pb.MemberNotes{ClusterId: f.Config.ID, Names: []string{"no-account"}}}
	var result pb.LedgerQueryResult
	clustertest.WaitUntil(t, func() error {
		result.Reset()
		answer, err := ledger.QueryLinearizable(ctx, pb.Encode(&pb.LedgerQuery{Kind: kind}))
		if err = errors.Join(err, result.UnmarshalVT(answer)); err == nil && len(result.MemberNotes) == 0 {
			return errors.New("note_count=0, expected 1")
		}
		return err
	})
	// After a rollback, the registry can assign a higher sequence to the removal of this member.
	if sequence := result.MemberNotes[0].RemovalSequence; sequence != 0 {
		t.Errorf("removal_sequence=%d after a renewal, expected 0 as at the addition", sequence)
	}
}
