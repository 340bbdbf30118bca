package driver_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/settlement/outcome"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/driver"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/watcher"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// lossGroup is a state machine without replicas. The simulation's rules permit no ledger to lose a commit.
type lossGroup struct {
	state   machine.StateMachine
	history *memory.History
	index   uint64
	lossMS  int64
	// followsLoss is that of the next entry.
	followsLoss bool
}

// lossCluster has the shard in groups[0], and a cycle with a leg on each of ledgers 1 and 2.
type lossCluster struct {
	t      *testing.T
	nowMS  int64
	groups []*lossGroup
	shard  *coordinator.Machine
	driver *driver.Driver
	config driver.Config
	// isCallLost selects the shard's calls that fail.
	isCallLost func(call *driver.Call) bool
}

var lossSubmission = &pb.CycleSubmission{SubmissionId: "cycle", Amount: 10, Legs: []*pb.Leg{
	{Ledger: 2, Payer: "alice", Payee: "bob", Allocations: []*pb.Allocation{{ObligationId: "debt", Amount: 10}}},
	{Ledger: 1, Payer: "bob", Payee: "alice", Allocations: []*pb.Allocation{{ObligationId: "debt", Amount: 10}}},
}}

func newLossCluster(t *testing.T) *lossCluster { return newLossClusterWithLedgers(t, 2) }

func newLossClusterWithLedgers(t *testing.T, ledgerCount uint32) *lossCluster {
	c := &lossCluster{t: t, nowMS: 1_800_000_000_000, isCallLost: func(*driver.Call) bool { return false }}
	c.groups = make([]*lossGroup, 1+ledgerCount)
	for index := range ledgerCount {
		c.resetLedger(index+1, 0)
	}
	for _, leg := range lossSubmission.Legs {
		c.fundLeg(leg)
	}
	c.resetShard(0)
	return c
}

func (c *lossCluster) fundLeg(leg *pb.Leg) {
	deposit := &pb.TransferCommand{RequestId: "deposit-" + leg.Payer, Payer: swap.Issuer, Payee: leg.Payer, Amount: 10}
	c.executeCommand(leg.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{Transfer: deposit}})
	post := &pb.PostCommand{Debtor: leg.Payer, Id: "debt", Creditor: leg.Payee, Amount: 10}
	c.executeCommand(leg.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}})
}

func (c *lossCluster) resetLedger(id uint32, lossMS int64) {
	state := ledger.New(ledger.Config{ID: id, LedgerCount: len(c.groups) - 1})
	c.groups[id] = &lossGroup{state: state, history: memory.NewHistory(), lossMS: lossMS}
}

func (c *lossCluster) resetShard(lossMS int64) {
	c.shard = coordinator.NewMachine(1)
	c.groups[0] = &lossGroup{state: c.shard, history: memory.NewHistory(), lossMS: lossMS}
	c.applyRequest(0, machine.RoleSelf, nil)
	ledgers := make([]driver.LedgerConfig, len(c.groups)-1)
	ledgers[1].CommitDelay = time.Millisecond
	c.config = driver.Config{
		Ledgers:    ledgers,
		ShardCount: 1, FirstTimeout: 30 * time.Second, MinStagger: 30 * time.Second, MaxStagger: 30 * time.Second,
		ClockSkewMargin: time.Second, RefundGuard: true, MaxInFlight: 10, IDRetention: time.Hour,
		Reservation: pb.ReservationStrategy_RESERVATION_STRATEGY_OPTIMISTIC,
	}
	c.driver = driver.New(c.config, c.shard.BeginChanges(nil), driver.Standby{}, c.nowMS)
	c.runFor(5 * time.Second)
}

// applyRequest commits an entry, which has no request if payload is nil.
func (c *lossCluster) applyRequest(id uint32, caller machine.Role, payload []byte) []byte {
	group := c.groups[id]
	group.index++
	entry := &machine.Entry{
		Version: machine.NewestVersion, Index: group.index, TimeMS: c.nowMS, LossAcceptedBeforeMS: group.lossMS,
		NeedsResponses: true, Entropy: [32]byte{byte(c.nowMS), byte(c.nowMS >> 8)}, FollowsLoss: group.followsLoss,
	}
	group.followsLoss = false
	if payload != nil {
		entry.Requests = []machine.Request{{Caller: caller, Payload: payload}}
	}
	return bytes.Join(group.history.Apply(group.state, entry), nil)
}

