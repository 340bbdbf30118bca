package moves_test

import (
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAuditFollowsAProviderLimitThatIsSetAgain(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 200), apitest.NewDeposit(2, "bob", "bob", 200))
	for _, id := range []string{"first", "second"} {
		for _, ledger := range []uint32{1, 2} {
			require.NoError(t, apitest.GetError(f.Operator.UpdateAccountSettings(t.Context(), &pb.UpdateAccountSettingsRequest{
				Ledger: ledger, Participant: "bob", RequestId: id, Settings: &pb.AccountSettings{ProviderLimit: new(int64(100))},
			})))
		}
		move, err := f.Operator.MoveFunds(t.Context(), &pb.MoveFundsRequest{Participant: "alice", FromLedger: 1, ToLedger: 2, Amount: 100, RequestId: id})
		if move.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			t.Fatalf("move={%v} and error=%v, expected SETTLED", move, err)
		}
	}
	f.RequireAudit(t)
}
