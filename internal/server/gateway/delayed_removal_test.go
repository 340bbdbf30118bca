package gateway_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRemovalThatIsDelayedInItsFirstCheckUndoesNoLaterAddition(t *testing.T) {
	f, ctx := startFixture(t, append(singleProcessGroups, "ledger_count=2", "gateway_count=2")...), newTestContext(t)
	f.operator = f.newGatewayClient(t, 1)
	delayedAPI := f.newClient(t, func(config *client.Config) {
		config.Addresses, config.RetryTimeout = config.Addresses[:1], -1
	})
	requireNoError(t, getError(delayedAPI.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})))
	request, delayedErrors := &pb.RemoveMemberRequest{Participant: "alice"}, make(chan error, 1)

	_, resumeLedger := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "ledger/2"})
	go func() { delayedErrors <- getError(delayedAPI.RemoveMember(ctx, request)) }()
	// The call reads the registry, and then waits up to 5 s for ledger 2.
	time.Sleep(1500 * time.Millisecond)
	_, resumeGateway := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-1"})
	resumeLedger()
	requireNoError(t, getError(f.operator.RemoveMember(ctx, request)))
	f.addMembers(t, "alice")
	resumeGateway()

	if err := <-delayedErrors; err == nil || !f.isMember(t, "alice") {
		t.Errorf("the delayed removal has error=%v and is_member=%t, expected an error and true", err, f.isMember(t, "alice"))
	}
}

func TestRemovalThatIsDelayedBeforeItsGatewayUndoesNoLaterAddition(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, twoGateways...), newTestContext(t)
	f.operator = f.newGatewayClient(t, 1)
	delayedAPI := f.newGatewayClient(t, 0)
	requireNoError(t, getError(delayedAPI.AddMember(ctx, &pb.AddMemberRequest{Participant: "alice"})))
	request, delayedErrors := &pb.RemoveMemberRequest{Participant: "alice", RequestId: "removal"}, make(chan error, 1)

	// The first attempt stays in the socket buffer of the paused gateway.
	resumeGateway := f.pauseFirstGateway(t, delayedAPI)
	go func() { delayedErrors <- getError(delayedAPI.RemoveMember(ctx, request)) }()
	requireNoError(t, getError(f.operator.RemoveMember(ctx, request)))
	f.addMembers(t, "alice")
	resumeGateway()

	if err := <-delayedErrors; !f.isMember(t, "alice") {
		t.Errorf("is_member=false after the delayed attempt with error=%v, expected true", err)
	}
}
