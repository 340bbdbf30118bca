package accounts

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ControlSet is a bit set of an account's controls.
type ControlSet uint8

const (
	controlSelfLocking ControlSet = 1 << iota
	controlSuspended
	controlEscrowCap
)

func (s *ControlSet) setControl(control ControlSet, isIncluded bool) {
	*s &^= control
	if isIncluded {
		*s |= control
	}
}

// ChangeControls sets the controls that are present in command.
func (a *Account) ChangeControls(command *pb.ConfigureAccountCommand) {
	isForAllLedgers := command.LedgerCount != 0
	if command.SelfLocking != nil {
		a.selfLocking = *command.SelfLocking
		a.allLedgerControls.setControl(controlSelfLocking, isForAllLedgers && a.selfLocking)
	}
	if command.Suspended != nil {
		a.suspended = *command.Suspended
		a.allLedgerControls.setControl(controlSuspended, isForAllLedgers && a.suspended)
	}
	if command.EscrowCap != nil {
		a.escrowCap = *command.EscrowCap
		a.allLedgerControls.setControl(controlEscrowCap, isForAllLedgers && a.escrowCap != 0)
	}
}

// LoadControls replaces the controls with those of source.
func (a *Account) LoadControls(source *pb.Account) {
	a.selfLocking, a.suspended, a.escrowCap = source.SelfLocking, source.Suspended, source.EscrowCap
	a.allLedgerControls.setControl(controlSelfLocking, source.SelfLockingOnAllLedgers)
	a.allLedgerControls.setControl(controlSuspended, source.SuspendedOnAllLedgers)
	a.allLedgerControls.setControl(controlEscrowCap, source.EscrowCapOnAllLedgers)
}

// GetPresentControls returns the controls that command sets.
func GetPresentControls(command *pb.ConfigureAccountCommand) (controls ControlSet) {
	controls.setControl(controlSelfLocking, command.SelfLocking != nil)
	controls.setControl(controlSuspended, command.Suspended != nil)
	controls.setControl(controlEscrowCap, command.EscrowCap != nil)
	return controls
}

// IsSuspended reports whether no leg may be paid by or to the account.
func (a *Account) IsSuspended() bool { return a.suspended }

// IsSelfLocking is true if the participant has given no mandate.
func (a *Account) IsSelfLocking() bool { return a.selfLocking }

// GetEscrowCap returns the limit of the reserved and escrowed funds, or 0 for none.
func (a *Account) GetEscrowCap() int64 { return a.escrowCap }
