package quota_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// testIDLimit refills by one ID in 48 minutes or more, which no test lasts.
const testIDLimit = 6

// TestEveryKindOfWriteSpendsIDQuota fails for a new kind of write until it has a case here.
func TestEveryKindOfWriteSpendsIDQuota(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, fmt.Sprint("participant_id_limit=", testIDLimit))...)
	// Each write is given the ledger, and those of these fields that it has. Most are then rejected by the ledger.
	fields := map[protoreflect.Name]any{
		"ledger": uint32(1), "amount": int64(1), "creditor": "bob", "payee": "bob", "beneficiary": "bank", "counterparty": "bob",
		"pay_ledger": uint32(1), "pay_amount": int64(1), "receive_ledger": uint32(2), "receive_amount": int64(1),
		"settings": (&pb.AccountSettings{CashReserve: new(int64(1))}).ProtoReflect(),
		"key":      (&pb.TradeKey{Id: "trade", Counterparty: "bob", Ledger: 1}).ProtoReflect(),
	}
	expectedCounts := map[protoreflect.Name]int{
		"post": 10 * testIDLimit, "pay": 10 * testIDLimit, "cancel": 10 * testIDLimit,
		"hold": testIDLimit, "amend": testIDLimit, "transfer": testIDLimit, "withdraw": testIDLimit,
		"confirm": 10 * testIDLimit, "post_trade": 10 * testIDLimit, "cancel_trade": 10 * testIDLimit,
		"settings": testIDLimit, "request_withdrawal": testIDLimit,
	}
	f.ApplyWrites(t, apitest.NewDeposit(1, "bob", "open", 1))
	kinds := (&pb.Write{}).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for index := range kinds.Len() {
		kind := kinds.Get(index)
		switch kind.Name() {
		case "deposit", "decide_withdrawal", "decide_approval", "set_approval_threshold": // They need an operator.
			continue
		}
		t.Run(string(kind.Name()), func(t *testing.T) {
			member := f.NewClientWithoutRetries(t).WithToken(f.IssueParticipantToken(string(kind.Name())))
			for count := range expectedCounts[kind.Name()] + 1 {
				fields["id"], fields["request_id"] = fmt.Sprint(count), fmt.Sprint(count)
				write := &pb.Write{}
				request := write.ProtoReflect().Mutable(kind).Message()
				for name, value := range fields {
					if field := request.Descriptor().Fields().ByName(name); field != nil {
						request.Set(field, protoreflect.ValueOf(value))
					}
				}
				if confirmation := write.GetConfirm(); confirmation != nil {
					confirmation.Debtor, confirmation.Creditor = "bob", ""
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
	require.NoError(t, err)
	return response.Results[0].Error
}

const rateLimitedCode = pb.ErrorCode_ERROR_CODE_RATE_LIMITED

func TestIDQuotaCountsOnlyStoredIDsOfOneParticipant(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, fmt.Sprint("participant_id_limit=", testIDLimit))...)
	ctx, withoutRetries := apitest.NewTestContext(t), f.NewClientWithoutRetries(t)
	alice, bob := withoutRetries.WithToken(f.IssueParticipantToken("alice")), f.NewParticipantClient("bob")
	f.ApplyWrites(t, apitest.NewPost(1, "alice", "debt", "bob", 1))
	toggleHold := func(c *client.Client, party string, index int) error {
		return apitest.GetError(c.HoldObligation(ctx, &pb.HoldObligationRequest{
			Ledger: 1, Debtor: "alice", Id: "debt", Party: party, RequestId: fmt.Sprint(index), Release: index%2 == 1,
		}))
	}
	for range 3 * testIDLimit {
		require.NoError(t, toggleHold(alice, "alice", 0))
	}
	for index := 1; index < testIDLimit; index++ {
		require.NoError(t, toggleHold(alice, "alice", index))
	}
	apitest.ExpectError(t, toggleHold(alice, "alice", testIDLimit), rateLimitedCode, "participant_id_limit=6", "retry in")
	withOtherToken := withoutRetries.WithToken(f.IssueParticipantToken("alice"))
	configuration := &pb.ConfigureParticipantRequest{RequestId: "mandate", SelfLocking: new(true)}
	apitest.ExpectError(t, apitest.GetError(withOtherToken.ConfigureParticipant(ctx, configuration)), rateLimitedCode)
	obligation, err := alice.GetObligation(ctx, &pb.GetObligationRequest{Ledger: 1, Id: "debt"})
	if err != nil || obligation.HeldByDebtor {
		t.Errorf("GetObligation = {%v}, %v; expected the refused hold to have no effect", obligation, err)
	}

	require.NoError(t, apitest.GetError(alice.PostObligation(ctx, apitest.NewPost(1, "alice", "next", "bob", 1).GetPost())))
	require.NoError(t, toggleHold(bob, "bob", 0))
	require.NoError(t, toggleHold(f.Operator, "alice", testIDLimit))
}

// startWithQuota returns a cluster with participant_id_limit=1, and a client of alice, who owes bob the debt "1".
func startWithQuota(t *testing.T) (*apitest.Fixture, *client.Client) {
	t.Helper()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "participant_id_limit=1")...)
	f.ApplyWrites(t, apitest.NewPost(1, "alice", "1", "bob", 5))
	return f, f.NewClientWithoutRetries(t).WithToken(f.IssueParticipantToken("alice"))
}

