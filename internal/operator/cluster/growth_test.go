package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newAddition(role config.Role, ledgerValues ...string) cluster.Addition {
	return cluster.Addition{
		Role: role, LedgerValues: ledgerValues, StartTimeout: clustertest.WaitTimeout,
		NodeTimeout: clustertest.WaitTimeout,
		OnWritten:   func([]config.Node) {}, OnRestarted: func(config.NodeID) {},
	}
}

func addNodes(t *testing.T, access *cluster.Access, addition cluster.Addition) {
	t.Helper()
	_, err := access.AddNodes(t.Context(), addition)
	requireNoError(t, err)
}

// postMutualDebts posts a cycle of two debts of 5 with the given ID, on two ledgers.
func postMutualDebts(t *testing.T, api *client.Client, id string, ledgers [2]uint32) (legs []*pb.Leg) {
	t.Helper()
	_, err := api.AddMember(t.Context(), &pb.AddMemberRequest{Participant: "bob"})
	requireNoError(t, err)
	for index, names := range [][2]string{{"alice", "bob"}, {"bob", "alice"}} {
		ledger, payer, payee := ledgers[index], names[0], names[1]
		_, err := api.Deposit(t.Context(),
			&pb.FundsRequest{Ledger: ledger, Participant: payer, Amount: 5, RequestId: id})
		requireNoError(t, err)
		_, err = api.PostObligation(t.Context(),
			&pb.PostObligationRequest{Ledger: ledger, Debtor: payer, Creditor: payee, Id: id, Amount: 5})
		requireNoError(t, err)
		legs = append(legs, &pb.Leg{
			Ledger: ledger, Payer: payer, Payee: payee, Allocations: []*pb.Allocation{{ObligationId: id, Amount: 5}},
		})
	}
	return legs
}

func requireSettlement(t *testing.T, api *client.Client, id string, ledgers [2]uint32) {
	t.Helper()
	submission := &pb.CycleSubmission{SubmissionId: id, Amount: 5, Legs: postMutualDebts(t, api, id, ledgers)}
	cycle, err := api.SubmitCycle(t.Context(), submission)
	if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		t.Fatalf("SubmitCycle on ledgers %v = %v, %v; expected SETTLED", ledgers, cycle, err)
	}
}

// requireRepetitionsFindOutcomes looks up and repeats every cycle of the stopped load, which settles none again.
func (l *load) requireRepetitionsFindOutcomes(api *client.Client) {
	l.t.Helper()
	var submissions []*pb.CycleSubmission
	for worker, settledCount := range l.getSettledCounts() {
		for sequence := range settledCount {
			id := fmt.Sprintf("cycle-%d-%d", worker, sequence)
			submissions = append(submissions, &pb.CycleSubmission{SubmissionId: id, Amount: 1, Legs: buildRing(worker)})
		}
	}
	for chunk := range slices.Chunk(submissions, 500) {
		response, err := api.SubmitCycles(l.t.Context(), &pb.SubmitCyclesRequest{Submissions: chunk})
		requireNoError(l.t, err)
		for index, result := range response.Results {
			if result.GetCycle().GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
				l.t.Fatalf("the repetition of %s has result %v, expected SETTLED", chunk[index].SubmissionId, result)
			}
		}
		for _, submission := range chunk[:min(len(chunk), 20)] {
			cycle, err := api.GetCycle(l.t.Context(), &pb.GetCycleRequest{SubmissionId: submission.SubmissionId})
			if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
				l.t.Fatalf("GetCycle(%s) = %v, %v; expected SETTLED", submission.SubmissionId, cycle, err)
			}
		}
	}
	l.requireLedgersAgree(api)
}

func waitForCyclesOnEachShard(t *testing.T, api *client.Client, shardCount int) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		status, err := api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
		isIdle := func(shard *pb.ShardInfo) bool { return shard.GetStatus().GetSubmittedCount() == 0 }
		if err != nil || len(status.Shards) != shardCount || slices.ContainsFunc(status.Shards, isIdle) {
			return fmt.Errorf("shards = %v, %w; expected %d that have admitted a cycle",
				status.GetShards(), err, shardCount)
		}
		return nil
	})
}

func TestGrowthUnderLoadThenRestore(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0")
	api := started.NewOperatorClient()
	running := startLoad(t, api)
	ledgersBefore := started.Config.Settings.GetLedgers()
	for _, addition := range []cluster.Addition{
		newAddition(config.RoleCoordinator), newAddition(config.RoleLedger, "commit_delay=5ms"),
		newAddition(config.RoleGateway), newAddition(config.RoleCoordinator),
	} {
		addNodes(t, started.Access, addition)
		running.waitForProgress()
	}
	if actual := started.Config.Settings.GetLedgers(); !slices.Equal(actual[:3], ledgersBefore) ||
		actual[3].CommitDelay != 5*time.Millisecond {
		t.Errorf("ledgers = %v, expected %v and one with commit_delay=5ms", actual, ledgersBefore)
	}
	// A fault can name an added node.
	_, restart := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/4/follower"})
	restart()
	requireSettlement(t, api, "across", [2]uint32{1, 4})
	waitForCyclesOnEachShard(t, api, 3)
	running.requireNoFailure()

	// The added gateway is the only one left.
	release := started.StopProcess(config.NodeID{Role: config.RoleGateway, Member: 1}, true)
	running.requireRepetitionsFindOutcomes(started.NewOperatorClient())
	release()
	if crashes := started.GetCrashes(); len(crashes) > 0 {
		t.Errorf("crashes = %v, expected none", crashes)
	}

	backup, _ := createBackup(t, started)
	started.Kill()
	_, api = restoreBackup(t, backup, []string{"ledger_count=4", "finder_count=0"})
	running.requireRepetitionsFindOutcomes(api)
}

