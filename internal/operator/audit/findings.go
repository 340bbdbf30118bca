package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
)

// check is one rule whose failure breaks a promise.
type check uint8

const (
	checkBalances check = iota
	checkReserved
	checkSetOff
	checkFinalState
	checkDebt
	checkLegTransition
	checkRing
	checkSecret
	checkTimeout
	checkAllOrNothing
	checkSingleAttempt
	checkEscrowBound
	checkReservationBound
	checkStream
	checkReread
	checkAcknowledgedWrite
	checkAcceptedLoss
	checkSettledOutcome
	checkUnsettledOutcome
	checkOutcomeStable
	checkOutcomeBound
	checkCount
)

var checkTable = [checkCount]struct {
	name    string
	promise Promise
}{
	checkBalances:          {"balances", PromiseConservation},
	checkReserved:          {"reserved_within_balance", PromiseConservation},
	checkSetOff:            {"set_off", PromiseConservation},
	checkFinalState:        {"final_state", PromiseConservation},
	checkDebt:              {"debt", PromiseConservation},
	checkLegTransition:     {"leg_transition", PromiseAtomicity},
	checkRing:              {"closed_ring", PromiseAtomicity},
	checkSecret:            {"secret", PromiseAtomicity},
	checkTimeout:           {"timeout", PromiseAtomicity},
	checkAllOrNothing:      {"all_or_nothing", PromiseAtomicity},
	checkSingleAttempt:     {"single_attempt", PromiseAtomicity},
	checkEscrowBound:       {"escrow_bound", PromiseRelease},
	checkReservationBound:  {"reservation_bound", PromiseRelease},
	checkStream:            {"gapless_stream", PromiseDurability},
	checkReread:            {"reread", PromiseDurability},
	checkAcknowledgedWrite: {"acknowledged_write", PromiseDurability},
	checkAcceptedLoss:      {"accepted_loss", PromiseDurability},
	checkSettledOutcome:    {"settled_outcome", PromiseDurability},
	checkUnsettledOutcome:  {"unsettled_outcome", PromiseOutcome},
	checkOutcomeStable:     {"outcome_stable", PromiseOutcome},
	checkOutcomeBound:      {"outcome_bound", PromiseOutcome},
}

// maxMessagesPerCheck bounds the report. One fault tends to repeat on every cycle.
const maxMessagesPerCheck = 10

// findings collects violations and missed bounds. Whether a missed bound is a
// violation is decided at the end, when every outage is known.
type findings struct {
	mutex sync.Mutex
	FindingList
}

// FindingList holds the findings of one auditor. Counts and Messages are indexed by check.
type FindingList struct {
	Counts                                  [checkCount]int
	Messages                                [checkCount][]string
	Overdue, LateOutcomes, LateReservations []MissedBound
	UntimedOutcomes                         []string
	UnpaidLegs                              []UnpaidLeg
}

func (f *findings) addList(other *FindingList) {
	for index, messages := range other.Messages {
		f.Counts[index] += other.Counts[index]
		messages = slices.Concat(f.Messages[index], messages)
		f.Messages[index] = messages[:min(len(messages), maxMessagesPerCheck)]
	}
	f.Overdue, f.LateOutcomes = append(f.Overdue, other.Overdue...), append(f.LateOutcomes, other.LateOutcomes...)
	f.LateReservations = append(f.LateReservations, other.LateReservations...)
	f.UntimedOutcomes = append(f.UntimedOutcomes, other.UntimedOutcomes...)
	f.UnpaidLegs = append(f.UnpaidLegs, other.UnpaidLegs...)
}

func (f *findings) addFinding(failed check, format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.Counts[failed]++
	if len(f.Messages[failed]) < maxMessagesPerCheck {
		f.Messages[failed] = append(f.Messages[failed], fmt.Sprintf(format, arguments...))
	}
}

func (f *findings) addOverdue(missed MissedBound) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.Overdue = append(f.Overdue, missed)
}

func (f *findings) addLateOutcome(missed MissedBound) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.LateOutcomes = append(f.LateOutcomes, missed)
}

func (f *findings) addUntimedOutcome(submissionID string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.UntimedOutcomes = append(f.UntimedOutcomes, submissionID)
}

