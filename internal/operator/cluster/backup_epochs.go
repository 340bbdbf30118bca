package cluster

import (
	"context"
	"errors"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// readEpochs returns the date of each ledger's last cut-off, and then the registry's removal sequence. Each only rises.
//
// A pause stops neither, and each has consequences in other groups. One snapshot could otherwise hold a sealed day, a
// shard's next date or a removal, while another lacks the cut-off or the withdrawal that had to precede it.
func (j *backupJob) readEpochs(ctx context.Context) ([]uint64, error) {
	epochs := make([]uint64, j.ledgerCount+1)
	var queries errgroup.Group
	for index := range j.ledgerCount {
		queries.Go(func() error {
			date, err := readLastCutOffDate(ctx, j.groups[index])
			epochs[index] = uint64(date)
			return err
		})
	}
	queries.Go(func() error {
		query := &pb.RegistryQuery{Kind: &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{}}}
		answer, err := j.groups[j.ledgerCount+registry.HostShard-1].QueryLinearizable(ctx, registry.EncodeRequest(query))
		var result pb.RegistryResult
		if err == nil {
			err = result.UnmarshalVT(answer)
		}
		epochs[j.ledgerCount] = result.RemovalSequence
		return err
	})
	return epochs, queries.Wait()
}

// readLastCutOffDate returns 0 if ledger has no cut-off.
func readLastCutOffDate(ctx context.Context, ledger *replica.Client) (date uint32, err error) {
	days := &pb.DayQuery{Kind: &pb.DayQuery_StateFromDate{StateFromDate: math.MaxUint32}}
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: days}}
	result, err := queryLedger(ctx, ledger, query)
	if last := result.GetDay().GetState().GetLastDay(); last.GetPhase() == pb.DayBegun {
		// The answer then starts with the day before, which has its cut-off.
		days.Kind = &pb.DayQuery_StateFromDate{StateFromDate: last.Date}
		result, err = queryLedger(ctx, ledger, query)
	}
	// A ledger of release 0.2.0 knows neither days nor this query.
	if rejection, _ := errors.AsType[*pb.Error](err); rejection.GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
		return 0, nil
	}
	for _, day := range result.GetDay().GetState().GetDays() {
		if day.Phase >= pb.DayCutOff {
			date = day.Date
		}
	}
	return date, err
}
