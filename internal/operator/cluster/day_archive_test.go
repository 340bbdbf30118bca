package cluster_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/completion"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// executeDayCommand sends command to ledger 1 as the admin.
func executeDayCommand(t *testing.T, started *clustertest.Cluster, command *pb.DayCommand) *pb.DayResult {
	t.Helper()
	group := started.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	batch := wire.AppendLedgerCommand(wire.StartWrites(nil, wire.Actor{}), pb.NewDayCommand(command))
	reply, err := group.Execute(t.Context(), batch, replica.PriorityHigh)
	requireNoError(t, err)
	var response pb.LedgerResponse
	requireNoError(t, response.UnmarshalVT(reply))
	if rejection := response.Results[0].Error; rejection != nil {
		t.Fatal(rejection)
	}
	return response.Results[0].Day
}

func TestClientReadsIndexAboveMessageLimits(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	_, restartGateway := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "gateway"})
	date, _ := swap.ParseDate("date", closedDate)
	fenced := &pb.LedgerDay{Date: date, Phase: pb.DayFenced, LedgerCount: 1}
	executeDayCommand(t, started, &pb.DayCommand{Kind: &pb.DayCommand_Advance{Advance: fenced}})
	index, seal := &pb.ArchiveIndex{Date: closedDate, Ledger: 1, LedgerCount: 1}, &pb.DaySeal{Date: date}
	for number := range 40_000 {
		name := fmt.Sprintf("%0128d", number)
		index.Blocks = append(index.Blocks, &pb.ArchiveBlockEntry{FirstParticipant: name, LastParticipant: name})
	}
	requireNoError(t, archive.NewWriter(index, func(record []byte) (uint64, error) {
		store := &pb.DayCommand_StoreBlocks{StoreBlocks: &pb.StoreBlocksCommand{Date: date, Record: record}}
		return executeDayCommand(t, started, &pb.DayCommand{Kind: store}).RecordCursor, nil
	}).FinishDay(seal))
	executeDayCommand(t, started, &pb.DayCommand{Kind: &pb.DayCommand_Seal{Seal: seal}})
	restartGateway()
	started.RequireReady()

	content, err := started.NewOperatorClient().ReadArchive(t.Context(), closedDate, 1, archive.IndexNumber)
	if expected := pb.Encode(index); err != nil || !bytes.Equal(content, expected) {
		t.Errorf("ReadArchive returned %d bytes and %v, expected the index of %d bytes", len(content), err, len(expected))
	}
}

func TestRunningGatewayServesADayThatIsClosedAgain(t *testing.T) {
	t.Parallel()
	const date = "2026-03-02"
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "archive_count=0")
	api, request := started.NewOperatorClient(), &pb.GetArchiveSignatureRequest{Date: date}
	depositOnFirstLedger(t, api, "lost")
	_, err := api.CloseDayAndWait(t.Context(), &pb.CloseDayRequest{Date: date})
	require.NoError(t, err)
	lost, err := api.GetArchiveSignature(t.Context(), request)
	require.NoError(t, err)

	release := killNodes(started, firstLedgerIDs)
	for _, id := range firstLedgerIDs {
		require.NoError(t, os.RemoveAll(started.GetDataDirectory(id)))
	}
	release()
	group := started.NewGroupClient(config.RoleLedger, 1)
	defer group.Close()
	clustertest.WaitUntil(t, func() error {
		_, err := group.AcceptDataLoss(t.Context())
		return err
	})
	clustertest.WaitUntil(t, func() error {
		_, err := completion.CompleteLegs(t.Context(), started.Access, 1)
		return err
	})
	clustertest.WaitUntil(t, func() error {
		signature, err := api.GetArchiveSignature(t.Context(), request)
		if err == nil && bytes.Equal(signature.Digests, lost.Digests) {
			err = errors.New("the day has the digests of its lost statements, expected new ones")
		}
		return err
	})
}
