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
	changes   map[controlChange]bool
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
				history.changes[change] = true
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
			isKept := false
			if difference.isLessStrict {
				isKept, err = r.mayInheritNewRestriction(ctx, ledgers[:index], origin, difference.controlKey)
			}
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
	isLessStrict bool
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
			differences = append(differences, controlDifference{value, isLessStrict(value.Value, actual)})
		}
		isDecided[value.controlKey] = true
	}
	return differences
}

// mayInheritNewRestriction is false if the journals of all earlier ledgers, sources, show that no client has
// restricted key since the restore.
func (r *ledgerReapplication) mayInheritNewRestriction(
	ctx context.Context, sources []*ledgerReapplication, origin Manifest, key controlKey,
) (bool, error) {
	for _, source := range sources {
		history, err := source.readControlHistory(ctx, origin)
		if err == nil && source.newRestrictions == nil {
			source.newRestrictions, err = source.findNewRestrictions(history)
		}
		if err != nil || history.hasGap || source.newRestrictions[key] {
			return true, err
		}
	}
	return len(sources) < int(r.config.ID)-1, nil
}

// findNewRestrictions returns the restrictions in history that come neither from the ledger's file nor from a run.
func (r *ledgerReapplication) findNewRestrictions(history *controlHistory) (map[controlKey]bool, error) {
	isInFile, restrictions := map[controlChange]bool{}, map[controlKey]bool{}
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
	for change := range history.changes {
		if change.Value != 0 && !isInFile[change] && change.requestID != r.getCorrectionID(change.Control) {
			restrictions[change.controlKey] = true
		}
	}
	return restrictions, err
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
	return buildConfiguration(change)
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
