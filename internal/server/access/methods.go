package access

import (
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// participantMethods lists what a participant's token may call. Any other
// method, a newly added one included, is for operators.
var participantMethods = map[string]bool{
	"PostObligation": true, "PostObligations": true, "AmendObligation": true, "CancelObligation": true,
	"PayObligation": true, "HoldObligation": true, "ListPayments": true, "ListPositions": true,
	"CheckObligations": true, "Transfer": true, "Withdraw": true, "WriteBatch": true, "WriteStream": true,
	"GetCycle": true, "ListCycles": true, "WatchCycle": true,
	"GetObligation": true, "ListObligations": true, "WatchObligation": true, "ExplainObligation": true,
	"GetAccount": true, "ListAccounts": true, "WatchAccount": true, "GetStatement": true,
	"ListOpenLegs": true, "LockLeg": true, "ClaimLeg": true, "StreamParticipantEvents": true,
	"GetIdentity": true, "GetNetwork": true, "ConfigureParticipant": true, "RenewToken": true, "ListTokens": true,
	"ListDays": true, "GetDayStatement": true, "ListOperatorActions": true, "GetFundingAdvice": true,
}

// IsReadOnly reports whether an auditor's token may call method.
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

// AuthorizeMethod is the only check of which methods a token may call. Its handler then checks the request's fields
// with the methods of Caller.
func (c *Caller) AuthorizeMethod(method string) *pb.Error {
	scope := c.Claims.Scope
	if scope == auth.ScopeOperator || scope == auth.ScopeAuditor && IsReadOnly(method) ||
		scope == auth.ScopeParticipant && participantMethods[method] {
		return nil
	}
	return pb.NewError(apierror.PermissionDenied, "method=%.64q needs an operator's token, not one with scope=%s", method, scope)
}
