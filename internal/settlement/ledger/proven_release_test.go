package ledger_test

import (
	"bytes"
	"testing"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestSetOffLegIsClaimableExactlyUntilItsPublishedTimeout(t *testing.T) {
	const setOffLegIndex = 1
	for _, ledgers := range [][]uint32{{1, 1, 2}, {1, 1, 1}} {
		for offsetMS, expected := range map[int64]bool{-1: true, 0: false} {
			f, terms := newFundedFixture(t), buildTerms("s", 60, ledgers...)
			lockChain(f, terms, "alice", "bob", "carol")
			record := f.getSubmission("s").Swaps[0].Legs[setOffLegIndex]
			f.timeMS = contract.DescribeLeg(terms, record.Leg, record.Status).TimeoutMs + offsetMS
			f.executeCommand(buildClaim("s"))
			if isClaimed := f.getObligation("bob", "chain").Settled == 60; isClaimed != expected {
				t.Errorf("ledgers=%v: is_claimed=%t at offset_ms=%d from the timeout", ledgers, isClaimed, offsetMS)
			}
		}
	}
}

// The escrow passes its first timeout under version 3. One replica restarts before version 4, and one after.
func TestProvenRefundStartsWithVersion4OnEveryReplica(t *testing.T) {
	var snapshots [][]byte
	for restartStep := range 3 {
		f, version := newFixture(t), uint8(3)
		apply := func(role machine.Role, commands ...any) {
			f.index++
			f.history.Apply(f.ledger, &machine.Entry{
				Version: version, Index: f.index, TimeMS: f.timeMS,
				Requests: []machine.Request{buildRequestAs(role, commands)},
			})
		}
		apply(machine.RoleGateway, &pb.TransferCommand{RequestId: "r", Payer: "$issuer", Payee: "alice", Amount: 60},
			&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 60})
		apply(machine.RoleCoordinator, withLock(buildReserve(buildTerms("s", 60, 1, 2), 0, "alice", "bob", "x")))
		for step, expected := range []pb.LegState{pb.LegLocked, pb.LegRefunded} {
			f.timeMS = firstTimeoutMS + 1000*int64(step+1)
			apply(machine.RoleSelf, &pb.RelayCommand{SourceLedger: 2, ToMs: f.timeMS})
			f.expectLeg("s", expected)
			if restartStep == 1 && step == 0 {
				f.restartLedger()
			}
			version = 4
			if apply(machine.RoleGateway); restartStep == 2 && step == 0 {
				f.restartLedger()
			}
		}
		if snapshots = append(snapshots, f.takeSnapshot()); !bytes.Equal(snapshots[restartStep], snapshots[0]) {
			t.Errorf("restart_step=%d gives another state than no restart", restartStep)
		}
	}
}