func (c *lossCluster) executeCommand(id uint32, command *pb.LedgerCommand) *pb.LedgerResult {
	var response pb.LedgerResponse
	request := pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{command}})
	require.NoError(c.t, response.UnmarshalVT(c.applyRequest(id, machine.RoleGateway, request)))
	return response.Results[0]
}

func (c *lossCluster) runQuery(id uint32, caller machine.Role, query []byte) []byte {
	group := c.groups[id]
	answer, err := group.state.Query(machine.Request{Caller: caller, Payload: query})(group.history.GetReader())
	require.NoError(c.t, err)
	return answer
}

func (c *lossCluster) runFor(duration time.Duration) {
	for endMS := c.nowMS + duration.Milliseconds(); c.nowMS < endMS; c.nowMS += driver.TickIntervalMS {
		for id := range uint32(len(c.groups)) {
			c.applyRequest(id, machine.RoleSelf, nil)
		}
		c.driver.HandleChanges(c.shard.TakeChanges(), c.nowMS)
		output := c.driver.Advance(c.nowMS)
		for _, proposal := range output.Proposals {
			c.applyRequest(0, machine.RoleSelf, proposal)
		}
		for _, call := range output.Calls {
			var response []byte
			switch {
			case c.isCallLost(call):
			case call.Kind == driver.CallQuery:
				response = c.runQuery(call.Ledger, machine.RoleCoordinator, call.Payload)
			default:
				response = c.applyRequest(call.Ledger, machine.RoleCoordinator, call.Payload)
			}
			require.NoError(c.t, c.driver.HandleResponse(call, response, c.nowMS))
		}
	}
}

// runWatcher applies one relay and one inquiry of a ledger.
func (c *lossCluster) runWatcher(id uint32) {
	state, source, relayer := c.groups[id].state.(*ledger.Ledger), 3-id, watcher.New(id, 2)
	answer := c.runQuery(source, machine.RoleLedger, relayer.BuildQuery(source, state.GetWatermarkMS(source), 0))
	relay, err := relayer.BuildRelay(source, answer, state.GetLossTimeMS())
	require.NoError(c.t, err)
	c.applyRequest(id, machine.RoleSelf, relay)
	inquiry := watcher.NewInquiry(state.ListHeldSwaps(0))
	for _, asked := range []uint32{id, source} {
		if query := inquiry.BuildQuery(asked); query != nil {
			release, err := inquiry.BuildRelease(asked, c.runQuery(asked, machine.RoleLedger, query))
			require.NoError(c.t, err)
			c.applyRequest(id, machine.RoleSelf, release)
		}
	}
}

func (c *lossCluster) submitCycle(submission *pb.CycleSubmission) {
	request := &pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(submission)}
	c.applyRequest(0, machine.RoleGateway, pb.Encode(request))
	c.runFor(time.Second)
}

// revealCycle runs the cycle, whose claims are lost on the ledgers of unclaimed, and returns its secret.
func (c *lossCluster) revealCycle(unclaimed ...uint32) (secret wire.Hash) {
	c.isCallLost = func(call *driver.Call) bool {
		var command wire.Command
		reader := wire.NewCommandReader(call.Payload)
		if call.Kind == driver.CallQuery || !reader.ReadCommand(&command) || command.Kind != wire.CommandClaim {
			return false
		}
		secret = command.Secret
		return slices.Contains(unclaimed, call.Ledger)
	}
	c.submitCycle(lossSubmission)
	return secret
}

func (c *lossCluster) restoreCalls() { c.isCallLost = func(*driver.Call) bool { return false } }

func (c *lossCluster) claimLeg(id uint32, secret wire.Hash) *pb.Error {
	claim := &pb.LedgerCommand_Claim{Claim: &pb.ClaimCommand{Secret: secret[:], SubmissionId: "cycle"}}
	return c.executeCommand(id, &pb.LedgerCommand{Kind: claim}).Error
}

func (c *lossCluster) getLoggedCycle() *pb.Cycle {
	var result pb.CoordinatorQueryResult
	query := &pb.CoordinatorQuery_Cycles{Cycles: &pb.CyclesQuery{SubmissionIds: []string{"cycle"}}}
	require.NoError(c.t, result.UnmarshalVT(c.runQuery(0, machine.RoleGateway, pb.Encode(&pb.CoordinatorQuery{Kind: query}))))
	return result.Cycles[0]
}

