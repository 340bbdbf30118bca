package sim

import (
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/outcome"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Hop is the payer of one leg and the ledger on which it pays the next hop's payer.
type Hop struct {
	Payer  string
	Ledger uint32
}

// NewTriangle returns hops on ledgers 3, 2 and 1. Ledger 1 is the fastest, so
// the shard keeps this leg order, which is also the reservation order.
func NewTriangle() []Hop {
	return []Hop{{"alice", 3}, {"bob", 2}, {"carol", 1}}
}

func (c *Cluster) createRequestID() string {
	c.requestCount++
	return strconv.FormatUint(c.requestCount, 10)
}

func (c *Cluster) executeAccepted(ledger uint32, command *pb.LedgerCommand) {
	c.t.Helper()
	if err := c.GetLedger(ledger).Execute(machine.RoleGateway, command)[0].Error; err != nil {
		c.t.Fatalf("ledger=%d rejected %v: %v", ledger, command, err)
	}
}

// BuildTransfer returns a transfer with a new request ID.
func (c *Cluster) BuildTransfer(payer, payee string, amount int64) *pb.LedgerCommand {
	transfer := &pb.TransferCommand{RequestId: c.createRequestID(), Payer: payer, Payee: payee, Amount: amount}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{Transfer: transfer}}
}

// Deposit adds amount to the account of each hop's payer.
func (c *Cluster) Deposit(amount int64, hops ...Hop) {
	c.t.Helper()
	for _, hop := range hops {
		c.executeAccepted(hop.Ledger, c.BuildTransfer(swap.Issuer, hop.Payer, amount))
	}
}

// WithdrawMandate makes the payer of hop lock its own legs.
func (c *Cluster) WithdrawMandate(hop Hop) {
	c.t.Helper()
	configure := &pb.ConfigureAccountCommand{
		RequestId: c.createRequestID(), Participant: hop.Payer, SelfLocking: new(true),
	}
	c.executeAccepted(hop.Ledger, &pb.LedgerCommand{
		Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: configure},
	})
}

// PostCycle posts one obligation for each hop, with submissionID as its ID, and
// returns the submission that settles them all.
func (c *Cluster) PostCycle(submissionID string, amount int64, hops ...Hop) *pb.CycleSubmission {
	c.t.Helper()
	submission := &pb.CycleSubmission{SubmissionId: submissionID, Amount: amount}
	for index, hop := range hops {
		payee := hops[(index+1)%len(hops)].Payer
		post := &pb.PostCommand{Debtor: hop.Payer, Id: submissionID, Creditor: payee, Amount: amount}
		c.executeAccepted(hop.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}})
		submission.Legs = append(submission.Legs, &pb.Leg{
			Ledger: hop.Ledger, Payer: hop.Payer, Payee: payee,
			Allocations: []*pb.Allocation{{ObligationId: submissionID, Amount: amount}},
		})
	}
	return submission
}

// Submit commits submissions as a gateway does, and returns their results. One that is refused
// at admission has a cycle with only that reason while its outcome waits for its markers. The test fails
// unless the shard then logs that outcome.
func (c *Cluster) Submit(submissions ...*pb.CycleSubmission) []*pb.SubmissionResult {
	c.t.Helper()
	request := &pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(submissions...)}
	response := c.Shard.Execute(machine.RoleGateway, request)
	if response.Error != nil {
		c.t.Fatal(response.Error)
	}
	results := expandResults(response, len(submissions))
	for index, result := range results {
		if result.Error == nil && !result.Duplicate {
			c.Auditor.ObserveSubmission(submissions[index], c.GetNowMS())
			if record := c.Shard.GetRecord(submissions[index].SubmissionId); record.GetUnadmitted() {
				if result.Cycle.GetStatus().IsFinal() {
					c.t.Fatalf("result={%v} has an outcome, expected none before the markers of record={%v}", result, record)
				}
				c.expectAdmissionOutcome(submissions[index].SubmissionId, record.Reason)
				results[index] = &pb.SubmissionResult{Cycle: &pb.Cycle{Reason: record.Reason}}
			}
		}
	}
	return results
}

// expectAdmissionOutcome fails the test unless the shard logs a refusal with reason within admissionOutcomeTimeout.
func (c *Cluster) expectAdmissionOutcome(submissionID string, reason pb.RefusalReason) {
	c.admissionReasons[submissionID], c.unloggedRefusalIDs[submissionID] = reason, true
	c.world.scheduleEvent(admissionOutcomeTimeout, func() {
		if !c.unloggedRefusalIDs[submissionID] {
			return
		}
		delete(c.unloggedRefusalIDs, submissionID)
		c.world.failRun("liveness", "submission_id=%s has no logged outcome %s after its refusal with reason=%s",
			submissionID, admissionOutcomeTimeout, reason)
	})
}

// awaitAdmissionOutcomes completes the checks of expectAdmissionOutcome that the end of a test has left pending.
func (c *Cluster) awaitAdmissionOutcomes() {
	for len(c.unloggedRefusalIDs) > 0 && !c.t.Failed() {
		c.Step()
	}
}

