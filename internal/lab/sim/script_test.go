package sim

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	pairID     = "pair"
	pairAmount = 100
)

// pairRun follows one cycle of two hops on a replicated cluster with no faults but those of its test.
type pairRun struct {
	*world
	submission *pb.CycleSubmission
	// legs holds the last event of each leg, by ledger.
	legs map[uint32]*pb.LegEvent
}

// runPair funds and posts the cycle, and then calls script.
func runPair(t *testing.T, overrides []string, script func(p *pairRun)) {
	t.Helper()
	_, err := runScript(1, nil, func(w *world) {
		w.applySettings(append([]string{"ledger_count=2", "finder_count=0"}, overrides...)...)
		w.snapshotBytes, w.maxWriteLatency, w.maxApplyLatency = 128<<10, time.Millisecond, time.Millisecond
		w.network.maxLatency = time.Millisecond
		w.startCluster()
		p := &pairRun{world: w, legs: map[uint32]*pb.LegEvent{}}
		w.onLegEvent = func(ledger uint32, event *pb.LegEvent) { p.legs[ledger] = event }
		w.workload = &workload{caller: caller{w.newProcess("clients"), machine.RoleGateway}}
		w.runFor(3 * time.Second)
		p.postPair()
		script(p)
	})
	if err != nil {
		t.Error(err)
	}
}

func (p *pairRun) postPair() {
	p.submission = &pb.CycleSubmission{SubmissionId: pairID, Amount: pairAmount}
	for index, payers := range [][2]string{{"alice", "bob"}, {"bob", "alice"}} {
		leg := &pb.Leg{
			Ledger: uint32(2 - index), Payer: payers[0], Payee: payers[1],
			Allocations: []*pb.Allocation{{ObligationId: pairID, Amount: pairAmount}},
		}
		p.submission.Legs = append(p.submission.Legs, leg)
		deposit := &pb.TransferCommand{RequestId: leg.Payer, Payer: swap.Issuer, Payee: leg.Payer, Amount: pairAmount}
		p.executeCommand(leg.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{Transfer: deposit}})
		post := &pb.PostCommand{Debtor: leg.Payer, Id: pairID, Creditor: leg.Payee, Amount: pairAmount}
		p.executeCommand(leg.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}})
	}
}

func (p *pairRun) executeCommand(ledger uint32, command *pb.LedgerCommand) {
	p.workload.writeCommand(ledger, command, func(rejection *pb.Error) {
		if rejection != nil {
			p.failRun("script", "ledger=%d rejects %v: %v", ledger, command, rejection)
		}
	})
	p.runUntil("a write's answer", 5*time.Second, func() bool { return p.workload.pendingCount == 0 })
}

func (p *pairRun) runUntil(description string, timeout time.Duration, condition func() bool) {
	for deadline := p.now + timeout; !condition(); p.runFor(time.Millisecond) {
		if p.now >= deadline {
			p.failRun("script", "not reached within timeout=%s: %s", timeout, description)
		}
	}
}

func (p *pairRun) runUntilLegs(state pb.LegState) {
	p.runUntil("both legs in "+state.String(), 5*time.Second, func() bool {
		return p.legs[1].GetStatus().GetState() == state && p.legs[2].GetStatus().GetState() == state
	})
}

// submitPair repeats the submission while it is IN_DOUBT. The result is filled with its outcome.
func (p *pairRun) submitPair(g *gateway) *pb.Cycle {
	p.auditor.ObserveSubmission(p.submission, p.getWallTime().Milliseconds())
	reported := &pb.Cycle{}
	var handleResult func(result *pb.SubmitResult)
	handleResult = func(result *pb.SubmitResult) {
		if cycle := result.GetCycle(); cycle.GetStatus().IsFinal() {
			reported.Status, reported.Reason = cycle.GetStatus(), cycle.GetReason()
		} else {
			g.submitCycle(p.submission, handleResult)
		}
	}
	g.submitCycle(p.submission, handleResult)
	return reported
}

func (p *pairRun) requireOutcome(
	reported *pb.Cycle, timeout time.Duration, status pb.CycleStatus, reason pb.RefusalReason,
) {
	p.runUntil("an outcome", timeout, func() bool { return reported.GetStatus().IsFinal() })
	if reported.GetStatus() != status || reported.GetReason() != reason {
		p.failRun("script", "outcome={%v}, expected status=%s and reason=%s", reported, status, reason)
	}
}

func (p *pairRun) lookUpPair() (found *pb.Cycle) {
	isAnswered := false
	p.gateways[1].lookUpCycle(pairID, func(cycle *pb.Cycle) { found, isAnswered = cycle, true })
	p.runUntil("a look-up's answer", 10*time.Second, func() bool { return isAnswered })
	return found
}

func (p *pairRun) isolateMembers(members []*member) (heal func()) {
	inside := listProcesses(members)
	outside := p.listOthers(inside)
	removeOutgoing := p.addLinkFault(&linkFault{sources: inside, destinations: outside, lossPercent: 100})
	removeIncoming := p.addLinkFault(&linkFault{sources: outside, destinations: inside, lossPercent: 100})
	return func() {
		removeOutgoing()
		removeIncoming()
	}
}

func (p *pairRun) finishRun() {
	p.runUntilDone(2*time.Minute, p.findOpenWork)
	p.finishAudit()
}