func (c *lossCluster) deriveCycle() *pb.Cycle {
	views := map[uint32]swap.LedgerView{}
	query := &pb.LedgerQuery_Submissions{Submissions: &pb.SubmissionsQuery{SubmissionIds: []string{"cycle"}}}
	for id := uint32(1); id <= 2; id++ {
		var result pb.LedgerQueryResult
		require.NoError(c.t, result.UnmarshalVT(c.runQuery(id, machine.RoleGateway, pb.Encode(&pb.LedgerQuery{Kind: query}))))
		views[id] = swap.LedgerView{
			TimeMS: result.TimeMs, Record: result.Submissions[0], LossAcceptedBeforeMS: result.LossAcceptedBeforeMs,
		}
	}
	return swap.DeriveCycle("cycle", views)
}

func (c *lossCluster) requireOutcome(expected pb.CycleStatus) {
	c.t.Helper()
	if status, count := c.getLoggedCycle().Status, c.driver.GetCycleCount(); status != expected || count != 0 {
		c.t.Fatalf("status=%s and cycle_count=%d, expected %s and 0", status, count, expected)
	}
}

func TestClaimedCycleEndsAfterALedgerLostItsEscrow(t *testing.T) {
	c := newLossCluster(t)
	c.revealCycle(2)
	c.resetLedger(2, c.nowMS)
	c.restoreCalls()
	c.runFor(35 * time.Second)
	c.requireOutcome(pb.CycleStatus_CYCLE_STATUS_PARTIAL)
}

func TestClaimedCycleAwaitsTheCompletionOfItsLostLeg(t *testing.T) {
	t.Parallel()
	testCompletion(t, func(*lossCluster, *pb.SwapTerms) {})
}

// The copy of ledger 2 has the leg without its lock, so the leg ends with its lease.
func TestClaimedCycleAwaitsTheCompletionOfItsReleasedLeg(t *testing.T) {
	t.Parallel()
	testCompletion(t, func(c *lossCluster, terms *pb.SwapTerms) {
		leg := lossSubmission.Legs[0]
		c.applyRequest(2, machine.RoleCoordinator, wire.AppendCommand(nil, &wire.Command{
			Kind: wire.CommandReserve, Terms: wire.ConvertTerms(terms), Payer: leg.Payer, Payee: leg.Payee,
			Allocations: wire.AppendAllocationMessages(nil, leg.Allocations),
		}))
	})
}

// testCompletion lets ledger 2 lose its leg of a claimed cycle. fillCopy applies what its copy has of that leg.
func testCompletion(t *testing.T, fillCopy func(*lossCluster, *pb.SwapTerms)) {
	for expected, isCompleted := range map[pb.CycleStatus]bool{pb.CycleStatus_CYCLE_STATUS_SETTLED: true, pb.CycleStatus_CYCLE_STATUS_PARTIAL: false} {
		c := newLossCluster(t)
		secret := c.revealCycle(2)
		var result pb.LedgerQueryResult
		query := &pb.LedgerQuery_Submissions{Submissions: &pb.SubmissionsQuery{SubmissionIds: []string{"cycle"}}}
		require.NoError(t, result.UnmarshalVT(c.runQuery(1, machine.RoleGateway, pb.Encode(&pb.LedgerQuery{Kind: query}))))
		record := result.Submissions[0]
		c.resetLedger(2, c.nowMS)
		c.fundLeg(lossSubmission.Legs[0])
		fillCopy(c, record.Swaps[0].Terms)
		c.groups[2].followsLoss = true
		c.restoreCalls()
		c.runFor(2 * time.Minute)
		if logged, derived := c.getLoggedCycle().Status, c.deriveCycle().GetStatus(); logged.IsFinal() || derived.IsFinal() {
			t.Fatalf("logged_status=%s and derived_status=%s before the completion, expected no outcome", logged, derived)
		}
		commands := []*pb.CompletionCommand{{Kind: &pb.CompletionCommand_Finish{Finish: true}}}
		if isCompleted {
			lost := &pb.LostLegs{Terms: record.Swaps[0].Terms, Digest: record.SubmissionDigest, Secret: secret[:], Legs: lossSubmission.Legs}
			commands = slices.Insert(commands, 0, &pb.CompletionCommand{Kind: &pb.CompletionCommand_CompleteLegs{CompleteLegs: lost}})
		}
		for _, command := range commands {
			c.executeCommand(2, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Completion{Completion: command}})
		}
		c.runFor(5 * time.Second)
		c.requireOutcome(expected)
	}
}

