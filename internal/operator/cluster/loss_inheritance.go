package cluster

import (
	"context"
	"math"

	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The values of controlKey.Control.
const (
	controlSelfLocking = "self_locking"
	controlSuspended   = "suspended"
	controlEscrowCap   = "escrow_cap"
)

var controlNames = []string{controlSelfLocking, controlSuspended, controlEscrowCap}

type controlKey struct {
	Participant string `json:"participant"`
	Control     string `json:"control"`
}

// controlValue is one control of one account.
type controlValue struct {
	controlKey
	// Value is a cap, or 1 for true. 0 is no restriction.
	Value           int64 `json:"value,string"`
	IsForAllLedgers bool  `json:"is_for_all_ledgers,omitempty"`
}

// isLessStrict compares two values of one control.
func isLessStrict(value, other int64) bool { return other != 0 && (value == 0 || value > other) }

func (v controlValue) setControl(change *pb.ConfigureAccountCommand) {
	switch v.Control {
	case controlSelfLocking:
		change.SelfLocking = new(v.Value != 0)
	case controlSuspended:
		change.Suspended = new(v.Value != 0)
	case controlEscrowCap:
		change.EscrowCap = &v.Value
	}
}

func buildConfiguration(change *pb.ConfigureAccountCommand) *pb.LedgerCommand {
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: change}}
}

// listControlValues returns the controls that change sets, without IsForAllLedgers.
func listControlValues(change *pb.ConfigureAccountCommand) (values []controlValue) {
	addValue := func(control string, value int64) {
		values = append(values, controlValue{controlKey: controlKey{change.Participant, control}, Value: value})
	}
	addFlag := func(control string, flag *bool) {
		if flag != nil && *flag {
			addValue(control, 1)
		} else if flag != nil {
			addValue(control, 0)
		}
	}
	if change == nil {
		return nil
	}
	addFlag(controlSelfLocking, change.SelfLocking)
	addFlag(controlSuspended, change.Suspended)
	if change.EscrowCap != nil {
		addValue(controlEscrowCap, *change.EscrowCap)
	}
	return values
}

// collectInheritance takes an event in which an added ledger has inherited an account's controls.
func (c *writeCollector) collectInheritance(event *pb.LedgerEvent) {
	for _, value := range listControlValues(deriveCommands(event, "")[0].GetConfigureAccount()) {
		if value.Value != 0 {
			c.inheritedControls = append(c.inheritedControls, value)
		}
	}
}

// readControlScopes sets IsForAllLedgers, which events omit, from the present accounts. If a control has changed since
// it was inherited, the repetition of that change sets its scope again.
func readControlScopes(ctx context.Context, ledger *replica.Client, values []controlValue) error {
	isForAllLedgers, page := map[controlKey]bool{}, &pb.AccountsQuery{Limit: math.MaxUint32}
	for hasPage := len(values) > 0; hasPage; hasPage = len(page.PageToken) > 0 {
		result, err := queryLedger(ctx, ledger, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Accounts{Accounts: page}})
		if err != nil {
			return err
		}
		for _, account := range result.Accounts {
			isForAllLedgers[controlKey{account.Participant, controlSelfLocking}] = account.SelfLockingOnAllLedgers
			isForAllLedgers[controlKey{account.Participant, controlSuspended}] = account.SuspendedOnAllLedgers
			isForAllLedgers[controlKey{account.Participant, controlEscrowCap}] = account.EscrowCapOnAllLedgers
		}
		page.PageToken = result.NextPageToken
	}
	for index, value := range values {
		values[index].IsForAllLedgers = isForAllLedgers[value.controlKey]
	}
	return nil
}
