package verify

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
	"github.com/cervane/cervane/test/longtest"
)

// corruption changes one entry, and reports whether the entry was one that it applies to.
type corruption func(*record.Entry) bool

const droppedLabel record.Label = "dropped"

// verifyCorrupted verifies the stored record of a real run, after corrupt has changed every entry that it applies to.
func verifyCorrupted(t *testing.T, corrupt corruption) (report *Report, corruptedCount int) {
	t.Helper()
	var entries []*record.Entry
	err := record.NewFileSource("testdata/passing.record")(func(record.Label) bool { return true },
		func(entry *record.Entry) {
			if corrupt(entry) {
				corruptedCount++
			}
			entries = append(entries, entry)
		})
	if err != nil {
		t.Fatal(err)
	}
	report, err = VerifyRecord(func(selectLabel func(record.Label) bool, handle func(*record.Entry)) error {
		for _, entry := range entries {
			if entry.Label != droppedLabel && selectLabel(entry.Label) {
				handle(entry)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return report, corruptedCount
}

// corruptResponses applies change to each response of type Response that has the label.
func corruptResponses[Response any](label record.Label, change func(*record.Entry, Response)) corruption {
	return func(entry *record.Entry) bool {
		response, matches := entry.Response.(Response)
		matches = matches && entry.Label == label
		if matches {
			change(entry, response)
		}
		return matches
	}
}

// corruptLegs applies change to each streamed transition of a cycle's first leg to state.
func corruptLegs(state pb.LegState, change func(*pb.LedgerEvent, *pb.LegEvent)) corruption {
	return corruptResponses(record.LedgerStream, func(_ *record.Entry, batch *pb.LedgerEventBatch) {
		for _, event := range batch.Events {
			if leg := event.GetLeg(); leg != nil && leg.Status.State == state && leg.Status.LegIndex == 0 {
				change(event, leg)
			}
		}
	})
}

func corruptSettings(change func(*pb.Account)) corruption {
	return corruptResponses(record.LedgerStream, func(_ *record.Entry, batch *pb.LedgerEventBatch) {
		for _, event := range batch.Events {
			if account := event.GetAccount(); account != nil {
				change(account)
			}
		}
	})
}

func dropEntries(label record.Label, method string) corruption {
	return func(entry *record.Entry) bool {
		matches := entry.Label == label && entry.Method == method
		if matches {
			entry.Label = droppedLabel
		}
		return matches
	}
}

func replaceErrors(label record.Label, replacement *pb.Error) corruption {
	return func(entry *record.Entry) bool {
		if entry.Label == label {
			entry.Error = replacement
		}
		return entry.Label == label
	}
}

const claimed, locked = pb.LegState_LEG_STATE_CLAIMED, pb.LegState_LEG_STATE_LOCKED

func refundLeg(_ *pb.LedgerEvent, leg *pb.LegEvent) {
	leg.Status.State = pb.LegState_LEG_STATE_REFUNDED
}

func setStatus(status pb.CycleStatus) func(*record.Entry, *pb.Cycle) {
	return func(_ *record.Entry, cycle *pb.Cycle) { cycle.Status = status }
}

func delayEntry[Response any](entry *record.Entry, _ Response) {
	entry.Start += time.Second
	entry.End += time.Second
}

var corruptionCases = []struct {
	name            string
	expectedPromise Promise
	corrupt         corruption
}{
	{"claim credits too much", Conservation, corruptLegs(claimed, func(_ *pb.LedgerEvent, leg *pb.LegEvent) {
		leg.Credited++
	})},
	{"final balance differs", Conservation, corruptResponses(record.FinalRead,
		func(_ *record.Entry, r *pb.ListAccountsResponse) { r.Accounts[0].Balance++ })},
	{"ledger total differs", Conservation, corruptResponses(record.Call, func(_ *record.Entry, r *pb.ClusterStatus) {
		r.Ledgers[0].Status.EscrowTotal++
	})},
	{"deposits do not cover the locks", Solvency, corruptResponses(record.LedgerStream, func(
		_ *record.Entry, batch *pb.LedgerEventBatch,
	) {
		for _, event := range batch.Events {
			if transfer := event.GetTransfer(); transfer.GetPayer() == issuer {
				transfer.Amount = 1
			}
		}
	})},
	{"one leg is refunded", Atomicity, corruptLegs(claimed, refundLeg)},
	{"payer is not paid", NoLoss, corruptLegs(claimed, refundLeg)},
	{"escrow stays locked", ReleaseBound, corruptLegs(claimed, func(_ *pb.LedgerEvent, leg *pb.LegEvent) {
		leg.Status.State = locked
	})},
	{"release is late", ReleaseBound, corruptLegs(claimed, func(event *pb.LedgerEvent, _ *pb.LegEvent) {
		event.TimeMs += 60_000
	})},
	{"SETTLED has a refunded leg", SettledDurability, corruptLegs(claimed, refundLeg)},
	{"SETTLED precedes the claims", SettledDurability, corruptResponses(record.Submit,
		func(entry *record.Entry, _ *pb.Cycle) { entry.End = entry.Start })},
	{"restart changes the history", SettledDurability, corruptResponses(record.LedgerReread,
		func(_ *record.Entry, batch *pb.LedgerEventBatch) { batch.EscrowTotal++ })},
	{"outcome is late", OutcomeBound, corruptResponses(record.Submit, func(entry *record.Entry, _ *pb.Cycle) {
		entry.End += time.Minute
	})},
	{"IN_DOUBT without an outage", OutcomeBound, corruptResponses(record.Submit,
		setStatus(pb.CycleStatus_CYCLE_STATUS_IN_DOUBT))},
	{"settled cycle is reported as refused", OutcomeStability, corruptResponses(record.Submit,
		setStatus(pb.CycleStatus_CYCLE_STATUS_REFUSED))},
	{"outcome changes", OutcomeStability, corruptResponses(record.Call,
		setStatus(pb.CycleStatus_CYCLE_STATUS_REFUNDED))},
	{"claim has a wrong secret", HashTimeLock, corruptLegs(claimed, func(_ *pb.LedgerEvent, leg *pb.LegEvent) {
		leg.Secret[0]++
	})},
	{"claim follows the timeout", HashTimeLock, corruptLegs(claimed, func(event *pb.LedgerEvent, _ *pb.LegEvent) {
		event.TimeMs += 20_000
	})},
	{"wrong secret is accepted", HashTimeLock, replaceErrors(record.WrongSecret, nil)},
	{"debt is paid twice", Obligations, corruptLegs(claimed, func(_ *pb.LedgerEvent, leg *pb.LegEvent) {
		leg.Obligations[0].Settled *= 2
	})},
	{"leg pays an unknown debt", Obligations, corruptLegs(locked, func(_ *pb.LedgerEvent, leg *pb.LegEvent) {
		leg.Leg.Allocations[0].ObligationId = "unknown"
	})},
	{"set-off leg has no funding leg", SetOff, corruptLegs(claimed, func(_ *pb.LedgerEvent, leg *pb.LegEvent) {
		leg.Leg.SetOff = true
	})},
	{"leg is locked without its payer", Mandate, dropEntries(record.Call, "LockLeg")},
	{"paused ledger admits a leg", RiskControls, corruptResponses(record.LedgerStream, func(
		_ *record.Entry, batch *pb.LedgerEventBatch,
	) {
		batch.Events = append(batch.Events, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Paused{Paused: true}})
	})},
	{"suspended payer locks", RiskControls, corruptSettings(func(account *pb.Account) { account.Suspended = true })},
	{"escrow exceeds its cap", RiskControls, corruptSettings(func(account *pb.Account) { account.EscrowCap = 1 })},
	{"finder cycle has no outcome", FinderCycles, dropEntries(record.CycleStream, "StreamCycles")},
	{"finder cycle is not closed", FinderCycles, corruptResponses(record.CycleStream, func(
		_ *record.Entry, r *pb.StreamCyclesResponse,
	) {
		for _, cycle := range r.Cycles {
			cycle.Legs[0].Payee = "unknown"
		}
	})},
	{"acknowledged write is lost", WriteDurability, corruptResponses(record.LedgerStream, func(
		_ *record.Entry, batch *pb.LedgerEventBatch,
	) {
		batch.Events = slices.DeleteFunc(batch.Events, func(event *pb.LedgerEvent) bool {
			return event.GetObligation() != nil
		})
	})},
	{"rejected write is applied", WriteDurability, replaceErrors(record.Write,
		&pb.Error{Code: pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS})},
	{"write is applied twice", Idempotency, corruptResponses(record.LedgerStream, func(
		_ *record.Entry, batch *pb.LedgerEventBatch,
	) {
		batch.Events = slices.Repeat(batch.Events, 2)
	})},
	{"retry is not a duplicate", Idempotency, corruptResponses(record.Write,
		func(_ *record.Entry, result *pb.WriteResult) { result.Duplicate = false })},
	{"reused ID is accepted", Idempotency, replaceErrors(record.ConflictingWrite, nil)},
	{"reused submission ID is accepted", Idempotency, corruptResponses(record.Submit,
		func(entry *record.Entry, _ *pb.Cycle) { entry.Label = record.ConflictingSubmit })},
	{"derived refusal has a reason", OutcomeStability, corruptResponses(record.Submit,
		func(_ *record.Entry, cycle *pb.Cycle) { cycle.IsDerived = true })},
	{"refusal changes its reason", OutcomeStability, corruptResponses(record.Submit,
		func(_ *record.Entry, cycle *pb.Cycle) { cycle.Reason = pb.RefusalReason_REFUSAL_REASON_WATCHER_LAG })},
	{"transfer has no request", RequestedEffects, dropEntries(record.Write, "Write")},
	{"cycle has no request", RequestedEffects, dropEntries(record.Submit, "SubmitCycleStream")},
	{"read is stale", LinearizableReads, corruptResponses(record.Call, delayEntry[*pb.Account])},
	{"read precedes its write", LinearizableReads, corruptResponses(record.Write, delayEntry[*pb.WriteResult])},
	{"ledger stream skips a batch", Streams, corruptResponses(record.LedgerStream,
		func(_ *record.Entry, batch *pb.LedgerEventBatch) { batch.PreviousCursor++ })},
	{"history is missing after the restart", Streams, dropEntries(record.LedgerReread, "")},
	{"participant stream loses events", Streams, corruptResponses(record.ParticipantStream,
		func(_ *record.Entry, batch *pb.LedgerEventBatch) { batch.Events = nil })},
	{"cycle stream repeats", Streams, corruptResponses(record.CycleStream,
		func(_ *record.Entry, r *pb.StreamCyclesResponse) { r.Cycles = slices.Repeat(r.Cycles, 2) })},
	{"statement omits its entries", Statements, corruptResponses(record.FinalRead,
		func(_ *record.Entry, r *pb.GetStatementResponse) { r.Statement.Entries = nil })},
	{"forbidden call succeeds", AccessControl, replaceErrors(record.Forbidden, nil)},
	{"reply has another's account", AccessControl, corruptResponses(record.Call,
		func(entry *record.Entry, _ *pb.ListAccountsResponse) { entry.Caller = "other" })},
	{"stream has another's events", AccessControl, corruptResponses(record.ParticipantStream,
		func(entry *record.Entry, _ *pb.LedgerEventBatch) { entry.Caller = "other" })},
	{"invalid token is accepted", Tokens, replaceErrors(record.InvalidToken, nil)},
	{"malformed request is accepted", InputValidation, replaceErrors(record.InvalidInput, nil)},
	{"cluster does not recover", Recovery, replaceErrors(record.Recovery,
		&pb.Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE})},
}

func TestVerifyRecordPassesUnchangedRecord(t *testing.T) {
	report, _ := verifyCorrupted(t, func(*record.Entry) bool { return false })
	if !report.HasPassed() {
		var text strings.Builder
		report.WriteText(&text)
		t.Errorf("HasPassed() = false, expected true:\n%s", &text)
	}
}

func TestVerifyRecordDetectsCorruption(t *testing.T) {
	longtest.SkipIfShort(t)
	untestedPromises := slices.Clone(allPromises)
	for _, testCase := range corruptionCases {
		untestedPromises = slices.DeleteFunc(untestedPromises, func(promise Promise) bool {
			return promise == testCase.expectedPromise
		})
		t.Run(testCase.name, func(t *testing.T) {
			report, corruptedCount := verifyCorrupted(t, testCase.corrupt)
			if report.Verdicts[testCase.expectedPromise].ViolationCount == 0 {
				t.Errorf("promise=%s has no violation with corrupted_count=%d",
					testCase.expectedPromise, corruptedCount)
			}
		})
	}
	if len(untestedPromises) > 0 {
		t.Errorf("promises %v have no corruption case", untestedPromises)
	}
}

func TestIsExplainedByOutage(t *testing.T) {
	// A silence of 53 s is no outage. The second one, of 100 s, is a partition: the group's time has no gap.
	const minOutageMS = 54_000
	var detector outageDetector
	detector.addMessage(0, 47_000, minOutageMS)
	detector.addMessage(53*time.Second, 100_000, minOutageMS)
	detector.addMessage(153*time.Second, 100_200, minOutageMS)
	outages := detector.groupOutages
	testCases := []struct {
		name                 string
		deadlineMS, actualMS int64
		expected             bool
	}{
		{name: "release directly after the outage", deadlineMS: 150_000, actualMS: 201_000, expected: true},
		{name: "release long after the outage", deadlineMS: 150_000, actualMS: 230_000, expected: false},
		{name: "outage begins after the deadline", deadlineMS: 50_000, actualMS: 201_000, expected: false},
	}
	for _, testCase := range testCases {
		if actual := isExplainedByOutage(outages, testCase.deadlineMS, testCase.actualMS); actual != testCase.expected {
			t.Errorf("%s: isExplainedByOutage = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}