func TestCancellationOfCancelledDebtSpendsQuota(t *testing.T) {
	t.Parallel()
	_, alice := startWithQuota(t)
	cancelDebt := func(index int) error {
		return apitest.GetError(alice.CancelObligation(t.Context(), apitest.NewCancellation(1, "", "1", fmt.Sprint(index)).GetCancel()))
	}
	// The burst has two days of five times the limit.
	const burstCount = 10
	for index := range burstCount {
		require.NoError(t, errors.Join(cancelDebt(index), cancelDebt(index)))
	}
	apitest.ExpectError(t, cancelDebt(burstCount), rateLimitedCode)
}

func TestRepeatedConfigurationSpendsNoQuota(t *testing.T) {
	t.Parallel()
	_, alice := startWithQuota(t)
	request := &pb.ConfigureParticipantRequest{RequestId: "own", Ledgers: []uint32{1}}
	for range 3 {
		require.NoError(t, apitest.GetError(alice.ConfigureParticipant(t.Context(), request)))
	}
}

func TestGatewayValidatesAttemptAndRequestID(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	malformed := apitest.NewPost(1, "alice", "2", "bob", 5)
	malformed.GetPost().Attempt = 1 << 31
	for _, err := range []error{
		apitest.GetError(f.Operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{malformed}})),
		apitest.GetError(f.Operator.ConfigureParticipant(ctx,
			&pb.ConfigureParticipantRequest{Participant: "bob", RequestId: "id "})),
		apitest.GetError(f.Operator.PauseLedger(ctx, &pb.PauseLedgerRequest{Ledger: 1, RequestId: "id "})),
	} {
		apitest.ExpectError(t, err, apierror.InvalidArgument)
	}
}

func TestQuotaSurvivesGatewayRestart(t *testing.T) {
	t.Parallel()
	f, alice := startWithQuota(t)
	holdDebt := func(api *client.Client, requestID string) error {
		request := &pb.HoldObligationRequest{Ledger: 1, Id: "1", RequestId: requestID}
		return apitest.GetError(api.HoldObligation(t.Context(), request))
	}
	require.NoError(t, holdDebt(alice, "first"))
	apitest.ExpectError(t, holdDebt(alice, "second"), rateLimitedCode)
	// A crash forgets the spending of the last second.
	dataDirectory := filepath.Dir(f.GetDataDirectory(config.NodeID{Role: config.RoleGateway, Member: 1}))
	for ctx := apitest.NewTestContext(t); apitest.GetError(os.Stat(filepath.Join(dataDirectory, "id-quotas.json"))) != nil; {
		if !wait.SleepUnlessDone(ctx, 10*time.Millisecond) {
			t.Fatal("the gateway has not saved its quotas")
		}
	}
	f.RestartNodes(t, "gateway")
	restarted := f.NewClientWithoutRetries(t).WithToken(f.IssueParticipantToken("alice"))
	apitest.ExpectError(t, holdDebt(restarted, "second"), rateLimitedCode)
}

func TestKnownIssueQuotaCoversEveryGateway(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "participant_id_limit=1", "gateway_count=2")...)
	f.ApplyWrites(t, apitest.NewPost(1, "alice", "1", "bob", 5))
	holdDebt := func(gatewayIndex int) error {
		alice := f.NewGatewayClient(t, gatewayIndex).WithToken(f.IssueParticipantToken("alice"))
		request := &pb.HoldObligationRequest{Ledger: 1, Id: "1", RequestId: fmt.Sprint(gatewayIndex)}
		return apitest.GetError(alice.HoldObligation(t.Context(), request))
	}
	require.NoError(t, holdDebt(0))
	var err error
	if holdDebt(1) == nil {
		err = errors.New("the second gateway has accepted a write beyond participant_id_limit=1")
	}
	knownissue.ExpectFailure(t, "beyond participant_id_limit", err)
}
