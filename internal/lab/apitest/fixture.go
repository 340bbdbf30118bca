// Package apitest starts small clusters for the tests of the public API, and has the requests and checks that they share.
package apitest

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// SingleProcessGroups suits tests without faults. With no finder, only submitted cycles settle.
var SingleProcessGroups = []string{"replica_count=1", "finder_count=0"}

// Fixture is a running cluster with an operator's client.
type Fixture struct {
	*clustertest.Cluster
	Operator *client.Client
}

// StartFixture is clustertest.Start.
func StartFixture(t *testing.T, overrides ...string) *Fixture {
	t.Helper()
	cluster := clustertest.Start(t, overrides...)
	return &Fixture{Cluster: cluster, Operator: cluster.NewOperatorClient()}
}

// NewParticipantClient returns a client with a new token of participant, in epoch 0.
func (f *Fixture) NewParticipantClient(participant string) *client.Client {
	return f.Operator.WithToken(f.IssueParticipantToken(participant))
}

// NewClient returns an operator's client whose settings configure has changed.
func (f *Fixture) NewClient(t *testing.T, configure func(*client.Config)) *client.Client {
	t.Helper()
	config, err := f.NewClientConfig()
	require.NoError(t, err)
	config.RetryTimeout = clustertest.WaitTimeout
	configure(&config)
	created, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(created.Close)
	return created
}

// NewGatewayClient returns an operator's client that uses only the gateway with index.
func (f *Fixture) NewGatewayClient(t *testing.T, index int) *client.Client {
	return f.NewClient(t, func(config *client.Config) { config.Addresses = config.Addresses[index : index+1] })
}

// NewClientWithoutRetries returns an operator's client that makes one attempt of each call.
func (f *Fixture) NewClientWithoutRetries(t *testing.T) *client.Client {
	return f.NewClient(t, func(config *client.Config) { config.RetryTimeout = -1 })
}

// KillNodes kills the nodes of a fault target, and returns the function that restarts them.
func (f *Fixture) KillNodes(target string) (restart func()) {
	_, restart = f.InjectFault(fault.Fault{Action: fault.ActionKill, Target: target})
	return restart
}

// RestartNodes kills and restarts the nodes of a fault target, and waits until the cluster is ready.
func (f *Fixture) RestartNodes(t *testing.T, target string) {
	t.Helper()
	f.KillNodes(target)()
	f.RequireReady()
}

// CollectEvents returns a participant's events on the 3 ledgers up to the present.
func CollectEvents(
	t *testing.T, c *client.Client, request *pb.StreamParticipantEventsRequest,
) (events []*pb.LedgerEvent) {
	t.Helper()
	ctx, cancel := context.WithCancel(NewTestContext(t))
	defer cancel()
	caughtUpLedgers := map[uint32]bool{}
	err := c.FollowParticipant(ctx, request, func(batch *pb.LedgerEventBatch) error {
		events = append(events, batch.Events...)
		if len(batch.Events) == 0 {
			caughtUpLedgers[batch.Ledger] = true
		}
		if len(caughtUpLedgers) == 3 {
			cancel()
		}
		return nil
	})
	if !errors.Is(err, context.Canceled) || len(events) == 0 {
		t.Fatalf("FollowParticipant returned %d events and %v, expected some events", len(events), err)
	}
	return events
}

// NewTestContext ends with the test, or after a timeout that only a hang reaches.
func NewTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func NewPost(ledger uint32, debtor, id, creditor string, amount int64) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Post{
		Post: &pb.PostObligationRequest{Ledger: ledger, Debtor: debtor, Id: id, Creditor: creditor, Amount: amount},
	}}
}

func NewDeposit(ledger uint32, participant, requestID string, amount int64) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Deposit{
		Deposit: &pb.FundsRequest{Ledger: ledger, Participant: participant, Amount: amount, RequestId: requestID},
	}}
}

// NewSubmission returns a cycle in which participant "ID-i" pays the obligation ID on ledgers[i].
func NewSubmission(id string, amount int64, ledgers ...uint32) *pb.CycleSubmission {
	submission := &pb.CycleSubmission{SubmissionId: id, Amount: amount}
	for index, ledger := range ledgers {
		submission.Legs = append(submission.Legs, &pb.Leg{
			Ledger:      ledger,
			Payer:       fmt.Sprintf("%s-%d", id, index),
			Payee:       fmt.Sprintf("%s-%d", id, (index+1)%len(ledgers)),
			Allocations: []*pb.Allocation{{ObligationId: id, Amount: amount}},
		})
	}
	return submission
}