func TestAddedFinderNetsOnAnAddedLedger(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	api := started.NewOperatorClient()
	for _, role := range []config.Role{config.RoleFinder, config.RoleLedger, config.RoleCoordinator} {
		addNodes(t, started.Access, newAddition(role))
	}
	postMutualDebts(t, api, "found", [2]uint32{1, 2})
	clustertest.WaitUntil(t, func() error {
		obligation, err := api.GetObligation(t.Context(),
			&pb.GetObligationRequest{Ledger: 2, Debtor: "bob", Id: "found"})
		if obligation.GetSettled() != 5 {
			return fmt.Errorf("obligation = %v, %w; expected settled=5", obligation, err)
		}
		return nil
	})
}

func TestRestartCompletesAnInterruptedAddition(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	api := started.NewOperatorClient()
	_, err := started.AddNodes(t.Context(), newAddition(config.RoleLedger, "decimals=3"))
	requireErrorContaining(t, err, "currency USD has decimals=2 on ledger 1 but decimals=3 on ledger 2")

	ctx, cancel := context.WithCancel(t.Context())
	addition := newAddition(config.RoleLedger)
	addition.OnWritten = func([]config.Node) { cancel() }
	_, err = started.AddNodes(ctx, addition)
	requireErrorContaining(t, err, `complete the addition with "cervane cluster restart"`)
	_, err = started.AddNodes(t.Context(), newAddition(config.RoleLedger))
	requireErrorContaining(t, err, "the addition of ledger-2-1 is incomplete")

	// A gateway that starts meanwhile does not offer the ledger.
	started.StopProcess(config.NodeID{Role: config.RoleGateway, Member: 1}, false)()
	started.RequireReady()
	clientConfig, err := started.NewClientConfig()
	requireNoError(t, err)
	clientConfig.RetryTimeout = -1
	withoutRetries, err := client.New(clientConfig)
	requireNoError(t, err)
	defer withoutRetries.Close()
	early := &pb.FundsRequest{Ledger: 2, Participant: "alice", Amount: 1, RequestId: "early"}
	_, err = withoutRetries.Deposit(t.Context(), early)
	requireErrorContaining(t, err, "ledger=2 is being added")

	requireNoError(t, started.RestartNodes(t.Context(), clustertest.WaitTimeout, func(config.NodeID) {}))
	requireSettlement(t, api, "across", [2]uint32{1, 2})
}

func TestRestartCompletesAnAdditionThatOnlyAnotherGroupHasStored(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	ctx, cancel := context.WithCancel(t.Context())
	addition := newAddition(config.RoleFinder)
	addition.OnRestarted = func(config.NodeID) { cancel() }
	_, err := started.AddNodes(ctx, addition)
	requireErrorContaining(t, err, `complete the addition with "cervane cluster restart"`)
	request := &pb.ProposeSettingsRequest{Revision: 2, Values: started.Config.Settings.ListStoredValues()}
	for _, member := range started.Config.ListNodes(config.RoleCoordinator, 1) {
		// Only the leader accepts it.
		_, _ = pb.NewAdminServiceClient(started.GetConnection(member.ID)).ProposeSettings(t.Context(), request)
	}
	shard := started.NewGroupClient(config.RoleCoordinator, 1)
	defer shard.Close()
	clustertest.WaitUntil(t, func() error {
		if revision := shard.GetSettings(t.Context()).GetRevision(); revision != request.Revision {
			return fmt.Errorf("revision=%d, expected %d", revision, request.Revision)
		}
		return nil
	})
	requireNoError(t, started.RestartNodes(t.Context(), clustertest.WaitTimeout, func(config.NodeID) {}))
	_, err = started.GetStoredSettings(t.Context())
	requireNoError(t, err)
}

func TestGrowthOnSeparateHosts(t *testing.T) {
	t.Parallel()
	started, api := startDeployment(t, "1 2 3", "", "")
	running := startLoad(t, api)

	shard := newAddition(config.RoleCoordinator)
	shard.Hosts = started.ListHosts("1 4 4")
	_, err := started.AddNodes(t.Context(), shard)
	requireErrorContaining(t, err, "is listed twice")
	shard.Hosts = started.ListHosts("1 4 5")
	shard.OnWritten = func([]config.Node) {
		for _, host := range started.ListUnjoinedHosts() {
			requireNoError(t, started.JoinMachine(t.Context(), host))
		}
	}
	for _, addition := range []cluster.Addition{
		shard, newAddition(config.RoleLedger), newAddition(config.RoleGateway),
	} {
		addNodes(t, started.Access, addition)
	}
	requireSettlement(t, api, "across", [2]uint32{4, 2})
	waitForCyclesOnEachShard(t, api, 2)
	running.requireNoFailure()
	running.requireRepetitionsFindOutcomes(api)
}

