package access

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	permissionRead  = auth.PermissionRead
	permissionPost  = auth.PermissionPost
	permissionFunds = auth.PermissionFunds
	permissionAdmin = auth.PermissionAdmin
	permissionAny   = auth.AllPermissions
)

// operatorMethods has the permissions of which an operator needs one. A method that neither table lists, a newly added one
// included, is for operators and auditors with permissionRead if it is read-only, and else for operators with permissionAdmin.
var operatorMethods = map[string]auth.Permissions{
	"Deposit": permissionFunds, "DecideWithdrawal": permissionFunds, "DecideApproval": permissionFunds,
	"SubmitCycle": permissionPost, "SubmitCycles": permissionPost, "SubmitCycleStream": permissionPost,
	// A change of controls adds its participant, so its caller must be able to check the name first.
	"ListMembers": permissionRead | permissionAdmin,
}

// participantMethods is operatorMethods for the methods that every scope may call, on the data that Caller.ResolveFilter
// lets it select.
var participantMethods = map[string]auth.Permissions{
	"GetAccount": permissionRead, "ListAccounts": permissionRead, "WatchAccount": permissionRead,
	"GetObligation": permissionRead, "ListObligations": permissionRead, "WatchObligation": permissionRead,
	"GetCycle": permissionRead, "ListCycles": permissionRead, "WatchCycle": permissionRead,
	"GetBacking": permissionRead, "GetWithdrawal": permissionRead, "ListWithdrawals": permissionRead,
	"GetStatement": permissionRead, "GetDayStatement": permissionRead, "ListDays": permissionRead,
	"ListPayments": permissionRead, "ListPositions": permissionRead, "ListOpenLegs": permissionRead,
	"ExplainObligation": permissionRead, "GetFundingAdvice": permissionRead, "ListOperatorActions": permissionRead,
	"ListTokens":              permissionRead,
	"StreamParticipantEvents": permissionRead, "StreamFlatEvents": permissionRead,

	"PostObligation": permissionPost, "PostObligations": permissionPost, "CheckObligations": permissionPost,
	"AmendObligation": permissionPost, "CancelObligation": permissionPost, "HoldObligation": permissionPost,
	"ConfirmObligation": permissionPost, "LockLeg": permissionPost, "ClaimLeg": permissionPost,

	"PayObligation": permissionFunds, "Transfer": permissionFunds, "Withdraw": permissionFunds,
	"RequestWithdrawal": permissionFunds, "UpdateAccountSettings": permissionFunds,

	"MoveFunds": permissionFunds, "GetLiquidity": permissionRead,
	"PostTrade": permissionPost, "CancelTrade": permissionPost, "GetTrade": permissionRead, "ListTrades": permissionRead,

	"ConfigureParticipant": permissionAdmin, "IssueToken": permissionAdmin, "RevokeToken": permissionAdmin,

	"GetIdentity": permissionAny, "RenewToken": permissionAny, "GetNetwork": permissionAny,
	// AuthorizeWrite checks each item.
	"WriteBatch": permissionAny &^ permissionRead, "WriteStream": permissionAny &^ permissionRead,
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
	"GetWithdrawal": true, "ListWithdrawals": true, "ListApprovals": true,
	"GetTrade": true, "ListTrades": true, "GetLiquidity": true,
	"StreamLedgerEvents": true, "StreamParticipantEvents": true, "StreamFlatEvents": true,

	"GetClusterStatus": true, "GetNetwork": true, "GetIdentity": true, "RenewToken": true,
}

// NeedsResponseCheck reports whether each response of method must pass Session.RecheckResponse. That includes a newly
// added read-only method.
func NeedsResponseCheck(method string) bool { return !selfCheckedReads[method] && IsReadOnly(method) }

// ReadsCycles reports whether method reads the outcomes of cycles, which are due also while no ledger answers.
func ReadsCycles(method string) bool {
	return slices.Contains([]string{"GetCycle", "WatchCycle", "ListCycles", "StreamCycles"}, method)
}

// SeesEverything is true for an operator and an auditor. An auditor is admitted to no method that writes but AttestEvents.
func (c *Caller) SeesEverything() bool {
	return c.IsOperator() || c.Claims.Scope == auth.ScopeAuditor
}

// IsOperator reports whether the caller may write for every participant.
func (c *Caller) IsOperator() bool { return c.Claims.Scope == auth.ScopeOperator }