// PrepareCycle posts and funds the debts of NewSubmission.
func (f *Fixture) PrepareCycle(t *testing.T, id string, amount int64, ledgers ...uint32) *pb.CycleSubmission {
	t.Helper()
	submission := NewSubmission(id, amount, ledgers...)
	var writes []*pb.Write
	for _, leg := range submission.Legs {
		writes = append(writes, NewDeposit(leg.Ledger, leg.Payer, leg.Payer, amount),
			NewPost(leg.Ledger, leg.Payer, id, leg.Payee, amount))
	}
	f.ApplyWrites(t, writes...)
	return submission
}

// ApplyWrites sends writes in one batch, and fails the test unless each is accepted.
func (f *Fixture) ApplyWrites(t *testing.T, writes ...*pb.Write) {
	t.Helper()
	response, err := f.Operator.WriteBatch(NewTestContext(t), &pb.WriteBatchRequest{Writes: writes})
	require.NoError(t, err)
	for index, result := range response.Results {
		if result.Error != nil {
			t.Fatalf("write {%v} failed: %v", writes[index], result.Error)
		}
	}
}

// LoadWrites is ApplyWrites for a large batch, which a busy machine may not commit within the gateway's timeout. It repeats
// the batch while a result is retryable.
func (f *Fixture) LoadWrites(t *testing.T, writes ...*pb.Write) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		response, err := f.Operator.WriteBatch(NewTestContext(t), &pb.WriteBatchRequest{Writes: writes})
		for index, result := range response.GetResults() {
			if result.Error.GetRetryable() {
				return result.Error
			} else if result.Error != nil {
				t.Fatalf("write {%v} failed: %v", writes[index], result.Error)
			}
		}
		return err
	})
}

// SubmitAndExpect returns the outcome of submission, and fails the test unless it has expectedStatus.
func (f *Fixture) SubmitAndExpect(
	t *testing.T, submission *pb.CycleSubmission, expectedStatus pb.CycleStatus,
) *pb.Cycle {
	t.Helper()
	cycle, err := f.Operator.SubmitCycle(NewTestContext(t), submission)
	require.NoError(t, err)
	if cycle.Status != expectedStatus {
		t.Fatalf("SubmitCycle returned {%v}, expected status=%s", cycle, expectedStatus)
	}
	return cycle
}

// WithdrawMandate makes participant lock its own legs.
func (f *Fixture) WithdrawMandate(t *testing.T, participant string) {
	t.Helper()
	request := &pb.ConfigureParticipantRequest{RequestId: "no-mandate", SelfLocking: new(true)}
	_, err := f.NewParticipantClient(participant).ConfigureParticipant(NewTestContext(t), request)
	require.NoError(t, err)
}

// WaitForLeg returns participant's outgoing leg once it has state.
func (f *Fixture) WaitForLeg(t *testing.T, participant string, state pb.LegState) (found *pb.OpenLeg) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		response, err := f.Operator.ListOpenLegs(t.Context(),
			&pb.ListOpenLegsRequest{Participant: participant, AllowPartial: true})
		for _, leg := range response.GetLegs() {
			if leg.Leg.Payer == participant && leg.Status.State == state {
				found = leg
				return nil
			}
		}
		return fmt.Errorf("payer=%q has no leg with state=%s: response={%v} error=%w",
			participant, state, response, err)
	})
	return found
}

// ExpectError checks err's code, and that its message contains each of expectedTexts.
func ExpectError(t *testing.T, err error, expectedCode pb.ErrorCode, expectedTexts ...string) {
	t.Helper()
	actual := client.GetError(err)
	if actual.GetCode() != expectedCode {
		t.Fatalf("error is %v, expected code=%s", err, expectedCode)
	}
	for _, text := range expectedTexts {
		if !strings.Contains(actual.Message, text) {
			t.Errorf("message is %q, expected it to contain %q", actual.Message, text)
		}
	}
}

// GetError discards the response of a call.
func GetError[Response any](_ Response, err error) error { return err }

func GetActor(t *testing.T, c *client.Client, role pb.ActorRole) *pb.Actor {
	t.Helper()
	identity, err := c.GetIdentity(NewTestContext(t), &pb.GetIdentityRequest{})
	require.NoError(t, err)
	return &pb.Actor{Subject: identity.Subject, TokenId: identity.TokenId, Role: role}
}

func (f *Fixture) CloseDay(t *testing.T, date string, payDue bool) *pb.BusinessDay {
	t.Helper()
	day, err := f.Operator.CloseDayAndWait(NewTestContext(t), &pb.CloseDayRequest{Date: date, PayDue: payDue})
	require.NoError(t, err)
	return day
}