// checkAdmissionReason requires that the outcome of a refusal at admission has the reason that Submit has returned,
// unless that of a gateway's marker prevails.
func (c *Cluster) checkAdmissionReason(cycle *pb.Cycle) {
	if expected, isRefused := c.admissionReasons[cycle.SubmissionId]; isRefused &&
		(cycle.Status != pb.CycleStatus_CYCLE_STATUS_REFUSED || cycle.Reason != expected &&
			(cycle.Reason != swap.ReasonAbandoned || !c.hasGatewayMarker(cycle.SubmissionId))) {
		c.t.Fatalf("cycle={%v}, expected REFUSED with reason=%s", cycle, expected)
	}
	delete(c.unloggedRefusalIDs, cycle.SubmissionId)
}

func (c *Cluster) hasGatewayMarker(submissionID string) bool {
	query := &pb.LedgerQuery_Submissions{Submissions: &pb.SubmissionsQuery{SubmissionIds: []string{submissionID}}}
	return slices.ContainsFunc(c.world.ledgers, func(g *group) bool {
		return g.reference.queryLedger(&pb.LedgerQuery{Kind: query}).Submissions[0].GetRefusal() == swap.ReasonAbandoned
	})
}

// StartCycle funds, posts and submits a cycle, and fails the test unless it is admitted.
func (c *Cluster) StartCycle(submissionID string, amount int64, hops ...Hop) {
	c.t.Helper()
	c.Deposit(amount, hops...)
	if result := c.Submit(c.PostCycle(submissionID, amount, hops...))[0]; result.Error != nil || result.Cycle != nil {
		c.t.Fatalf("submission_id=%q has result=%v, expected it to be admitted", submissionID, result)
	}
}

// IsFinal reports whether cycle has an outcome.
func IsFinal(cycle *pb.Cycle) bool {
	return cycle.GetStatus().IsFinal()
}

// RequireOutcome runs until the shard reports an outcome, which must be
// expected, and the same as that which the ledgers alone give (S6).
func (c *Cluster) RequireOutcome(submissionID string, timeout time.Duration, expected pb.CycleStatus) *pb.Cycle {
	c.t.Helper()
	c.RunUntil("an outcome of "+submissionID, timeout, func() bool { return IsFinal(c.Shard.GetCycle(submissionID)) })
	cycle := c.Shard.GetCycle(submissionID)
	if cycle.Status != expected {
		c.t.Fatalf("submission_id=%q has status=%s with reason=%s, expected %s",
			submissionID, cycle.Status, cycle.Reason, expected)
	}
	if derived := c.DeriveCycle(submissionID); IsFinal(derived) && derived.Status != expected {
		c.t.Fatalf("the ledgers give submission_id=%q status=%s, and the shard %s",
			submissionID, derived.Status, expected)
	}
	return cycle
}

// DeriveCycle returns the state of a submission as a gateway derives it from
// the ledgers that are up, and tells it to the auditor.
func (c *Cluster) DeriveCycle(submissionID string) *pb.Cycle {
	query := &pb.SubmissionsQuery{SubmissionIds: []string{submissionID}}
	views := map[uint32]swap.LedgerView{}
	for _, ledger := range c.ledgers {
		if !ledger.IsDown {
			result := ledger.Query(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}})
			views[ledger.ID] = swap.LedgerView{TimeMS: result.TimeMs, Record: result.Submissions[0]}
		}
	}
	cycle := swap.DeriveCycle(submissionID, views)
	if IsFinal(cycle) {
		published := proto.CloneOf(cycle)
		outcome.MarkDerived(published)
		c.world.observeOutcome(published)
	}
	return cycle
}

// CountLegs returns the number of legs of a submission, over all its attempts,
// whose last event has state.
func (c *Cluster) CountLegs(submissionID string, state pb.LegState) (count int) {
	for _, a := range c.world.rules.bySubmission[submissionID] {
		count += a.countLegs(state)
	}
	return count
}

// RunUntilLegs advances time until CountLegs reaches count.
func (c *Cluster) RunUntilLegs(submissionID string, count int, state pb.LegState, timeout time.Duration) {
	c.t.Helper()
	c.RunUntil(strconv.Itoa(count)+" legs of "+submissionID+" in "+state.String(), timeout,
		func() bool { return c.CountLegs(submissionID, state) >= count })
}

// SubmitAsFinder commits submissions as one batch of a finder.
func (c *Cluster) SubmitAsFinder(submissions ...*pb.CycleSubmission) *pb.CoordinatorResponse {
	return c.Shard.Execute(machine.RoleFinder, &pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(submissions...)})
}

// NewExpiredCycle returns a submission that the shard refuses at admission.
func NewExpiredCycle(submissionID, payer string) *pb.CycleSubmission {
	return &pb.CycleSubmission{SubmissionId: submissionID, Amount: 1, DeadlineMs: 1, Legs: []*pb.Leg{
		{Ledger: 2, Payer: payer, Payee: "hub"}, {Ledger: 1, Payer: "hub", Payee: payer},
	}}
}