// IsDelegated reports whether another token has issued the caller's.
func (c *Caller) IsDelegated() bool { return len(c.Claims.AncestorIDs) > 0 }

// MayLockLegs reports whether the caller can be a participant's agent.
func (c *Caller) MayLockLegs() bool { return c.Claims.GetPermissions()&permissionPost != 0 }

// MayRead reports whether a response may show the state that a query would, beyond the effect of the caller's own write.
// It is true for a nil caller, which is the server itself.
func (c *Caller) MayRead() bool { return c == nil || c.Claims.GetPermissions()&permissionRead != 0 }

// AuthorizeMethod runs before the request of a call is read.
func (c *Caller) AuthorizeMethod(method string) *pb.Error {
	permissions, isAllowedScope := participantMethods[method]
	if !isAllowedScope && IsReadOnly(method) {
		permissions, isAllowedScope = cmp.Or(operatorMethods[method], permissionRead), c.SeesEverything()
	} else if method == "AttestEvents" {
		// An attestor must not be able to act for members, so it has an auditor's token. The ledger checks its name.
		if c.Claims.Scope == auth.ScopeAuditor {
			return nil
		}
		return pb.NewError(apierror.PermissionDenied, "method=%q needs an auditor's token, not one with scope=%s", method, c.Claims.Scope)
	} else if !isAllowedScope {
		permissions, isAllowedScope = cmp.Or(operatorMethods[method], permissionAdmin), c.IsOperator()
	}
	if isAllowedScope && c.Claims.GetPermissions()&permissions != 0 {
		return nil
	}
	description := fmt.Sprintf("method=%.64q", method)
	if !isAllowedScope || c.Claims.Scope == auth.ScopeAuditor {
		return c.newDenial(description)
	}
	return pb.NewError(apierror.PermissionDenied, "%s needs a token with one of permissions=%s, not only %s",
		description, permissions, c.Claims.GetPermissions())
}

// AuthorizeWrite checks the kind of one write, as for the method that sends it alone. ResolveOwner checks its participant.
func (c *Caller) AuthorizeWrite(write *pb.Write) *pb.Error {
	// A kind that is not listed needs an operator with permissionAdmin.
	method := "(unlisted)"
	switch write.GetKind().(type) {
	case nil:
		return nil
	case *pb.Write_Post:
		if write.GetPost().GetUrgent() {
			return c.authorizePayingPost("PostObligation", "urgent=true pays the debt at once")
		}
		// The hot path needs no table.
		if method = "PostObligation"; c.Claims.GetPermissions()&permissionPost != 0 {
			return nil
		}
	case *pb.Write_Amend:
		method = "AmendObligation"
	case *pb.Write_Cancel:
		method = "CancelObligation"
	case *pb.Write_Hold:
		method = "HoldObligation"
	case *pb.Write_Confirm:
		method = "ConfirmObligation"
	case *pb.Write_PostTrade:
		return c.authorizePayingPost("PostTrade", "a trade pays its counterparty as soon as it is matched")
	case *pb.Write_CancelTrade:
		if write.GetCancelTrade().GetRevoke() {
			return c.authorizePayingPost("CancelTrade", "revoke=true lets the trade settle")
		}
		method = "CancelTrade"
	case *pb.Write_Settings:
		method = "UpdateAccountSettings"
	case *pb.Write_Pay:
		method = "PayObligation"
	case *pb.Write_Transfer:
		method = "Transfer"
	case *pb.Write_Withdraw:
		method = "Withdraw"
	case *pb.Write_Deposit:
		method = "Deposit"
	case *pb.Write_RequestWithdrawal:
		method = "RequestWithdrawal"
	case *pb.Write_DecideWithdrawal:
		method = "DecideWithdrawal"
	case *pb.Write_DecideApproval:
		method = "DecideApproval"
	case *pb.Write_SetApprovalThreshold:
		method = "SetApprovalThreshold"
	}
	return c.AuthorizeMethod(method)
}

// authorizePayingPost requires the permission of method, and for reason also the permission to pay.
func (c *Caller) authorizePayingPost(method, reason string) *pb.Error {
	if err := c.AuthorizeMethod(method); err != nil {
		return err
	}
	if err := c.AuthorizeMethod("PayObligation"); err != nil {
		return pb.NewError(err.Code, "%s, and %s", reason, err.Message)
	}
	return nil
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
