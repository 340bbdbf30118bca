package node_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Only ledger 2 can prove that the cycle is never claimed, and ledger 1 reaches it only through ledger 4.
func TestEscrowIsRefundedOnForwardedEvidenceWhileALedgerIsDown(t *testing.T) {
	started := clustertest.Start(t, "ledger_count=4", "replica_count=1", "finder_count=0",
		"first_timeout=8s", "lock_timeout=8s", "reveal_margin=500ms")
	f := &memberFixture{Cluster: started, t: t, operator: started.NewOperatorClient()}
	payers := []string{"alice", "bob", "carol"}
	submission := &pb.CycleSubmission{SubmissionId: "cycle", Amount: 100}
	for index, payer := range payers {
		leg := &pb.Leg{
			Ledger: uint32(index + 1), Payer: payer, Payee: payers[(index+1)%len(payers)],
			Allocations: []*pb.Allocation{{ObligationId: "debt", Amount: submission.Amount}},
		}
		submission.Legs = append(submission.Legs, leg)
		depositErr := f.depositFunds(leg.Ledger, payer, submission.Amount)
		_, err := f.operator.ConfigureParticipant(t.Context(),
			&pb.ConfigureParticipantRequest{Participant: payer, RequestId: "own", SelfLocking: new(true)})
		postErr := f.postDebt(leg.Ledger, payer, leg.Payee, "debt", submission.Amount)
		if err := errors.Join(depositErr, err, postErr); err != nil {
			t.Fatal(err)
		}
	}
	cutOutboundLink(f, config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1},
		config.NodeID{Role: config.RoleLedger, Group: 2, Member: 1})
	var submitting sync.WaitGroup
	t.Cleanup(submitting.Wait)
	submitting.Go(func() { _, _ = f.operator.SubmitCycle(t.Context(), submission) })
	lock := &pb.LockLegRequest{Ledger: 1, Payer: "alice"}
	clustertest.WaitUntil(t, func() error {
		open, err := f.operator.ListOpenLegs(t.Context(), &pb.ListOpenLegsRequest{})
		for _, leg := range open.GetLegs() {
			if len(open.Legs) == len(payers) && leg.Terms.Attempt == 1 && leg.Leg.Payer == lock.Payer {
				lock.CycleId, lock.LegIndex = leg.CycleId, leg.Status.LegIndex
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("open legs={%v}, expected those of the ordered attempt", open))
	})
	f.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
	if _, err := f.operator.LockLeg(t.Context(), lock); err != nil {
		t.Fatal(err)
	}
	f.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/3"})
	// A gateway would derive the refusal, and copy it to ledger 1.
	f.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "gateway"})
	ledger := f.NewGroupClient(config.RoleLedger, 1)
	defer ledger.Close()
	query := pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}})
	clustertest.WaitUntil(t, func() error {
		var result pb.LedgerQueryResult
		answer, err := ledger.Query(t.Context(), query, replica.Linearizable)
		if err = errors.Join(err, result.UnmarshalVT(answer)); err == nil && result.Status.RefundedLegCount != 1 {
			err = fmt.Errorf("status={%v}, expected refunded_leg_count=1", result.Status)
		}
		return err
	})
}

func cutOutboundLink(f *memberFixture, sender, receiver config.NodeID) {
	block := &pb.LinkBlock{Outbound: true, ReachableNodes: []string{auth.AdminID.String()}}
	for _, id := range f.Config.Settings.ListNodeIDs() {
		if id != receiver {
			block.ReachableNodes = append(block.ReachableNodes, id.String())
		}
	}
	if err := f.SetFaultState(f.t.Context(), sender, &pb.FaultState{LinkBlocks: []*pb.LinkBlock{block}}); err != nil {
		f.t.Fatal(err)
	}
}