func TestReportedSettlementSurvivesALostClaim(t *testing.T) {
	c := newLossCluster(t)
	c.revealCycle(2)
	record := &pb.RecordAnswersCommand{Settlements: []*pb.SettlementRecord{{SubmissionId: "cycle"}}}
	c.executeCommand(1, &pb.LedgerCommand{Kind: &pb.LedgerCommand_RecordAnswers{RecordAnswers: record}})
	c.resetLedger(2, c.nowMS)
	c.restoreCalls()
	c.runFor(35 * time.Second)
	c.requireOutcome(pb.CycleStatus_CYCLE_STATUS_SETTLED)
}

// A parallel reveal would claim the leg on ledger 2, as in TestClaimedCycleAwaitsTheCompletionOfItsLostLeg.
func TestUnclaimedCycleIsRefundedAfterALedgerLostItsEscrow(t *testing.T) {
	c := newLossCluster(t)
	c.config.IsRevealSerial = true
	c.driver.SetConfig(c.config)
	c.revealCycle(1, 2)
	c.resetLedger(1, c.nowMS)
	c.restoreCalls()
	c.runFor(time.Minute)
	c.runWatcher(2)
	if cycle := c.deriveCycle(); cycle.Status != pb.CycleStatus_CYCLE_STATUS_REFUNDED {
		t.Errorf("the ledgers give cycle={%v}, expected REFUNDED", cycle)
	}
	c.runFor(5 * time.Second)
	c.requireOutcome(pb.CycleStatus_CYCLE_STATUS_REFUNDED)
}

// Ledger 1 was rolled back to its escrow, and alice has the secret from the lost claim.
func TestShardCancelsNoEscrowAfterALostFirstClaim(t *testing.T) {
	c := newLossCluster(t)
	secret := c.revealCycle(1, 2)
	c.runFor(30 * time.Second)
	c.groups[1].lossMS = c.nowMS
	c.restoreCalls()
	c.runFor(5 * time.Second)
	if err := c.claimLeg(2, secret); err != nil {
		t.Fatalf("the claim before the leg's timeout has error={%v}", err)
	}
	c.runWatcher(1)
	c.runFor(5 * time.Second)
	c.requireOutcome(pb.CycleStatus_CYCLE_STATUS_SETTLED)
}

// Ledger 1 stops directly after its answer EXPIRED, and no watcher runs.
func TestShardCancelsWithoutAnotherAnswerOfAnExpiredLedger(t *testing.T) {
	c := newLossCluster(t)
	c.revealCycle(1, 2)
	c.runFor(30 * time.Second)
	isStopped := false
	c.isCallLost = func(call *driver.Call) bool {
		isLost := call.Ledger == 1 && isStopped
		isStopped = isStopped || call.Ledger == 1 && call.Kind == driver.CallHighPriority
		return isLost
	}
	c.runFor(5 * time.Second)
	statuses := c.deriveCycle().LegStatuses
	for index, expected := range []pb.LegState{pb.LegRefunded, pb.LegLocked} {
		if state := statuses[index].State; state != expected {
			t.Errorf("leg_index=%d has state=%s, expected %s", index, state, expected)
		}
	}
}

func TestShardWithALossRefusesNoRepetitionWithoutItsLedgers(t *testing.T) {
	for name, testCase := range map[string]struct {
		lossAge, outage time.Duration
		expected        pb.CycleStatus
	}{
		"short outage":      {0, 5 * time.Second, pb.CycleStatus_CYCLE_STATUS_SETTLED},
		"long outage":       {0, 2 * time.Minute, pb.CycleStatus_CYCLE_STATUS_SETTLED},
		"past id_retention": {time.Hour, 5 * time.Second, pb.CycleStatus_CYCLE_STATUS_REFUSED},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLossCluster(t)
			c.submitCycle(lossSubmission)
			c.requireOutcome(pb.CycleStatus_CYCLE_STATUS_SETTLED)
			c.isCallLost = func(*driver.Call) bool { return true }
			c.resetShard(c.nowMS - testCase.lossAge.Milliseconds())
			c.submitCycle(lossSubmission)
			c.runFor(testCase.outage)
			c.restoreCalls()
			c.runFor(5 * time.Second)
			if result := c.submitThroughGateway(lossSubmission, time.Second); result.GetCycle().GetStatus() != testCase.expected {
				t.Errorf("result={%v}, expected %s", result, testCase.expected)
			}
		})
	}
}

func TestRepetitionEndsAfterTheShardAndALedgerLostTheCycle(t *testing.T) {
	c := newLossCluster(t)
	c.revealCycle(2)
	c.resetLedger(2, c.nowMS)
	c.resetShard(c.nowMS)
	c.restoreCalls()
	if cycle := c.submitThroughGateway(lossSubmission, 6*time.Second).GetCycle(); cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_PARTIAL {
		t.Errorf("cycle={%v}, expected status=PARTIAL", cycle)
	}
}

