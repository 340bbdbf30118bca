package moves_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startMoveToSlowLedger gives alice a need for a move from ledger 1 to ledger 3. With its first_timeout, a swap that ledger 3
// leaves in doubt has no answer for longer than clustertest.WaitTimeout.
func startMoveToSlowLedger(t *testing.T, mode pb.AutomaticMoves) *apitest.Fixture {
	f := apitest.StartFixture(t, "replica_count=1", "finder_count=0", "ledger.3.commit_delay=500ms", "first_timeout=120s")
	addProvider(t, f, 1000, 1000, 1, 2, 3)
	f.AddMembers(t, "alice", "bob")
	allowMoves(t, f, mode, "alice", "bob")
	f.ApplyWrites(t, apitest.NewPost(3, "alice", "x", "bank", 100), apitest.NewPost(2, "bob", "x", "bank", 100))
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "alice", 100))
	return f
}

// pauseDuringClaim pauses ledger 3 between its lock and its claim.
func pauseDuringClaim(t *testing.T, f *apitest.Fixture) {
	clustertest.WaitUntil(t, func() error {
		if account, err := f.Operator.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: 1, Participant: "bank"}); account.GetBalance() != 1100 {
			return fmt.Errorf("account={%v} and error=%w, expected the claim on ledger 1", account, err)
		}
		return nil
	})
	f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "ledger/3"})
}

func TestMoveInDoubtDelaysNoOtherMove(t *testing.T) {
	t.Parallel()
	f := startMoveToSlowLedger(t, pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS)
	pauseDuringClaim(t, f)
	f.ApplyWrites(t, apitest.NewDeposit(1, "bob", "bob", 300))
	clustertest.WaitUntil(t, func() error {
		if account, err := f.Operator.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: 2, Participant: "bob"}); account.GetBalance() != 100 {
			return fmt.Errorf("account={%v} and error=%w, expected balance=100", account, err)
		}
		return nil
	})
}

func TestMoveInDoubtDelaysNoOtherCutOff(t *testing.T) {
	t.Parallel()
	f := startMoveToSlowLedger(t, pb.AutomaticMoves_AUTOMATIC_MOVES_AT_CLOSE)
	date := time.Now().UTC().Format(time.DateOnly)
	require.NoError(t, apitest.GetError(f.Operator.CloseDay(t.Context(), &pb.CloseDayRequest{Date: date, PayDue: true})))
	pauseDuringClaim(t, f)
	clustertest.WaitUntil(t, func() error {
		response, err := f.Operator.ListDays(t.Context(), &pb.ListDaysRequest{FromDate: date, AllowPartial: true})
		for _, day := range response.GetDays() {
			for _, ledger := range day.Ledgers {
				if ledger.Ledger == 2 && ledger.Phase >= pb.DayCutOff {
					return nil
				}
			}
		}
		return fmt.Errorf("days={%v} and error=%w, expected the cut-off of ledger 2", response, err)
	})
}
