package cluster_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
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
