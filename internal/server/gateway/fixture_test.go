package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// singleProcessGroups suits tests without faults. With no finder, only submitted cycles settle.
var singleProcessGroups = []string{"replica_count=1", "finder_count=0"}

type fixture struct {
	*clustertest.Cluster
	operator *client.Client
}

func startFixture(t *testing.T, overrides ...string) *fixture {
	t.Helper()
	cluster := clustertest.Start(t, overrides...)
	return &fixture{Cluster: cluster, operator: cluster.NewOperatorClient()}
}

func (f *fixture) newParticipantClient(participant string) *client.Client {
	return f.operator.WithToken(f.IssueParticipantToken(participant))
}

func (f *fixture) newClient(t *testing.T, configure func(*client.Config)) *client.Client {
	t.Helper()
	config, err := f.NewClientConfig()
	requireNoError(t, err)
	config.RetryTimeout = clustertest.WaitTimeout
	configure(&config)
	created, err := client.New(config)
	requireNoError(t, err)
	t.Cleanup(created.Close)
	return created
}

// newGatewayClient returns an operator's client that uses only the gateway with index.
func (f *fixture) newGatewayClient(t *testing.T, index int) *client.Client {
	return f.newClient(t, func(config *client.Config) { config.Addresses = config.Addresses[index : index+1] })
}

func (f *fixture) newClientWithoutRetries(t *testing.T) *client.Client {
	return f.newClient(t, func(config *client.Config) { config.RetryTimeout = -1 })
}

// killNodes kills the nodes of a fault target, and returns the function that restarts them.
func (f *fixture) killNodes(target string) (restart func()) {
	_, restart = f.InjectFault(fault.Fault{Action: fault.ActionKill, Target: target})
	return restart
}

func (f *fixture) restartNodes(t *testing.T, target string) {
	t.Helper()
	f.killNodes(target)()
	f.RequireReady()
}

// collectEvents returns a participant's events on the 3 ledgers up to the present.
func collectEvents(
	t *testing.T, c *client.Client, request *pb.StreamParticipantEventsRequest,
) (events []*pb.LedgerEvent) {
	t.Helper()
	ctx, cancel := context.WithCancel(newTestContext(t))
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

// newTestContext ends with the test, or after a timeout that only a hang reaches.
func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func newPost(ledger uint32, debtor, id, creditor string, amount int64) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Post{
		Post: &pb.PostObligationRequest{Ledger: ledger, Debtor: debtor, Id: id, Creditor: creditor, Amount: amount},
	}}
}

func newDeposit(ledger uint32, participant, requestID string, amount int64) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Deposit{
		Deposit: &pb.FundsRequest{Ledger: ledger, Participant: participant, Amount: amount, RequestId: requestID},
	}}
}

// newSubmission returns a cycle in which participant "ID-i" pays the obligation ID on ledgers[i].
func newSubmission(id string, amount int64, ledgers ...uint32) *pb.CycleSubmission {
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

// prepareCycle posts and funds the debts of newSubmission.
func (f *fixture) prepareCycle(t *testing.T, id string, amount int64, ledgers ...uint32) *pb.CycleSubmission {
	t.Helper()
	submission := newSubmission(id, amount, ledgers...)
	var writes []*pb.Write
	for _, leg := range submission.Legs {
		writes = append(writes, newDeposit(leg.Ledger, leg.Payer, leg.Payer, amount),
			newPost(leg.Ledger, leg.Payer, id, leg.Payee, amount))
	}
	f.applyWrites(t, writes...)
	return submission
}

func (f *fixture) applyWrites(t *testing.T, writes ...*pb.Write) {
	t.Helper()
	response, err := f.operator.WriteBatch(newTestContext(t), &pb.WriteBatchRequest{Writes: writes})
	requireNoError(t, err)
	for index, result := range response.Results {
		if result.Error != nil {
			t.Fatalf("write {%v} failed: %v", writes[index], result.Error)
		}
	}
}

func (f *fixture) submitAndExpect(
	t *testing.T, submission *pb.CycleSubmission, expectedStatus pb.CycleStatus,
) *pb.Cycle {
	t.Helper()
	cycle, err := f.operator.SubmitCycle(newTestContext(t), submission)
	requireNoError(t, err)
	if cycle.Status != expectedStatus {
		t.Fatalf("SubmitCycle returned {%v}, expected status=%s", cycle, expectedStatus)
	}
	return cycle
}

func (f *fixture) withdrawMandate(t *testing.T, participant string) {
	t.Helper()
	request := &pb.ConfigureParticipantRequest{RequestId: "no-mandate", SelfLocking: new(true)}
	_, err := f.newParticipantClient(participant).ConfigureParticipant(newTestContext(t), request)
	requireNoError(t, err)
}

// waitForLeg returns participant's outgoing leg once it has state.
func (f *fixture) waitForLeg(t *testing.T, participant string, state pb.LegState) (found *pb.OpenLeg) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		response, err := f.operator.ListOpenLegs(t.Context(),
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

var requireNoError = require.NoError

// expectError checks err's code, and that its message contains each of expectedTexts.
func expectError(t *testing.T, err error, expectedCode pb.ErrorCode, expectedTexts ...string) {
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

// getError discards the response of a call.
func getError[Response any](_ Response, err error) error { return err }
