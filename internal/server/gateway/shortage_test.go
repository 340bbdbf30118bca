package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestNodeThatIsShortOfMemoryStopsOnlyGrowth(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "ledger_count=2")
	ctx, api := apitest.NewTestContext(t), f.NewClientWithoutRetries(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "deposit", 5), apitest.NewPost(1, "alice", "paid", "bob", 5),
		apitest.NewPost(1, "alice", "cancelled", "bob", 5), apitest.NewPost(1, "carol", "x", "dave", 5), apitest.NewPost(1, "dave", "x", "carol", 5))
	var refused *pb.PostObligationRequest
	waitForRefusal := func(ledger uint32, id config.NodeID) {
		f.SetAvailableMemory(id, 100)
		f.SetAvailableMemory(config.NodeID{Role: id.Role, Group: id.Group, Member: id.Member + 1}, 100)
		postCount := 0
		clustertest.WaitUntil(t, func() error {
			postCount++
			refused = apitest.NewPost(ledger, "alice", fmt.Sprint(id, postCount), "bob", 1).GetPost()
			_, err := api.PostObligation(ctx, refused)
			if !strings.Contains(fmt.Sprint(err), fmt.Sprintf("node=%s is short of resource=memory", id)) {
				return fmt.Errorf("the post has error=%w, expected a shortage", err)
			}
			apitest.ExpectError(t, err, apierror.Overloaded)
			return nil
		})
	}

	replicaID := config.NodeID{Role: config.RoleLedger, Group: 1, Member: 2}
	waitForRefusal(1, replicaID)
	payment := &pb.Write{Kind: &pb.Write_Pay{Pay: &pb.PayObligationRequest{Ledger: 1, Debtor: "alice", Id: "paid", InFull: true, RequestId: "pay"}}}
	f.ApplyWrites(t, payment, apitest.NewCancellation(1, "alice", "cancelled", "cancel"), apitest.NewPost(2, "alice", "other", "bob", 1),
		apitest.NewDeposit(1, "carol", "deposit-carol", 5), apitest.NewDeposit(1, "dave", "deposit-dave", 5))
	clustertest.WaitUntil(t, func() error {
		result, err := api.PostObligation(ctx, apitest.NewPost(1, "carol", "x", "dave", 5).GetPost())
		if result.GetObligationState() != pb.ObligationState_OBLIGATION_STATE_SETTLED {
			return fmt.Errorf("the repeated post has result={%v} and error=%w, expected a settled debt", result, err)
		}
		return nil
	})
	f.SetAvailableMemory(replicaID, 6000)
	require.NoError(t, apitest.GetError(f.Operator.PostObligation(ctx, refused)))

	waitForRefusal(2, config.NodeID{Role: config.RoleFinder, Member: 1})
	apitest.ExpectError(t, apitest.GetError(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "erin"})), apierror.Overloaded, "no new members")
	f.AddMembers(t, "alice")
}