func TestStreamFromTipReadsAnAddedLedgerFromItsBeginning(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	api := started.NewOperatorClient()
	depositFunds(t, api, "alice", "before")
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	request := &pb.StreamParticipantEventsRequest{Participant: "alice", FromTip: true}
	err := api.FollowParticipant(ctx, request, func(batch *pb.LedgerEventBatch) error {
		if started.Config.Settings.LedgerCount == 1 {
			// The stream cannot reopen before the deposit.
			addNodes(t, started.Access, newAddition(config.RoleLedger))
			_, err := api.Deposit(ctx, &pb.FundsRequest{Ledger: 2, Participant: "alice", Amount: 1, RequestId: "after"})
			return err
		}
		if batch.Ledger == 2 && len(batch.Events) > 0 {
			return errEndOfRead
		}
		return nil
	})
	if !errors.Is(err, errEndOfRead) {
		t.Errorf("FollowParticipant = %v, expected the deposit on ledger 2", err)
	}
}

func formatControls(account *pb.Account) string {
	return fmt.Sprintf("suspended=%t self_locking=%t escrow_cap=%d",
		account.GetSuspended(), account.GetSelfLocking(), account.GetEscrowCap())
}

func expectControls(t *testing.T, api *client.Client, ledger uint32, expectedAccounts map[string]*pb.Account) {
	t.Helper()
	for participant, expected := range expectedAccounts {
		actual, err := api.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: ledger, Participant: participant})
		if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
			requireNoError(t, err)
		}
		if formatControls(actual) != formatControls(expected) {
			t.Errorf("%s has %s on ledger=%d, expected %s",
				participant, formatControls(actual), ledger, formatControls(expected))
		}
	}
}

func TestAddedLedgersInheritControls(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "replica_count=1", "finder_count=0", "gateway_count=2")
	api := started.NewOperatorClient()
	requestCount := 0
	configure := func(requests ...*pb.ConfigureParticipantRequest) {
		for _, request := range requests {
			requestCount++
			request.RequestId = fmt.Sprint("control-", requestCount)
			_, err := api.ConfigureParticipant(t.Context(), request)
			requireNoError(t, err)
		}
	}
	configure([]*pb.ConfigureParticipantRequest{
		{Participant: "suspended", Suspended: new(true)},
		{Participant: "capped", EscrowCap: new(int64(1000))},
		{Participant: "capped", EscrowCap: new(int64(5)), Ledgers: []uint32{2}},
		{Participant: "self-locking", SelfLocking: new(true)},
		{Participant: "resumed-on-1", Suspended: new(true)},
		{Participant: "resumed-on-1", Suspended: new(false), Ledgers: []uint32{1}},
		{Participant: "resumed", Suspended: new(true)},
		{Participant: "resumed", Suspended: new(false)},
		{Participant: "only-on-1", Suspended: new(true), EscrowCap: new(int64(7)), Ledgers: []uint32{1}},
		{Participant: "on-each", Suspended: new(true), Ledgers: []uint32{1, 2}},
	}...)
	expected := map[string]*pb.Account{
		"suspended": {Suspended: true}, "capped": {EscrowCap: 1000}, "self-locking": {SelfLocking: true},
		"resumed-on-1": {Suspended: true}, "resumed": {}, "only-on-1": {}, "on-each": {Suspended: true},
	}

	// A control that is set while the addition runs holds too, whichever gateway takes it.
	addition := newAddition(config.RoleLedger)
	addition.OnRestarted = func(id config.NodeID) {
		participant := fmt.Sprint("after-", id)
		configure(&pb.ConfigureParticipantRequest{Participant: participant, Suspended: new(true)})
		expected[participant] = &pb.Account{Suspended: true}
	}
	addNodes(t, started.Access, addition)
	expectControls(t, api, 3, expected)
	post := &pb.PostObligationRequest{Ledger: 3, Debtor: "suspended", Creditor: "resumed", Id: "1", Amount: 5}
	_, err := api.PostObligation(t.Context(), post)
	if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_SUSPENDED {
		t.Errorf("the post of a suspended member returned %v, expected SUSPENDED", err)
	}

	// The gateways restart for the next ledger, and do not copy the controls to ledger 3 again.
	configure(&pb.ConfigureParticipantRequest{Participant: "suspended", Suspended: new(false), Ledgers: []uint32{3}})
	addNodes(t, started.Access, newAddition(config.RoleLedger, "currency=JPY", "decimals=0"))
	expectControls(t, api, 3, map[string]*pb.Account{"suspended": {}})
	expected["capped"].EscrowCap = 1
	expectControls(t, api, 4, expected)
}
