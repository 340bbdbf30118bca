package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// idChangedControls is a kind of used ID on an added ledger: a participant. Its digest is the accounts.ControlSet that
// commands have set since the inheritance.
const idChangedControls = 'C'

// inheritance is the state by which an added ledger gets the controls that were set for all ledgers.
// See journal/decisions/inherited-controls.md.
type inheritance struct {
	// announcedLedgerCount is the highest number of a ledger that may have read this ledger's controls.
	announcedLedgerCount  uint32
	hasBegun, hasFinished bool
}

// isAwaitingControls is false for a ledger that opened accounts under the rules of version 2.
func (l *Ledger) isAwaitingControls() bool {
	return l.config.IsAdded && !l.inheritance.hasFinished && (l.inheritance.hasBegun || l.accounts.GetCount() == 1)
}

// checkControlsInherited returns a rejection while the ledger may not open an account. Every write needs one.
func (l *Ledger) checkControlsInherited() *pb.LedgerResult {
	if l.version < machine.VersionInheritedControls || !l.isAwaitingControls() {
		return nil
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"ledger=%d has yet to inherit the members' controls, for which every earlier ledger must answer", l.config.ID)
}

func (l *Ledger) announceLedger(number uint32) *pb.LedgerResult {
	l.inheritance.announcedLedgerCount = max(l.inheritance.announcedLedgerCount, number)
	return accepted
}

// checkLedgerCount refuses a change for all ledgers that an added ledger would neither receive nor inherit.
func (l *Ledger) checkLedgerCount(ledgerCount uint32) *pb.LedgerResult {
	if ledgerCount == 0 || ledgerCount >= l.inheritance.announcedLedgerCount {
		return nil
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the change is for ledger_count=%d, but the cluster has grown to %d; repeat it",
		ledgerCount, l.inheritance.announcedLedgerCount)
}

// inheritControls ignores a command that follows the last one, which could undo a later change.
func (l *Ledger) inheritControls(command *pb.InheritControlsCommand) *pb.LedgerResult {
	if !l.isAwaitingControls() {
		return &pb.LedgerResult{Duplicate: true}
	}
	l.inheritance.hasBegun = true
	for _, source := range command.Accounts {
		if l.accounts.FindNumber(source.Participant) != compact.None {
			continue
		}
		number := l.accounts.AddAccount(source.Participant)
		l.emitAccountOpened(number)
		l.accounts.ModifyAccount(number).LoadControls(source)
		l.emitAccount(number, false)
	}
	l.inheritance.hasFinished = command.IsLast
	return accepted
}

// configureUnlessChanged is configureAccountOnce that implements pb.Reapplication.keeps_changed_controls.
func (l *Ledger) configureUnlessChanged(command *pb.LedgerCommand) *pb.LedgerResult {
	if l.version < machine.VersionChangedControls || !l.inheritance.hasFinished {
		return l.configureAccountOnce(command)
	}
	change := command.GetConfigureAccount()
	key, controls := machine.NewIDKey(idChangedControls, "", change.Participant), uint64(accounts.GetPresentControls(change))
	changed, _ := l.history.GetID(key)
	if command.GetReapplication().GetKeepsChangedControls() && changed.Digest&controls != 0 {
		return &pb.LedgerResult{Duplicate: true}
	}
	result := l.configureAccountOnce(command)
	if result.Error == nil && !result.Duplicate {
		l.history.PutID(key, machine.IDRecord{Digest: changed.Digest | controls})
	}
	return result
}

// configureAccountOnce leaves ledger_count out of the request's digest, because a repetition may have another one.
func (l *Ledger) configureAccountOnce(command *pb.LedgerCommand) *pb.LedgerResult {
	change := command.GetConfigureAccount()
	ledgerCount := change.LedgerCount
	change.LedgerCount = 0
	isInherited := l.version >= machine.VersionInheritedChanges && command.GetReapplication().GetIsInherited()
	result := l.applyOnce(command, func() *pb.LedgerResult {
		change.LedgerCount = ledgerCount
		return l.configureAccount(change, isInherited)
	})
	if l.version >= machine.VersionControlLedgerCount && ledgerCount != 0 && result.Error == nil && !result.Duplicate {
		// A gateway keeps a repetition from the ledgers that are added later, which inherit the change.
		key := machine.NewIDKey(idRequest, change.Participant, change.RequestId)
		record, _ := l.history.GetID(key)
		record.Detail = ledgerCount
		l.history.PutID(key, record)
	}
	return result
}
