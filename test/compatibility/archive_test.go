package compatibility_test

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	expectedStateFile  = "expected-state.binpb"
	expectedCyclesFile = "expected-cycles.binpb"
	// roundCount rounds fill several snapshots, history tables and activity chunks.
	roundCount = 24
)

// settings keep history for a century, so that an archive does not expire.
var settings = []string{"ledger_count=2", "finder_count=0", "snapshot_bytes=4096", "history_retention=876000h"}

// sendTraffic uses each kind of stored record. Every request has a fixed ID, so it may be repeated.
func sendTraffic(t *testing.T, operator *client.Client) {
	ctx := t.Context()
	for index, participant := range []string{"a", "b"} {
		requireValue(operator.Deposit(ctx, &pb.FundsRequest{
			Ledger: uint32(index + 1), Participant: participant, Amount: 10_000, RequestId: "funds",
		}))(t)
	}
	for round := range roundCount {
		settleRound(t, operator, fmt.Sprint("round-", round))
	}
	requireValue(operator.AmendObligation(ctx, &pb.AmendObligationRequest{
		Ledger: 1, Debtor: "a", Id: "round-1", Amount: 500, RequestId: "amend",
	}))(t)
	requireValue(operator.CancelObligation(ctx, &pb.CancelObligationRequest{
		Ledger: 1, Debtor: "a", Id: "round-2", RequestId: "cancel",
	}))(t)
	requireValue(operator.Transfer(ctx, &pb.TransferRequest{
		Ledger: 1, Payer: "a", Payee: "b", Amount: 7, RequestId: "transfer",
	}))(t)
	requireValue(operator.ConfigureParticipant(ctx, &pb.ConfigureParticipantRequest{
		Participant: "b", EscrowCap: new(int64(900)), RequestId: "cap",
	}))(t)
	requireValue(operator.SubmitCycle(ctx, buildCycle("never-posted")))(t)
}

// settleRound posts two debts, and settles one in full and the other in part.
func settleRound(t *testing.T, operator *client.Client, id string) *pb.Cycle {
	ctx := t.Context()
	requireValue(operator.PostObligation(ctx, &pb.PostObligationRequest{
		Ledger: 1, Id: id, Debtor: "a", Creditor: "b", Amount: 150,
	}))(t)
	requireValue(operator.PostObligation(ctx, &pb.PostObligationRequest{
		Ledger: 2, Id: id, Debtor: "b", Creditor: "a", Amount: 100,
	}))(t)
	return requireValue(operator.SubmitCycle(ctx, buildCycle(id)))(t)
}

func buildCycle(id string) *pb.CycleSubmission {
	allocations := []*pb.Allocation{{ObligationId: id, Amount: 100}}
	return &pb.CycleSubmission{SubmissionId: id, Amount: 100, Legs: []*pb.Leg{
		{Ledger: 1, Payer: "a", Payee: "b", Allocations: allocations},
		{Ledger: 2, Payer: "b", Payee: "a", Allocations: allocations},
	}}
}

// writeArchive stores directory, without the keys and the output of a cluster, in a new file.
func writeArchive(t *testing.T, directory, archivePath string) {
	for _, path := range requireValue(filepath.Glob(filepath.Join(directory, "nodes/*/node.log")))(t) {
		requireValue(0, os.Truncate(path, 0))(t)
	}
	for _, pattern := range []string{"credentials", "supervisor.lock", "nodes/*/credentials"} {
		for _, path := range requireValue(filepath.Glob(filepath.Join(directory, pattern)))(t) {
			requireValue(0, os.RemoveAll(path))(t)
		}
	}
	file := requireValue(os.OpenFile(archivePath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))(t)
	writer := zip.NewWriter(file)
	requireValue(0, writer.AddFS(os.DirFS(directory)))(t)
	requireValue(0, writer.Close())(t)
	requireValue(0, file.Close())(t)
}
