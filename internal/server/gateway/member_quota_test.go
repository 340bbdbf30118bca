package gateway_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startWithQuota returns a cluster with participant_id_limit=1, and a client of alice, who owes bob the debt "1".
func startWithQuota(t *testing.T) (*fixture, *client.Client) {
	t.Helper()
	f := startFixture(t, append(singleProcessGroups, "participant_id_limit=1")...)
	f.applyWrites(t, newPost(1, "alice", "1", "bob", 5))
	return f, f.newClientWithoutRetries(t).WithToken(f.IssueParticipantToken("alice"))
}

func TestCancellationOfCancelledDebtSpendsQuota(t *testing.T) {
	_, alice := startWithQuota(t)
	cancelDebt := func(index int) error {
		return getError(alice.CancelObligation(t.Context(), newCancellation(1, "", "1", fmt.Sprint(index)).GetCancel()))
	}
	// The burst has two days of five times the limit.
	const burstCount = 10
	for index := range burstCount {
		requireNoError(t, errors.Join(cancelDebt(index), cancelDebt(index)))
	}
	expectError(t, cancelDebt(burstCount), rateLimitedCode)
}

func TestRepeatedConfigurationSpendsNoQuota(t *testing.T) {
	_, alice := startWithQuota(t)
	request := &pb.ConfigureParticipantRequest{RequestId: "own", Ledgers: []uint32{1}}
	for range 3 {
		requireNoError(t, getError(alice.ConfigureParticipant(t.Context(), request)))
	}
}

func TestGatewayValidatesAttemptAndRequestID(t *testing.T) {
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	malformed := newPost(1, "alice", "2", "bob", 5)
	malformed.GetPost().Attempt = 1 << 31
	for _, err := range []error{
		getError(f.operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{malformed}})),
		getError(f.operator.ConfigureParticipant(ctx,
			&pb.ConfigureParticipantRequest{Participant: "bob", RequestId: "id "})),
		getError(f.operator.PauseLedger(ctx, &pb.PauseLedgerRequest{Ledger: 1, RequestId: "id "})),
	} {
		expectError(t, err, invalidCode)
	}
}

func TestQuotaSurvivesGatewayRestart(t *testing.T) {
	f, alice := startWithQuota(t)
	holdDebt := func(api *client.Client, requestID string) error {
		request := &pb.HoldObligationRequest{Ledger: 1, Id: "1", RequestId: requestID}
		return getError(api.HoldObligation(t.Context(), request))
	}
	requireNoError(t, holdDebt(alice, "first"))
	expectError(t, holdDebt(alice, "second"), rateLimitedCode)
	// A crash forgets the spending of the last second.
	dataDirectory := filepath.Dir(f.GetDataDirectory(config.NodeID{Role: config.RoleGateway, Member: 1}))
	for ctx := newTestContext(t); getError(os.Stat(filepath.Join(dataDirectory, "id-quotas.json"))) != nil; {
		if !wait.SleepUnlessDone(ctx, 10*time.Millisecond) {
			t.Fatal("the gateway has not saved its quotas")
		}
	}
	f.restartNodes(t, "gateway")
	restarted := f.newClientWithoutRetries(t).WithToken(f.IssueParticipantToken("alice"))
	expectError(t, holdDebt(restarted, "second"), rateLimitedCode)
}