func (f *findings) addUnpaidLegs(legs []UnpaidLeg) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.UnpaidLegs = append(f.UnpaidLegs, legs...)
}

func (f *findings) addLateReservation(missed MissedBound) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.LateReservations = append(f.LateReservations, missed)
}

// checkLateReservations excuses only an outage of the reservation's own ledger, because a lease awaits no other.
func (f *findings) checkLateReservations(end *historyEnd) {
	outages := slices.DeleteFunc(slices.Clone(end.outages),
		func(outage Outage) bool { return outage.Kind != OutageLedger })
	for _, missed := range f.LateReservations {
		if outages.explainDelay(missed, false) == "" {
			f.addFinding(checkReservationBound,
				"cycle_id=%s leg_index=%d on ledger=%d is reserved %d ms after bound_ms=%d",
				missed.CycleID, missed.LegIndex, missed.Ledger, missed.ObservedAtMS-missed.BoundMS, missed.BoundMS)
		}
	}
}

func (f *findings) getViolationCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	total := 0
	for _, count := range f.Counts {
		total += count
	}
	return total
}

func (f *findings) finishReport(end *historyEnd, report *Report) {
	report.Overdue = f.explainMissedBounds(f.Overdue, checkEscrowBound, end)
	report.LateOutcomes = f.explainMissedBounds(f.LateOutcomes, checkOutcomeBound, end)
	report.UnpaidLegs = slices.SortedFunc(slices.Values(f.UnpaidLegs), func(a, b UnpaidLeg) int {
		return cmp.Or(cmp.Compare(a.Payee, b.Payee), cmp.Compare(a.Ledger, b.Ledger), cmp.Compare(a.CycleID, b.CycleID))
	})
	report.UntimedOutcomes = slices.Sorted(slices.Values(f.UntimedOutcomes))
	f.checkLateReservations(end)
	report.Passed = f.getViolationCount() == 0
	promises := []Promise{PromiseConservation, PromiseAtomicity, PromiseRelease, PromiseDurability, PromiseOutcome}
	for _, promise := range promises {
		verdict := Verdict{Promise: promise}
		for index, entry := range checkTable {
			if entry.promise != promise {
				continue
			}
			verdict.ViolationCount += f.Counts[index]
			for _, message := range f.Messages[index] {
				verdict.Violations = append(verdict.Violations, Violation{Check: entry.name, Message: message})
			}
		}
		verdict.Passed = verdict.ViolationCount == 0
		report.Promises = append(report.Promises, verdict)
	}
}

func (f *findings) explainMissedBounds(cases []MissedBound, bound check, end *historyEnd) []MissedBound {
	cases = append([]MissedBound{}, cases...) // Not nil, so that JSON shows an empty list.
	slices.SortFunc(cases, func(a, b MissedBound) int {
		return cmp.Or(cmp.Compare(a.BoundMS, b.BoundMS), cmp.Compare(a.SubmissionID, b.SubmissionID),
			cmp.Compare(a.CycleID, b.CycleID), cmp.Compare(a.LegIndex, b.LegIndex))
	})
	fates := newFateIndex(f.Overdue, end)
	for index := range cases {
		missed := &cases[index]
		missed.Explanation = end.outages.explainDelay(*missed, bound == checkOutcomeBound)
		if missed.Explanation == "" {
			f.addFinding(bound, "%s, and no injected outage explains it", missed.Describe())
		} else if ledger := fates.findInformedLedger(*missed); ledger != 0 {
			missed.Explanation = ""
			f.addFinding(bound, "%s, although ledger=%d could tell its fate", missed.Describe(), ledger)
		}
	}
	return cases
}

// Describe returns the case as one line, without its explanation.
func (m MissedBound) Describe() string {
	subject, resolved, unresolved := fmt.Sprintf("submission_id=%q",
		m.SubmissionID), "got its outcome", "had no outcome"
	if m.CycleID != "" {
		subject = fmt.Sprintf("cycle_id=%s leg_index=%d on ledger=%d", m.CycleID, m.LegIndex, m.Ledger)
		resolved, unresolved = "was released", "was still locked"
	}
	if !m.Resolved {
		resolved = unresolved
	}
	return fmt.Sprintf("%s %s %d ms after bound_ms=%d", subject, resolved, m.ObservedAtMS-m.BoundMS, m.BoundMS)
}
