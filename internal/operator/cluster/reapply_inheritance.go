package cluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const inheritedControlKind = "inherited control"

// controlChange is one control of a ConfigureAccountCommand.
type controlChange struct {
	controlValue
	requestID string
}

// controlHistory is what a ledger's journal since the restore says about controls.
type controlHistory struct {
	inherited []controlValue
	// changes has the value true for a change for all ledgers.
	changes map[controlChange]bool
	// hasGap is true if records have expired.
	hasGap bool
}

func listControlChanges(command *pb.LedgerCommand) (changes []controlChange) {
	for _, value := range listControlValues(command.GetConfigureAccount()) {
		changes = append(changes, controlChange{value, command.GetConfigureAccount().RequestId})
	}
	return changes
}

// readControlHistory reads the journal only in its first call. origin is the manifest of the restored backup.
func (r *ledgerReapplication) readControlHistory(ctx context.Context, origin Manifest) (*controlHistory, error) {
	if r.controlHistory != nil {
		return r.controlHistory, nil
	}
	status, err := getLedgerStatus(ctx, r.group)
	if err != nil {
		return nil, err
	}
	if status.AwaitsControls {
		return nil, fmt.Errorf("ledger=%d has yet to inherit the members' controls", r.config.ID)
	}
	var backupCursor uint64
	for _, entry := range origin.Groups {
		if entry.Group == (config.NodeID{Role: config.RoleLedger, Group: r.config.ID}).GetGroupName() {
			backupCursor = entry.Cursor
		}
	}
	history := &controlHistory{changes: map[controlChange]bool{}}
	collector := newWriteCollector(backupCursor, func(event LostEvent) {
		if event.Write != nil {
			for _, change := range listControlChanges(event.Write.Command) {
				history.changes[change] = event.Write.Command.GetConfigureAccount().LedgerCount != 0
			}
		}
	})
	err = readJournal(ctx, r.group, status, groupPosition{}, collector)
	history.inherited, history.hasGap = collector.inheritedControls, errors.Is(err, errEventsExpired)
	if err != nil && !history.hasGap {
		return nil, err
	}
	r.controlHistory = history
	return history, nil
}

// planInheritance gives each ledger that was added again the controls that it inherited at its first addition. It now
// has those that the earlier ledgers had last, or, for a lost one, at the backup. ledgers is in order of ID.
func planInheritance(ctx context.Context, ledgers []*ledgerReapplication, report *lossReport, origin Manifest) error {
	for index, r := range ledgers {
		expected, isRecorded := report.InheritedControls[r.config.ID]
		if !r.isAdded || !isRecorded {
			continue
		}
		history, err := r.readControlHistory(ctx, origin)
		if err != nil {
			return err
		}
		if history.hasGap {
			r.addCorrectionResult(&pb.LedgerResult{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
				"the first events of ledger=%d are %v; compare its accounts with inherited_controls by hand",
				r.config.ID, errEventsExpired)})
			continue
		}
		for _, difference := range history.listDifferences(expected) {
			isKept, err := r.mayInheritNewValue(ctx, ledgers[:index], origin, difference)
			if err != nil {
				return err
			}
			if !isKept {
				r.corrections = append(r.corrections, r.buildCorrection(difference.controlValue))
			}
		}
	}
	return nil
}

// controlDifference is an expected value that a ledger has not inherited.
type controlDifference struct {
	controlValue
	actualValue int64
}

// listDifferences leaves out each control that has changed since the ledger inherited it, so that none is undone.
func (h *controlHistory) listDifferences(expected []controlValue) (differences []controlDifference) {
	actualValues, isDecided := map[controlKey]int64{}, map[controlKey]bool{}
	for change := range h.changes {
		isDecided[change.controlKey] = true
	}
	expected = slices.Clone(expected)
	for _, inherited := range h.inherited {
		actualValues[inherited.controlKey] = inherited.Value
		// The first value of a key decides, so this one applies only to a control that was not inherited at first.
		expected = append(expected, controlValue{controlKey: inherited.controlKey})
	}
	for _, value := range expected {
		if actual := actualValues[value.controlKey]; !isDecided[value.controlKey] && actual != value.Value {
			differences = append(differences, controlDifference{value, actual})
		}
		isDecided[value.controlKey] = true
	}
	return differences
}

