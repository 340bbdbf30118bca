package cluster

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// planControls reads the changes of controls in the file of each ledger that was added again.
//
// Such a ledger has inherited the final suspensions, so those in its file are collected for listResumptions. It refuses
// a change for fewer ledgers than the cluster has, unless the others have inherited that from a ledger of the backup.
func planControls(ctx context.Context, ledgers []*ledgerReapplication) error {
	for _, r := range ledgers {
		if !r.isAdded {
			continue
		}
		r.isInherited = map[int]bool{}
		err := readLostWrites(r.getPath(), r.writeCount, func(lineNumber int, command *pb.LedgerCommand) (err error) {
			change := command.GetConfigureAccount()
			isForFewerLedgers := change.GetLedgerCount() != 0 && int(change.LedgerCount) < r.clusterLedgerCount
			if isForFewerLedgers {
				r.isInherited[lineNumber], err = isAppliedOnRestoredLedger(ctx, ledgers, change)
			}
			if change.GetSuspended() && (!isForFewerLedgers || r.isInherited[lineNumber]) {
				r.suspensions = append(r.suspensions, change)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isAppliedOnRestoredLedger reports whether a ledger of the backup has change, a change for all ledgers. That ledger
// has accepted it before any later ledger read its controls.
func isAppliedOnRestoredLedger(
	ctx context.Context, ledgers []*ledgerReapplication, change *pb.ConfigureAccountCommand,
) (bool, error) {
	query := newConfigurationQuery(change)
	for _, r := range ledgers {
		if r.isAdded {
			continue
		}
		result, err := queryLedger(ctx, r.group, query)
		if err != nil {
			return false, err
		}
		if answer := result.PostResults[0]; answer.Duplicate && answer.FirstLedgerCount != 0 {
			return true, nil
		}
	}
	return false, nil
}

// newConfigurationQuery looks up the request ID of change. The digest of that ID has no ledger_count.
func newConfigurationQuery(change *pb.ConfigureAccountCommand) *pb.LedgerQuery {
	request := proto.CloneOf(change)
	request.LedgerCount = 0
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Configuration{Configuration: request}}
}

// readWrites is readLostWrites for the ledger's file, with the result of planControls in each command.
func (r *ledgerReapplication) readWrites(visit func(lineNumber int, command *pb.LedgerCommand) error) error {
	return readLostWrites(r.getPath(), r.writeCount, func(lineNumber int, command *pb.LedgerCommand) error {
		// The journal of a restored cluster has the value of an earlier run.
		if r.isInherited[lineNumber] || command.Reapplication != nil {
			command.Reapplication = cmp.Or(command.Reapplication, &pb.Reapplication{})
			command.Reapplication.IsInherited = r.isInherited[lineNumber]
		}
		return visit(lineNumber, command)
	})
}
