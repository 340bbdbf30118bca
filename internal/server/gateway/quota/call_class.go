package quota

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
		"ListPayments", "ListPositions", "ListTrades":
		return classSearch
	case "ListDays", "GetDayStatement", "ListOperatorActions", "GetFundingAdvice":
		return classSearch
	case "LockLeg", "ClaimLeg":
		return classUrgent
	}
	return classOrdinary
}

// IsBatchMethod reports whether the messages of method carry many items.
func IsBatchMethod(method string) bool { return classifyMethod(method) == classBatch }

// IsUrgentMethod reports whether a call of method must not be throttled.
func IsUrgentMethod(method string) bool { return classifyMethod(method) == classUrgent }
