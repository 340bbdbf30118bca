package verify

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// gatewayAllowanceMS is how much later than the outcome bound, which starts at admission, a gateway may reply.
const gatewayAllowanceMS = 15_000

// submission joins the ledgers' facts about one submission ID with what clients were told.
type submission struct {
	attempts []*attempt
	// outcome is from the first final reply, and reason and cycleID from the first refusal that has them.
	outcome                 pb.CycleStatus
	reason                  pb.RefusalReason
	cycleID                 string
	isRequested, isStreamed bool
	// isDerivedRefusal is true if some refusal was reported without the shard.
	isDerivedRefusal bool
	// polledAt is the end of the first GetCycle that gave the outcome, or 0.
	polledAt time.Duration
	// answeredAtMS is the ledger time at which the outcome was given without the shard, or 0.
	answeredAtMS int64
}

func (v *verifier) getSubmission(id string) *submission {
	if v.submissions[id] == nil {
		v.submissions[id] = &submission{}
	}
	return v.submissions[id]
}

// findClaimedAttempt returns an attempt with at least one claimed leg, or nil.
func (s *submission) findClaimedAttempt() *attempt {
	for _, attempt := range s.attempts {
		if attempt.countLegs((*leg).isClaimed) > 0 {
			return attempt
		}
	}
	return nil
}

func isFinalStatus(status pb.CycleStatus) bool {
	return status >= pb.CycleStatus_CYCLE_STATUS_SETTLED
}

func (v *verifier) getOutcomeBoundMS(hopCount int, staggerMS int64) int64 {
	return v.network.FirstTimeoutMs + int64(hopCount-1)*max(staggerMS, v.network.MinStaggerMs) + releaseBoundMS +
		gatewayAllowanceMS
}

func (v *verifier) checkSubmitReply(entry *record.Entry) {
	request := entry.Request.(*pb.CycleSubmission)
	submission := v.getSubmission(request.SubmissionId)
	submission.isRequested = true
	cycle, _ := entry.Response.(*pb.Cycle)
	elapsedMS := (entry.End - entry.Start).Milliseconds()
	boundMS := v.getOutcomeBoundMS(len(request.Legs), cycle.GetStaggerMs())
	isInTime := isFinalStatus(cycle.GetStatus()) && elapsedMS <= boundMS
	isExcepted := !isInTime && cycle != nil && slices.ContainsFunc(request.Legs, func(leg *pb.Leg) bool {
		return isExplainedByOutage(v.getLedger(leg.Ledger).clientOutages, entry.Start.Milliseconds()+boundMS,
			entry.End.Milliseconds())
	}) && (cycle.Status == pb.CycleStatus_CYCLE_STATUS_IN_DOUBT || isFinalStatus(cycle.Status))
	if isExcepted {
		v.Coverage["exception: outcomes late or IN_DOUBT during a whole-ledger outage"]++
	}
	v.recordMaximum("slowest reply to a submission, ms", elapsedMS)
	v.expectCondition(OutcomeBound, isInTime || isExcepted,
		"submission=%s sent at %s has status=%s error=%v after %d ms; the bound is %d ms",
		request.SubmissionId, entry.Start, cycle.GetStatus(), entry.Error, elapsedMS, boundMS)
	if cycle == nil {
		return
	}
	v.checkReportedCycle(entry, cycle)
	if attempt := submission.findClaimedAttempt(); attempt != nil {
		v.expectCondition(RequestedEffects, matchesRequest(attempt, request), "submission {%v} was settled as %+v",
			request, attempt.legs)
	}
}

func matchesRequest(attempt *attempt, request *pb.CycleSubmission) bool {
	for index, actual := range attempt.legs {
		if !slices.ContainsFunc(request.Legs, func(expected *pb.Leg) bool {
			return expected.Payer == actual.payer && expected.Payee == actual.payee &&
				expected.Ledger == attempt.terms.Ledgers[index]
		}) {
			return false
		}
	}
	return attempt.terms.Amount == request.Amount && len(attempt.legs) == len(request.Legs)
}

// checkReportedCycle compares one report of a cycle, from any method, with earlier ones and with the ledgers.
func (v *verifier) checkReportedCycle(entry *record.Entry, cycle *pb.Cycle) {
	if !isFinalStatus(cycle.Status) {
		return
	}
	submission := v.getSubmission(cycle.SubmissionId)
	if submission.outcome == pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED {
		submission.outcome = cycle.Status
	}
	if cycle.Status == pb.CycleStatus_CYCLE_STATUS_REFUSED {
		v.checkRefusal(entry, cycle, submission)
	}
	if entry.Method == "GetCycle" && submission.polledAt == 0 {
		submission.polledAt = entry.End
	}
	v.expectCondition(OutcomeStability, cycle.Status == submission.outcome,
		"submission=%s was %s (%s), but %s reports %s (%s) at %s",
		cycle.SubmissionId, submission.outcome, submission.reason, entry.Method, cycle.Status, cycle.Reason, entry.End)
	claimed := submission.findClaimedAttempt()
	if cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED {
		v.checkSettledCycle(entry, cycle, claimed)
		return
	}
	isConsistent := claimed == nil && cycle.Status == pb.CycleStatus_CYCLE_STATUS_REFUSED
	if cycle.Status == pb.CycleStatus_CYCLE_STATUS_REFUNDED {
		isConsistent = claimed == nil && slices.ContainsFunc(submission.attempts, func(attempt *attempt) bool {
			isRefunded := func(l *leg) bool { return l.state == pb.LegState_LEG_STATE_REFUNDED }
			return attempt.countLegs(isRefunded) == len(attempt.legs)
		})
	}
	v.expectCondition(OutcomeStability, isConsistent,
		"%s reports submission=%s as %s (%s) at %s, which its legs contradict",
		entry.Method, cycle.SubmissionId, cycle.Status, cycle.Reason, entry.End)
}

