package gateway_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// testIDLimit refills by one ID in 48 minutes or more, which no test lasts.
const testIDLimit = 6

// TestEveryKindOfWriteSpendsIDQuota fails for a new kind of write until it has a case here.
func TestEveryKindOfWriteSpendsIDQuota(t *testing.T) {
	f := startFixture(t, append(singleProcessGroups, fmt.Sprint("participant_id_limit=", testIDLimit))...)
	// Each write is given the ledger, and those of these fields that it has. Most are then rejected by the ledger.
	fields := map[protoreflect.Name]any{"ledger": uint32(1), "amount": int64(1), "creditor": "bob", "payee": "bob"}
	expectedCounts := map[protoreflect.Name]int{
		"post": 10 * testIDLimit, "pay": 10 * testIDLimit, "cancel": 10 * testIDLimit,
		"hold": testIDLimit, "amend": testIDLimit, "transfer": testIDLimit, "withdraw": testIDLimit,
	}
	f.applyWrites(t, newDeposit(1, "bob", "open", 1))
	kinds := (&pb.Write{}).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for index := range kinds.Len() {
		kind := kinds.Get(index)
		if kind.Name() == "deposit" { // It needs an operator.
			continue
		}
		t.Run(string(kind.Name()), func(t *testing.T) {
			member := f.newClientWithoutRetries(t).WithToken(f.IssueParticipantToken(string(kind.Name())))
			for count := range expectedCounts[kind.Name()] + 1 {
				fields["id"], fields["request_id"] = fmt.Sprint(count), fmt.Sprint(count)
				write := &pb.Write{}
				request := write.ProtoReflect().Mutable(kind).Message()
				for name, value := range fields {
					if field := request.Descriptor().Fields().ByName(name); field != nil {
						request.Set(field, protoreflect.ValueOf(value))
					}
				}
				err := getWriteError(t, member, write)
				if isLimited := err.GetCode() == rateLimitedCode; isLimited != (count == expectedCounts[kind.Name()]) {
					t.Fatalf("write %d returned %v, expected a limit of %d", count+1, err, expectedCounts[kind.Name()])
				}
			}
		})
	}
}

func getWriteError(t *testing.T, c *client.Client, write *pb.Write) *pb.Error {
	t.Helper()
	response, err := c.WriteBatch(t.Context(), &pb.WriteBatchRequest{Writes: []*pb.Write{write}})
	requireNoError(t, err)
	return response.Results[0].Error
}

const rateLimitedCode = pb.ErrorCode_ERROR_CODE_RATE_LIMITED

func TestIDQuotaCountsOnlyStoredIDsOfOneParticipant(t *testing.T) {
	f := startFixture(t, append(singleProcessGroups, fmt.Sprint("participant_id_limit=", testIDLimit))...)
	ctx, withoutRetries := newTestContext(t), f.newClientWithoutRetries(t)
	alice, bob := withoutRetries.WithToken(f.IssueParticipantToken("alice")), f.newParticipantClient("bob")
	f.applyWrites(t, newPost(1, "alice", "debt", "bob", 1))
	toggleHold := func(c *client.Client, party string, index int) error {
		return getError(c.HoldObligation(ctx, &pb.HoldObligationRequest{
			Ledger: 1, Debtor: "alice", Id: "debt", Party: party, RequestId: fmt.Sprint(index), Release: index%2 == 1,
		}))
	}
	for range 3 * testIDLimit {
		requireNoError(t, toggleHold(alice, "alice", 0))
	}
	for index := 1; index < testIDLimit; index++ {
		requireNoError(t, toggleHold(alice, "alice", index))
	}
	expectError(t, toggleHold(alice, "alice", testIDLimit), rateLimitedCode, "participant_id_limit=6", "retry in")
	withOtherToken := withoutRetries.WithToken(f.IssueParticipantToken("alice"))
	configuration := &pb.ConfigureParticipantRequest{RequestId: "mandate", SelfLocking: new(true)}
	expectError(t, getError(withOtherToken.ConfigureParticipant(ctx, configuration)), rateLimitedCode)
	obligation, err := alice.GetObligation(ctx, &pb.GetObligationRequest{Ledger: 1, Id: "debt"})
	if err != nil || obligation.HeldByDebtor {
		t.Errorf("GetObligation = {%v}, %v; expected the refused hold to have no effect", obligation, err)
	}

	requireNoError(t, getError(alice.PostObligation(ctx, newPost(1, "alice", "next", "bob", 1).GetPost())))
	requireNoError(t, toggleHold(bob, "bob", 0))
	requireNoError(t, toggleHold(f.operator, "alice", testIDLimit))
}
