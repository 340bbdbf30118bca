package gateway

import (
	"net/http"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

const (
	// maxSingleRequestBytes bounds a message that is not a batch. The largest is a
	// submission of 8 legs with 64 allocations each.
	maxSingleRequestBytes = 256 << 10
	// The calls that need no token carry only the names of services, symbols and files.
	maxAnonymousMessageBytes = 4 << 10
	maxAnonymousBodyBytes    = 16 << 10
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

// isReadOnly reports whether an auditor's token may call method.
func isReadOnly(method string) bool {
	return method == "RenewToken" || slices.ContainsFunc([]string{"Get", "List", "Watch", "Stream", "Explain"},
		func(verb string) bool { return strings.HasPrefix(method, verb) })
}

// callClass groups the methods that share limits.
type callClass int

const (
	classOrdinary callClass = iota
	// classBatch has large messages, and so fewer concurrent calls.
	classBatch
	// classSearch can scan a part of a group's history.
	classSearch
	// classUrgent is exempt from the rate limit, because a throttled lock or
	// claim could cost the participant its funds.
	classUrgent
	classCount
)

// maxConcurrentCalls bounds one participant's calls of each class on a gateway.
var maxConcurrentCalls = [classCount]int{classOrdinary: 1024, classBatch: 64, classSearch: 16, classUrgent: 4096}

func classifyMethod(method string) callClass {
	switch method {
	case "PostObligations", "WriteBatch", "WriteStream", "SubmitCycles", "SubmitCycleStream", "AddMembers",
		"CheckObligations":
		return classBatch
	case "ListObligations", "ListCycles", "GetStatement", "ExplainObligation", "ListTokens",
		"ListPayments", "ListPositions":
		return classSearch
	case "ListDays", "GetDayStatement", "ListOperatorActions", "GetFundingAdvice":
		return classSearch
	case "LockLeg", "ClaimLeg":
		return classUrgent
	}
	return classOrdinary
}

func getMaxRequestBytes(procedure string) int {
	if classifyMethod(path.Base(procedure)) == classBatch {
		return contract.MaxRequestBytes
	}
	return maxSingleRequestBytes
}

func getSizeLimit(spec connect.Spec) []connect.HandlerOption {
	return []connect.HandlerOption{limitMessages(getMaxRequestBytes(spec.Procedure))}
}

func getBodyLimits(request *http.Request) bodyLimits {
	service, method := path.Split(request.URL.Path)
	if service != "/"+cervanev1connect.ClearingServiceName+"/" {
		return bodyLimits{maxBytes: maxAnonymousBodyBytes, stallTimeout: bodyStallTimeout}
	}
	return bodyLimits{
		maxBytes: int64(getMaxRequestBytes(method)),
		// Connect refuses these methods over HTTP/1, whose server then discards the body.
		isStream:     request.ProtoMajor == 2 && (method == "WriteStream" || method == "SubmitCycleStream"),
		stallTimeout: bodyStallTimeout,
	}
}