// PauseFirstGateway returns once a call of api, which must be a client of gateway-1 alone, has timed out.
// SIGSTOP is asynchronous, so the gateway may answer further calls before it stops.
func (f *Fixture) PauseFirstGateway(t *testing.T, api *client.Client) (resume func()) {
	_, resume = f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-1"})
	for isPaused := false; !isPaused; {
		probeContext, cancel := context.WithTimeout(t.Context(), time.Second)
		isPaused = GetError(api.GetIdentity(probeContext, &pb.GetIdentityRequest{})) != nil
		cancel()
	}
	return resume
}

var (
	TwoGateways    = []string{"ledger_count=1", "replica_count=1", "finder_count=0", "gateway_count=2"}
	ErrEndOfStream = errors.New("the test has read what it expects")
)

// AddGroup adds a ledger or a shard. betweenRestarts runs when one of two gateways has restarted. It gets a client
// of the other gateway, without retries, and f.operator uses the restarted one.
func (f *Fixture) AddGroup(t *testing.T, role config.Role, betweenRestarts func(unrestarted *client.Client)) {
	t.Helper()
	addresses, restartCount := f.GetGatewayAddresses(), 0
	_, err := f.AddNodes(t.Context(), cluster.Addition{
		Role: role, StartTimeout: clustertest.WaitTimeout, NodeTimeout: clustertest.WaitTimeout,
		OnWritten: func([]config.Node) {},
		OnRestarted: func(id config.NodeID) {
			if id.Role != config.RoleGateway {
				return
			}
			restartCount++
			if restartCount == 1 && betweenRestarts != nil {
				f.Operator = f.NewGatewayClient(t, int(id.Member)-1)
				betweenRestarts(f.NewClient(t, func(config *client.Config) {
					config.Addresses, config.RetryTimeout = []string{addresses[2-id.Member]}, -1
				}))
			}
		},
	})
	require.NoError(t, err)
}

// GetEventCursors returns a value that changes with any change to a ledger or any accepted submission.
func (f *Fixture) GetEventCursors(t *testing.T) (cursors []uint64) {
	t.Helper()
	status, err := f.Operator.GetClusterStatus(NewTestContext(t), &pb.GetClusterStatusRequest{})
	require.NoError(t, err)
	for _, ledger := range status.Ledgers {
		cursors = append(cursors, ledger.Status.GetEventCursor())
	}
	return append(cursors, status.Shards[0].Status.GetSubmittedCount())
}

// IssueTokenOfFastClock returns a token of participant from a clock that is an hour ahead.
func (f *Fixture) IssueTokenOfFastClock(t *testing.T, participant string) (token string) {
	issueTime := time.Now().Add(time.Hour)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(issueTime))
		token = f.IssueParticipantToken(participant)
	})
	return token
}

func (f *Fixture) AddMembers(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		require.NoError(t, GetError(f.Operator.AddMember(NewTestContext(t), &pb.AddMemberRequest{Participant: name})))
	}
}

// ExpectRevoked fails the test unless the gateway of api refuses token as revoked.
func ExpectRevoked(t *testing.T, api *client.Client, token string) {
	t.Helper()
	ExpectError(t, GetError(api.WithToken(token).GetIdentity(t.Context(), &pb.GetIdentityRequest{})),
		apierror.Unauthenticated, "revoked")
}

func (f *Fixture) IssueThroughGateway(t *testing.T, request *pb.IssueTokenRequest) *pb.IssueTokenResponse {
	t.Helper()
	issued, err := f.Operator.IssueToken(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	return issued
}

// ShortHistory has three replicas with frequent snapshots, and history that expires in seconds.
var ShortHistory = []string{
	"ledger_count=2", "finder_count=0", "snapshot_bytes=4096",
	"first_timeout=2s", "stagger=100ms", "max_stagger=100ms", "max_clock_skew=0s", "history_retention=5s",
}

func (f *Fixture) IsMember(t *testing.T, name string) bool {
	t.Helper()
	response, err := f.Operator.ListMembers(NewTestContext(t), &pb.ListMembersRequest{Participant: name})
	require.NoError(t, err)
	return response.MemberCount == 1
}

func NewCancellation(ledger uint32, debtor, id, requestID string) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Cancel{
		Cancel: &pb.CancelObligationRequest{Ledger: ledger, Debtor: debtor, Id: id, RequestId: requestID},
	}}
}

func (f *Fixture) ListSuspensions(t *testing.T, participant string) (suspensions []bool) {
	t.Helper()
	request := &pb.ListAccountsRequest{Participant: participant}
	for account, err := range f.Operator.IterateAccounts(t.Context(), request) {
		require.NoError(t, err)
		suspensions = append(suspensions, account.Suspended)
	}
	return suspensions
}
