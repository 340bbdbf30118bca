package cluster

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const sharedControlKind = "control for all ledgers"

// loggedChange is a line of a ledger's file that has a ConfigureAccountCommand.
type loggedChange struct {
	command *pb.LedgerCommand
	source  RejectedWrite
}

func (c loggedChange) getChange() *pb.ConfigureAccountCommand { return c.command.GetConfigureAccount() }

// hasSameRequest needs other to have the same participant.
func (c loggedChange) hasSameRequest(other loggedChange) bool {
	return c.getChange().RequestId == other.getChange().RequestId
}

// planSharedChanges gives each unread ledger the changes for all ledgers that only the other ledgers' files have.
func planSharedChanges(ctx context.Context, ledgers []*ledgerReapplication, unreadLedgers map[uint32]string) error {
	if len(unreadLedgers) == 0 {
		return nil
	}
	// The complete files are merged first, because they order the most changes.
	unread := slices.DeleteFunc(slices.Clone(ledgers), func(r *ledgerReapplication) bool {
		return unreadLedgers[r.config.ID] == ""
	})
	complete := slices.DeleteFunc(slices.Clone(ledgers), func(r *ledgerReapplication) bool {
		return slices.Contains(unread, r)
	})
	shared, ownChanges := map[string][]loggedChange{}, map[uint32]map[string][]loggedChange{}
	for _, r := range append(complete, unread...) {
		own, err := r.readChangesByParticipant()
		if err != nil {
			return err
		}
		for participant, changes := range own {
			shared[participant] = mergeSharedChanges(shared[participant], changes)
		}
		ownChanges[r.config.ID] = own
	}
	for _, r := range unread {
		for _, participant := range slices.Sorted(maps.Keys(shared)) {
			missing := selectMissingChanges(shared[participant], ownChanges[r.config.ID][participant], r.config.ID)
			r.sharedChanges = append(r.sharedChanges, missing...)
		}
		for _, missing := range r.sharedChanges {
			if err := r.markInheritedChange(ctx, ledgers, missing.command); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *ledgerReapplication) readChangesByParticipant() (map[string][]loggedChange, error) {
	changes := map[string][]loggedChange{}
	return changes, readLostWrites(r.getPath(), r.writeCount, func(lineNumber int, command *pb.LedgerCommand) error {
		if change := command.GetConfigureAccount(); change != nil {
			source := RejectedWrite{File: r.getPath(), Line: lineNumber, Kind: sharedControlKind}
			changes[change.Participant] = append(changes[change.Participant], loggedChange{command, source})
		}
		return nil
	})
}

// mergeSharedChanges inserts each change for all ledgers in own that shared lacks, before its successor in own.
// The lines' times give no order, because the ledgers' clocks differ.
func mergeSharedChanges(shared, own []loggedChange) []loggedChange {
	successorIndex := len(shared)
	for _, change := range slices.Backward(own) {
		if change.getChange().LedgerCount == 0 {
			continue
		}
		if index := slices.IndexFunc(shared, change.hasSameRequest); index >= 0 {
			successorIndex = index
		} else {
			shared = slices.Insert(shared, successorIndex, change)
		}
	}
	return shared
}

// selectMissingChanges returns copies of one participant's changes in shared that were for ledger and are not in own,
// its file. They follow that file. So a copy lacks each control that the file changes later for all ledgers, and is at
// least as strict as the file's last change if that was for this ledger alone, since their order is unknown.
func selectMissingChanges(shared, own []loggedChange, ledger uint32) (missing []loggedChange) {
	lastValues, lastIndexes := map[string]controlValue{}, map[string]int{}
	for _, change := range own {
		for _, value := range listControlValues(change.getChange()) {
			value.IsForAllLedgers = change.getChange().LedgerCount != 0
			lastValues[value.Control] = value
			if value.IsForAllLedgers {
				lastIndexes[value.Control] = slices.IndexFunc(shared, change.hasSameRequest)
			}
		}
	}
	for index, candidate := range shared {
		original := proto.CloneOf(candidate.getChange())
		if original.LedgerCount < ledger || slices.ContainsFunc(own, candidate.hasSameRequest) {
			continue
		}
		change := &pb.ConfigureAccountCommand{
			RequestId: original.RequestId, Participant: original.Participant, LedgerCount: original.LedgerCount,
		}
		for _, value := range listControlValues(original) {
			if last := lastValues[value.Control]; !last.IsForAllLedgers && isLessStrict(value.Value, last.Value) {
				value = last
			}
			if index >= lastIndexes[value.Control] {
				value.setControl(change)
			}
		}
		// A ledger compares a client's retry without its ledger_count.
		original.LedgerCount = 0
		command := buildConfiguration(change)
		command.Reapplication = &pb.Reapplication{
			Actor:    candidate.command.GetReapplication().GetActor(),
			Original: cmp.Or(candidate.command.GetReapplication().GetOriginal(), buildConfiguration(original)),
		}
		missing = append(missing, loggedChange{command, candidate.source})
	}
	return missing
}

// markInheritedChange does for command what planControls does for a line of the ledger's file.
func (r *ledgerReapplication) markInheritedChange(
	ctx context.Context, ledgers []*ledgerReapplication, command *pb.LedgerCommand,
) (err error) {
	if change := command.GetConfigureAccount(); r.isAdded && int(change.LedgerCount) < r.clusterLedgerCount {
		command.Reapplication.IsInherited, err = isAppliedOnRestoredLedger(ctx, ledgers, change)
	}
	return err
}

// classifySharedChanges runs sharedChanges on state, counts them, and returns the commands that are new.
func (r *ledgerReapplication) classifySharedChanges(state ledgerCopy) (commands []*pb.LedgerCommand, err error) {
	for _, change := range r.sharedChanges {
		result, err := state.execute(change.command)
		if err != nil {
			return nil, err
		}
		rejection := explainRejection(change.command, result.Error)
		if rejection != nil {
			rejection = pb.NewError(rejection.Code, "on ledger=%d: %s", r.config.ID, rejection.Message)
		} else if !result.Duplicate {
			commands = append(commands, change.command)
		}
		r.result.addResult(change.source, result.Duplicate, rejection)
	}
	return commands, nil
}