// lossGateway is the outcome.Environment and outcome.Receiver of one submission to a lossCluster.
type lossGateway struct {
	*lossCluster
	result *pb.SubmitResult
}

func (g *lossGateway) AddResult(result *pb.SubmitResult) { g.result = result }

func (g *lossGateway) GetTime() time.Time { return time.UnixMilli(g.nowMS) }

func (g *lossGateway) Sleep(_ context.Context, duration time.Duration) { g.runFor(duration) }

func (g *lossGateway) RunConcurrently(taskCount, _ int, run func(index int)) {
	for index := range taskCount {
		run(index)
	}
}

func (g *lossGateway) QueryLedger(_ context.Context, id uint32, query *pb.LedgerQuery, _ time.Duration) *pb.LedgerQueryResult {
	result := &pb.LedgerQueryResult{}
	require.NoError(g.t, result.UnmarshalVT(g.runQuery(id, machine.RoleGateway, pb.Encode(query))))
	return result
}

func (g *lossGateway) QueryShard(
	_ context.Context, _ int, query *pb.CoordinatorQuery, _ time.Duration,
) *pb.CoordinatorQueryResult {
	result := &pb.CoordinatorQueryResult{}
	require.NoError(g.t, result.UnmarshalVT(g.runQuery(0, machine.RoleGateway, pb.Encode(query))))
	return result
}

func (g *lossGateway) ExecuteOnLedger(_ context.Context, id uint32, commands []*pb.LedgerCommand, _ time.Duration) {
	g.applyRequest(id, machine.RoleGateway, pb.Encode(&pb.LedgerRequest{Commands: commands}))
}

func (g *lossGateway) SubmitToShard(_ int, request *pb.CoordinatorRequest, done func(*pb.CoordinatorResponse, bool)) {
	response := &pb.CoordinatorResponse{}
	require.NoError(g.t, response.UnmarshalVT(g.applyRequest(0, machine.RoleGateway, pb.Encode(request))))
	done(response, false)
}

// submitThroughGateway returns nil without an answer within timeout.
func (c *lossCluster) submitThroughGateway(submission *pb.CycleSubmission, timeout time.Duration) *pb.SubmitResult {
	g := &lossGateway{lossCluster: c}
	settings := outcome.Settings{FirstTimeout: 30 * time.Second, Stagger: 30 * time.Second, MaxInFlightCycles: 10}
	tracker := outcome.NewResolver(g, len(c.groups)-1, swap.Shards{Count: 1}).NewTracker(outcome.TrackerConfig{
		Shard: 1, GetSettings: func() outcome.Settings { return settings },
		OnRegistered: func(int) {}, OnAnswered: func(time.Duration) {}, OnDerived: func() {},
	})
	batch := &outcome.Batch{Receiver: g}
	batch.AddSubmission(submission, 0)
	tracker.TrackBatch(batch)
	for deadlineMS := c.nowMS + timeout.Milliseconds(); g.result == nil && c.nowMS <= deadlineMS; c.runFor(outcome.CheckInterval) {
		tracker.CheckWaiters(c.t.Context())
	}
	return g.result
}

func TestLostSubmissionIDIsFoundByTheHashlockOnItsLedgers(t *testing.T) {
	c := newLossCluster(t)
	secret := c.revealCycle()
	c.resetShard(c.nowMS)
	resolver, hashlock := outcome.NewResolver(&lossGateway{lossCluster: c}, 2, swap.Shards{Count: 1}), sha256.Sum256(secret[:])
	if id, _ := resolver.FindSubmissionID(t.Context(), hashlock[:]); id != "cycle" {
		t.Errorf("submission_id=%q, expected cycle", id)
	}
}

func TestRunningDriverSettlesOnAnAddedLedger(t *testing.T) {
	c := newLossCluster(t)
	earlier := c.config
	earlier.Ledgers = earlier.Ledgers[:1]
	c.shard.EndChanges()
	c.driver = driver.New(earlier, c.shard.BeginChanges(nil), driver.Standby{}, c.nowMS)
	c.runFor(5 * time.Second)
	c.driver.SetConfig(c.config)
	c.runFor(time.Second)
	c.submitCycle(lossSubmission)
	c.runFor(5 * time.Second)
	c.requireOutcome(pb.CycleStatus_CYCLE_STATUS_SETTLED)
}