// checkRefusal requires that only a refusal from the shard has a reason and a cycle ID, and that those never change.
func (v *verifier) checkRefusal(entry *record.Entry, cycle *pb.Cycle, submission *submission) {
	submission.reason, submission.cycleID = cmp.Or(submission.reason, cycle.Reason), cmp.Or(submission.cycleID, cycle.CycleId)
	submission.isDerivedRefusal = submission.isDerivedRefusal || cycle.IsDerived
	hasReason := cycle.Reason != pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	isConsistent := !hasReason && cycle.CycleId == ""
	if !cycle.IsDerived {
		// A refusal whose history has expired has no cycle ID.
		isConsistent = hasReason && cycle.Reason == submission.reason && (cycle.CycleId == "" || cycle.CycleId == submission.cycleID)
	}
	v.expectCondition(OutcomeStability, isConsistent,
		"%s reports submission=%s with is_derived=%t reason=%s cycle_id=%q at %s; the shard gave reason=%s cycle_id=%q",
		entry.Method, cycle.SubmissionId, cycle.IsDerived, cycle.Reason, cycle.CycleId, entry.End, submission.reason,
		submission.cycleID)
}

func (v *verifier) checkSettledCycle(entry *record.Entry, cycle *pb.Cycle, claimed *attempt) {
	if !v.expectCondition(SettledDurability, claimed != nil &&
		hex.EncodeToString(claimed.terms.Hashlock) == cycle.CycleId && claimed.terms.Amount == cycle.Amount,
		"%s reports submission=%s as SETTLED with cycle_id=%s amount=%d, which no ledger has claimed",
		entry.Method, cycle.SubmissionId, cycle.CycleId, cycle.Amount) {
		return
	}
	for index := range claimed.legs {
		leg := &claimed.legs[index]
		futureCursor := v.getLedger(claimed.terms.Ledgers[index]).timeline.getFutureCursor(entry.End)
		v.expectCondition(SettledDurability, leg.isClaimed() && leg.cursor < futureCursor,
			"%s reports submission=%s as SETTLED at %s, before cursor=%d, but a leg is %+v",
			entry.Method, cycle.SubmissionId, entry.End, futureCursor, *leg)
	}
}

// checkConflictingSubmit allows one answer besides ID_CONFLICT. Only a shard binds an ID, so a reuse is refused instead
// if the shard has not got one of the two uses, and has started the other on no reachable ledger.
func (v *verifier) checkConflictingSubmit(entry *record.Entry) {
	if !entry.IsDefinite() {
		return
	}
	request := entry.Request.(*pb.CycleSubmission)
	submission := v.getSubmission(request.SubmissionId)
	cycle, _ := entry.Response.(*pb.Cycle)
	const unavailable = pb.RefusalReason_REFUSAL_REASON_COORDINATOR_UNAVAILABLE
	isRefusedAgain := cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_REFUSED &&
		submission.outcome == pb.CycleStatus_CYCLE_STATUS_REFUSED &&
		(cycle.IsDerived || submission.isDerivedRefusal || cycle.Reason == unavailable)
	v.expectCondition(Idempotency, entry.Error.GetCode() == pb.ErrorCode_ERROR_CODE_ID_CONFLICT || isRefusedAgain,
		"submission=%s was %s (%s); reused with amount=%d from %s to %s it got {%v} error=%v, expected ID_CONFLICT",
		request.SubmissionId, submission.outcome, submission.reason, request.Amount, entry.Start,
		entry.End, cycle, entry.Error)
}

func (v *verifier) checkCycleStream(entry *record.Entry) {
	response := entry.Response.(*pb.StreamCyclesResponse)
	if v.shards[response.Shard] == nil {
		v.shards[response.Shard] = &shardProgress{}
	}
	shard := v.shards[response.Shard]
	shard.addMessage(entry.End, response.TimeMs)
	for _, cycle := range response.Cycles {
		submission := v.getSubmission(cycle.SubmissionId)
		v.expectCondition(Streams, !submission.isStreamed && response.Cursor > shard.cursor,
			"shard=%d repeats submission=%s at cursor=%d", response.Shard, cycle.SubmissionId, response.Cursor)
		submission.isStreamed = true
		v.checkReportedCycle(entry, cycle)
		if strings.HasPrefix(cycle.SubmissionId, finderPrefix) {
			v.checkFinderCycle(shard, cycle)
		}
	}
	shard.cursor = max(shard.cursor, response.Cursor)
}

func (v *verifier) checkSubmissions() {
	for id, submission := range v.submissions {
		origin := "submitted"
		if strings.HasPrefix(id, finderPrefix) {
			origin = "finder"
			v.expectCondition(FinderCycles, submission.isStreamed,
				"submission=%s has legs, but its shard streamed no outcome", id)
		} else if v.isOfThisRun(id) {
			v.expectCondition(RequestedEffects, submission.isRequested,
				"submission=%s exists, but no permitted call submitted it", id)
		}
		claimedCount := 0
		for _, attempt := range submission.attempts {
			claimedCount += min(attempt.countLegs((*leg).isClaimed), 1)
		}
		v.expectCondition(Idempotency, claimedCount <= 1, "submission=%s was settled %d times", id, claimedCount)
		reason := strings.TrimSuffix(strings.TrimPrefix(submission.reason.String(), "REFUSAL_REASON_"), "UNSPECIFIED")
		outcome := strings.TrimPrefix(submission.outcome.String(), "CYCLE_STATUS_")
		v.Coverage[fmt.Sprintf("cycles: %s %s %s", origin, outcome, reason)]++
	}
}
