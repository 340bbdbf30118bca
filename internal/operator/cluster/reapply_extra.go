package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// planExtraWrites sets the commands that precede and follow each ledger's file, which lacks them.
//
// Every ledger gets every cut-off that covers it, so that no day waits for a ledger that was lost, or whose oldest
// events had expired.
func planExtraWrites(ledgers []*ledgerReapplication) error {
	cutOffs, ownDates := map[uint32]*pb.LedgerDay{}, make([][]uint32, len(ledgers))
	for index, r := range ledgers {
		err := readLostWrites(r.getPath(), r.writeCount, func(_ int, command *pb.LedgerCommand) error {
			if day := command.GetDay().GetAdvance(); day != nil {
				ownDates[index] = append(ownDates[index], day.Date)
				if day.LedgerCount > cutOffs[day.Date].GetLedgerCount() {
					cutOffs[day.Date] = day
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	for index, r := range ledgers {
		for _, date := range slices.Sorted(maps.Keys(cutOffs)) {
			switch own, command := ownDates[index], pb.NewAdvanceCommand(cutOffs[date]); {
			case r.config.ID > cutOffs[date].LedgerCount:
			case len(own) == 0 || date > own[len(own)-1]:
				r.lastWrites = append(r.lastWrites, command)
			case date < own[0]:
				r.firstWrites = append(r.firstWrites, command)
			}
		}
	}
	return nil
}

// listResumptions lifts each suspension whose line has yet to apply, so that the writes before that line are accepted.
func (r *ledgerReapplication) listResumptions(state ledgerCopy) (commands []*pb.LedgerCommand, err error) {
	for index, change := range r.suspensions {
		answer, err := state.lookUpConfiguration(change)
		if err != nil {
			return nil, err
		}
		if answer.Duplicate || answer.Error != nil {
			continue
		}
		resumption := &pb.ConfigureAccountCommand{
			RequestId: fmt.Sprintf("reapply-%s-%d", r.config.ClusterID, index), Participant: change.Participant,
			Suspended: new(false),
		}
		commands = append(commands, buildConfiguration(resumption))
	}
	return commands, nil
}

// findSupersededLines returns the numbers of the lines in which an earlier run has set a control, if state already has a
// later line for that control. Their IDs differ on each restored cluster, so a ledger would apply them out of order.
func (r *ledgerReapplication) findSupersededLines(state ledgerCopy) (map[int]bool, error) {
	isSuperseded, runLines := map[int]bool{}, map[controlKey][]int{}
	if !r.isAdded {
		return isSuperseded, nil
	}
	err := readLostWrites(r.getPath(), r.writeCount, func(lineNumber int, command *pb.LedgerCommand) error {
		for _, change := range listControlChanges(command) {
			if earlierLines := runLines[change.controlKey]; len(earlierLines) > 0 {
				answer, err := state.lookUpConfiguration(command.GetConfigureAccount())
				if err != nil {
					return err
				}
				for _, earlierLine := range earlierLines {
					isSuperseded[earlierLine] = isSuperseded[earlierLine] || answer.Duplicate
				}
			}
			if strings.HasPrefix(change.requestID, "reapply-") {
				runLines[change.controlKey] = append(runLines[change.controlKey], lineNumber)
			}
		}
		return nil
	})
	return isSuperseded, err
}

// lookUpConfiguration returns what the copy knows of the request ID of change.
func (c ledgerCopy) lookUpConfiguration(change *pb.ConfigureAccountCommand) (*pb.LedgerResult, error) {
	result, rejection := c.executeQuery(newConfigurationQuery(change))
	if rejection != nil {
		return nil, rejection
	}
	return result.PostResults[0], nil
}

// selectNewWrites runs commands, and returns those that are neither rejected nor duplicates.
func selectNewWrites(
	commands []*pb.LedgerCommand, execute func(*pb.LedgerCommand) (*pb.LedgerResult, error),
) (selected []*pb.LedgerCommand, err error) {
	for _, command := range commands {
		result, err := execute(command)
		if err != nil {
			return nil, err
		}
		if result.Error == nil && !result.Duplicate {
			selected = append(selected, command)
		}
	}
	return selected, nil
}

func (r *ledgerReapplication) submitExtraWrites(ctx context.Context, commands []*pb.LedgerCommand) error {
	for batch := range slices.Chunk(commands, reapplyBatchSize) {
		if err := r.submitBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// endReapplication lets a close that the backup holds without its cut-off continue. It follows every ledger's writes.
func (r *ledgerReapplication) endReapplication(ctx context.Context) error {
	days := &pb.DayQuery{Kind: &pb.DayQuery_StateFromDate{}}
	result, err := queryLedger(ctx, r.group, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: days}})
	if last := result.GetDay().GetState().GetLastDay(); !last.GetIsReapplied() || last.Phase >= pb.DayFenced {
		return err
	}
	kind := &pb.DayCommand_EndReapplication{EndReapplication: true}
	return r.submitBatch(ctx, []*pb.LedgerCommand{pb.NewDayCommand(&pb.DayCommand{Kind: kind})})
}