// mayInheritNewValue reports whether the actual value of difference may come from a client's change since the restore,
// by the journals of the earlier ledgers, sources. If one is incomplete, the stricter value counts as the later one.
func (r *ledgerReapplication) mayInheritNewValue(
	ctx context.Context, sources []*ledgerReapplication, origin Manifest, difference controlDifference,
) (bool, error) {
	isActualStricter := isLessStrict(difference.Value, difference.actualValue)
	isCause := func(value controlValue) bool {
		if isActualStricter {
			return value.Value != 0
		}
		// A change for one ledger would not have lifted the restriction on this one.
		return value.IsForAllLedgers && value.Value == difference.actualValue
	}
	for _, source := range sources {
		history, err := source.readControlHistory(ctx, origin)
		if err == nil && source.newValues == nil {
			source.newValues, err = source.findNewValues(history)
		}
		if err != nil || isActualStricter && history.hasGap || slices.ContainsFunc(source.newValues[difference.controlKey], isCause) {
			return true, err
		}
	}
	return isActualStricter && len(sources) < int(r.config.ID)-1, nil
}

// findNewValues returns the changes in history that come neither from the ledger's file nor from a run.
func (r *ledgerReapplication) findNewValues(history *controlHistory) (map[controlKey][]controlValue, error) {
	isInFile, values := map[controlChange]bool{}, map[controlKey][]controlValue{}
	err := readLostWrites(r.getPath(), r.writeCount, func(_ int, command *pb.LedgerCommand) error {
		for _, change := range listControlChanges(command) {
			isInFile[change] = true
		}
		return nil
	})
	for _, shared := range r.sharedChanges {
		for _, change := range listControlChanges(shared.command) {
			isInFile[change] = true
		}
	}
	for change, isForAllLedgers := range history.changes {
		if !isInFile[change] && change.requestID != r.getCorrectionID(change.Control) {
			change.IsForAllLedgers = isForAllLedgers
			values[change.controlKey] = append(values[change.controlKey], change.controlValue)
		}
	}
	return values, err
}

// getCorrectionID needs no participant, because each has its own request IDs.
func (r *ledgerReapplication) getCorrectionID(control string) string {
	return fmt.Sprintf("reapply-%s-%s", r.config.ClusterID, control)
}

func (r *ledgerReapplication) buildCorrection(value controlValue) *pb.LedgerCommand {
	change := &pb.ConfigureAccountCommand{RequestId: r.getCorrectionID(value.Control), Participant: value.Participant}
	value.setControl(change)
	if value.IsForAllLedgers {
		change.LedgerCount = uint32(r.clusterLedgerCount)
	}
	command := buildConfiguration(change)
	command.Reapplication = &pb.Reapplication{KeepsChangedControls: true}
	return command
}

// classifyCorrections runs the corrections on state, counts them, and keeps those that are new.
func (r *ledgerReapplication) classifyCorrections(state ledgerCopy) (err error) {
	r.corrections, err = selectNewWrites(r.corrections, func(command *pb.LedgerCommand) (*pb.LedgerResult, error) {
		result, err := state.execute(command)
		if err == nil {
			r.addCorrectionResult(result)
		}
		return result, err
	})
	return err
}

func (r *ledgerReapplication) addCorrectionResult(result *pb.LedgerResult) {
	write := RejectedWrite{File: filepath.Join(r.directory, lossFileName), Kind: inheritedControlKind}
	r.result.addResult(write, result.Duplicate, result.Error)
}
