package access

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// permissionSet has a bit for each permission. The first four concern the data that Caller.ResolveFilter lets the caller
// select.
type permissionSet uint8

const (
	permissionRead permissionSet = 1 << iota
	// permissionPost changes obligations, and locks and claims their legs.
	permissionPost
	// permissionFunds transfers and withdraws.
	permissionFunds
	// permissionConfigure changes the mandate to lock legs.
	permissionConfigure
	// permissionReadNetwork reads every participant's data, and the state of the cluster.
	permissionReadNetwork
	// permissionOperate writes for every participant, and administers the network.
	permissionOperate
)

func (c *Caller) hasAnyPermission(permissions permissionSet) bool {
	var granted permissionSet
	switch c.Claims.Scope {
	case auth.ScopeParticipant:
		granted = permissionRead | permissionPost | permissionFunds | permissionConfigure
	case auth.ScopeAuditor:
		granted = permissionRead | permissionReadNetwork
	case auth.ScopeOperator:
		granted = ^granted
	}
	return granted&permissions != 0
}

// participantMethods has the permissions of which each method needs one. Any other method, a newly added one included,
// needs permissionReadNetwork if it is read-only, and else permissionOperate.
var participantMethods = map[string]permissionSet{
	"GetAccount": permissionRead, "ListAccounts": permissionRead, "WatchAccount": permissionRead,
	"GetObligation": permissionRead, "ListObligations": permissionRead, "WatchObligation": permissionRead,
	"GetCycle": permissionRead, "ListCycles": permissionRead, "WatchCycle": permissionRead,
	"GetStatement": permissionRead, "GetDayStatement": permissionRead, "ListDays": permissionRead,
	"ListPayments": permissionRead, "ListPositions": permissionRead, "ListOpenLegs": permissionRead,
	"ExplainObligation": permissionRead, "GetFundingAdvice": permissionRead, "ListOperatorActions": permissionRead,
	"GetIdentity": permissionRead, "RenewToken": permissionRead, "ListTokens": permissionRead,
	"GetNetwork": permissionRead, "StreamParticipantEvents": permissionRead,

	"PostObligation": permissionPost, "PostObligations": permissionPost, "CheckObligations": permissionPost,
	"AmendObligation": permissionPost, "CancelObligation": permissionPost, "HoldObligation": permissionPost,
	"PayObligation": permissionPost, "LockLeg": permissionPost, "ClaimLeg": permissionPost,

	"Transfer": permissionFunds, "Withdraw": permissionFunds,
	"ConfigureParticipant": permissionConfigure,
	"ConfirmObligation":    permissionPost, "UpdateAccountSettings": permissionFunds,
	// AuthorizeWrite checks each item.
	"WriteBatch": permissionPost | permissionFunds, "WriteStream": permissionPost | permissionFunds,
}

// IsReadOnly reports whether method changes nothing.
func IsReadOnly(method string) bool {
	return method == "RenewToken" || slices.ContainsFunc([]string{"Get", "List", "Watch", "Stream", "Explain"},
		func(verb string) bool { return strings.HasPrefix(method, verb) })
}

// selfCheckedReads lists the read-only methods whose responses need no Session.RecheckResponse. All data of the first
// ones comes from a ledger, whose client rechecks the token. The others have no participant's data, and must work while
// no ledger does.
var selfCheckedReads = map[string]bool{
	"GetAccount": true, "ListAccounts": true, "WatchAccount": true, "GetStatement": true, "ListPositions": true,
	"GetObligation": true, "ListObligations": true, "WatchObligation": true, "ListPayments": true, "ListOpenLegs": true,
	"StreamLedgerEvents": true, "StreamParticipantEvents": true,

	"GetClusterStatus": true, "GetNetwork": true, "GetIdentity": true, "RenewToken": true,
}

// NeedsResponseCheck reports whether each response of method must pass Session.RecheckResponse. That includes a newly
// added read-only method.
func NeedsResponseCheck(method string) bool { return !selfCheckedReads[method] && IsReadOnly(method) }

// SeesEverything is true for an operator and an auditor. An auditor is admitted to no method that writes.
func (c *Caller) SeesEverything() bool { return c.hasAnyPermission(permissionReadNetwork) }

// IsOperator reports whether the caller may write for every participant.
func (c *Caller) IsOperator() bool { return c.hasAnyPermission(permissionOperate) }

// MayLockLegs reports whether the caller can be a participant's agent.
func (c *Caller) MayLockLegs() bool { return c.hasAnyPermission(permissionPost) }

// AuthorizeMethod runs before the request of a call is read.
func (c *Caller) AuthorizeMethod(method string) *pb.Error {
	permissions, isListed := participantMethods[method]
	if !isListed && IsReadOnly(method) {
		permissions = permissionReadNetwork
	} else if !isListed {
		permissions = permissionOperate
	}
	if c.hasAnyPermission(permissions) {
		return nil
	}
	return c.newDenial(fmt.Sprintf("method=%.64q", method))
}

// AuthorizeWrite checks the kind of one write. ResolveOwner checks its participant.
func (c *Caller) AuthorizeWrite(write *pb.Write) *pb.Error {
	permission, description := permissionPost, "a change of an obligation"
	switch write.GetKind().(type) {
	case *pb.Write_Transfer, *pb.Write_Withdraw:
		permission, description = permissionFunds, "a transfer or a withdrawal"
	case *pb.Write_Settings:
		permission, description = permissionFunds, "a change of an account's settings"
	case *pb.Write_Deposit:
		permission, description = permissionOperate, "a deposit"
	}
	if c.hasAnyPermission(permission) {
		return nil
	}
	return c.newDenial(description)
}

// AuthorizeControls checks which controls request changes.
func (c *Caller) AuthorizeControls(request *pb.ConfigureParticipantRequest) *pb.Error {
	if c.IsOperator() || request.Suspended == nil && request.EscrowCap == nil {
		return nil
	}
	return c.newDenial("a change of suspended or escrow_cap")
}

func (c *Caller) newDenial(description string) *pb.Error {
	return pb.NewError(apierror.PermissionDenied, "%s needs an operator's token, not one with scope=%s",
		description, c.Claims.Scope)
}
