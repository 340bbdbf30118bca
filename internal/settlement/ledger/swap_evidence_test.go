package ledger_test

import (
	"bytes"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const leadMS = firstTimeoutMS - startMS

func buildEscrow(submissionID string) *reserveCommand {
	return withLock(buildReserve(buildTerms(submissionID, 10, 1, 2, 3), 0, "alice", "bob", "x"))
}

func (f *fixture) readEvidence(swaps ...*pb.SwapTerms) []*pb.SwapEvidence {
	query := &pb.HeldSwapsQuery{MaxLeadMs: leadMS}
	for _, terms := range swaps {
		query.Swaps = append(query.Swaps, &pb.HeldSwap{
			Hashlock: terms.Hashlock, SubmissionId: terms.SubmissionId, FirstTimeoutMs: terms.FirstTimeoutMs,
			Ledgers: uint64(wire.NewLedgerSet(terms.Ledgers...)),
		})
	}
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_HeldSwaps{HeldSwaps: query}}).HeldSwaps.GetEvidence()
}

func (f *fixture) expectExcluded(terms *pb.SwapTerms, expected ...uint32) {
	f.t.Helper()
	if evidence := f.readEvidence(terms)[0]; evidence.ExcludedLedgers != uint64(wire.NewLedgerSet(expected...)) ||
		len(evidence.Secret) > 0 {
		f.t.Fatalf("evidence={%v}, expected no secret and excluded_ledgers=%v", evidence, expected)
	}
}

func TestEvidenceHasTheSecretOfEveryKindOfClaim(t *testing.T) {
	f := newFundedFixture(t)
	ids := []string{"client", "finder/1", "second-attempt", "finder/2", "relayed", "past-first-timeout"}
	for _, id := range ids[2:4] {
		superseded := buildEscrow(id)
		superseded.Terms.Hashlock = buildTerms("superseded "+id, 10).Hashlock
		f.requireAccepted(superseded)
		f.requireAccepted(&cancelCommand{
			Terms: superseded.Terms, Reason: pb.RefusalReason_REFUSAL_REASON_CONTENTION, Superseded: true,
		})
	}
	var swaps []*pb.SwapTerms
	for _, id := range ids {
		escrow := buildEscrow(id)
		escrow.Terms.Attempt = 1
		f.requireAccepted(escrow)
		swaps = append(swaps, escrow.Terms)
	}
	for _, id := range ids[:4] {
		f.timeMS += 400
		f.requireAccepted(&pb.ClaimCommand{Secret: getSecret(id), FollowUp: true})
	}
	f.requireAccepted(&pb.RelayCommand{
		SourceLedger: 2, Reveals: wire.EncodeReveals(wire.Reveal{
			Secret:         wire.Hash(getSecret(ids[4])),
			HashlockPrefix: wire.GetHashlockPrefix((*wire.Hash)(swaps[4].Hashlock)),
		}),
	})
	f.advanceTo(firstTimeoutMS)
	f.requireAccepted(&pb.ClaimCommand{Secret: getSecret(ids[5]), FollowUp: true})
	f.restartLedger()
	f.advanceTo(firstTimeoutMS + 5000)
	for index, evidence := range f.readEvidence(swaps...) {
		if !bytes.Equal(evidence.Secret, getSecret(ids[index])) || evidence.ExcludedLedgers != 0 {
			t.Errorf("submission_id=%s has evidence={%v}, expected only its secret", ids[index], evidence)
		}
	}
}

func TestEvidenceOfAnEscrowFollowsTheClockAndTheWatermarks(t *testing.T) {
	f, escrow := newFundedFixture(t), buildEscrow("s")
	f.requireAccepted(escrow)
	f.advanceTo(firstTimeoutMS - 1)
	f.expectExcluded(escrow.Terms)
	f.expectExcluded(buildTerms("unseen", 10, 1, 2))
	f.advanceTo(firstTimeoutMS)
	f.expectExcluded(buildTerms("unseen", 10, 1, 2), 1, 2)
	f.expectExcluded(buildTerms("of other ledgers", 10, 2, 3))
	f.requireAccepted(&pb.RelayCommand{SourceLedger: 2, ToMs: firstTimeoutMS - 1})
	f.expectExcluded(escrow.Terms, 1)
	f.requireAccepted(&pb.RelayCommand{SourceLedger: 2, ToMs: firstTimeoutMS})
	f.expectExcluded(escrow.Terms, 1, 2)
}

// The ledger is empty, and cannot tell whether it had claimed a swap that began before its loss.
func TestLedgerExcludesNothingForASwapFromBeforeAnAcceptedLoss(t *testing.T) {
	f, terms := newFixture(t), buildTerms("s", 10, 1, 2)
	applyAfterLoss := func(acceptedBeforeMS int64) {
		f.index++
		f.history.Apply(f.ledger, &machine.Entry{
			Version: machine.NewestVersion, Index: f.index, TimeMS: firstTimeoutMS,
			LossAcceptedBeforeMS: acceptedBeforeMS,
		})
	}
	applyAfterLoss(startMS)
	f.expectExcluded(terms, 1, 2)
	applyAfterLoss(startMS + 1)
	f.expectExcluded(terms)
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: &pb.SubmissionsQuery{}}}
	if timeMS := f.executeQuery(query).LossAcceptedBeforeMs; timeMS != startMS+1 {
		t.Errorf("loss_accepted_before_ms=%d, expected %d", timeMS, startMS+1)
	}
	f.restartLedger()
	f.expectExcluded(terms)
}

func TestOnlyTheWatcherOfVersion5ReleasesAHeldEscrow(t *testing.T) {
	for name, testCase := range map[string]struct {
		version     uint8
		caller      machine.Role
		timeMS      int64
		isUnguarded bool
		expected    pb.LegState
	}{
		"held":                     {5, machine.RoleSelf, firstTimeoutMS, false, pb.LegRefunded},
		"version 4":                {4, machine.RoleSelf, firstTimeoutMS, false, pb.LegLocked},
		"gateway":                  {5, machine.RoleGateway, firstTimeoutMS, false, pb.LegLocked},
		"before the first timeout": {5, machine.RoleSelf, firstTimeoutMS - 1, false, pb.LegLocked},
		"unguarded":                {5, machine.RoleSelf, firstTimeoutMS, true, pb.LegLocked},
	} {
		t.Run(name, func(t *testing.T) {
			f, escrow := newFundedFixture(t), buildEscrow("s")
			escrow.Terms.RefundGuard = !testCase.isUnguarded
			f.requireAccepted(escrow)
			kind := &pb.LedgerCommand_ReleaseHeld{
				ReleaseHeld: &pb.ReleaseHeldCommand{UnclaimableHashlocks: [][]byte{escrow.Terms.Hashlock, {1}}},
			}
			payload := pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{{Kind: kind}}})
			f.history.Apply(f.ledger, &machine.Entry{
				Version: testCase.version, Index: f.index + 1, TimeMS: testCase.timeMS,
				Requests: []machine.Request{{Caller: testCase.caller, Payload: payload}},
			})
			f.expectLeg("s", testCase.expected)
			if record := f.getSubmission("s"); record.Refusal != 0 || record.Swaps[0].HasAllLockReports {
				t.Errorf("record={%v}, expected neither a marker nor has_all_lock_reports", record)
			}
		})
	}
}

// A shard that has lost its data cancels the repetition of a submission under another hashlock. Version 5 rejects that.
func TestMarkerOfAnotherCycleWithTheIDExcludesNothing(t *testing.T) {
	for _, isClaimed := range []bool{true, false} {
		f, escrow := newFundedFixtureInVersion(t, 4), buildEscrow("s")
		f.requireAccepted(escrow)
		if isClaimed {
			f.requireAccepted(&pb.ClaimCommand{Secret: getSecret("s"), FollowUp: true})
		}
		f.advanceTo(firstTimeoutMS + 5000)
		repetition := buildTerms("repetition", 10, 1, 2, 3)
		repetition.SubmissionId = "s"
		repetition.FirstTimeoutMs, repetition.LeaseUntilMs = f.timeMS+leadMS, f.timeMS+leadMS
		f.requireAccepted(&cancelCommand{Terms: repetition, Reason: pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE})
		if evidence := f.readEvidence(escrow.Terms)[0]; evidence.ExcludedLedgers != 0 {
			t.Errorf("is_claimed=%t gave evidence={%v}, expected no excluded ledger", isClaimed, evidence)
		}
	}
}

func (f *fixture) expectMissingReport(terms *pb.SwapTerms, expected bool) {
	f.t.Helper()
	if evidence := f.readEvidence(terms)[0]; evidence.Locks.GetHasMissingReport() != expected {
		f.t.Fatalf("evidence={%v}, expected has_missing_report=%t", evidence, expected)
	}
}

func TestLockReportIsMissingOnlyOnceItsAbsenceIsFinal(t *testing.T) {
	f, escrow, unseen := newFundedFixture(t), buildEscrow("s"), buildTerms("unseen", 10, 1, 2)
	f.requireAccepted(escrow)
	f.advanceTo(firstTimeoutMS - 1)
	f.expectMissingReport(unseen, false)
	f.advanceTo(firstTimeoutMS)
	f.expectMissingReport(unseen, true)
	f.requireAccepted(&pb.RelayCommand{SourceLedger: 2, ToMs: firstTimeoutMS - 1})
	f.expectMissingReport(escrow.Terms, false)
	f.requireAccepted(&pb.RelayCommand{SourceLedger: 2, ToMs: firstTimeoutMS})
	f.expectMissingReport(escrow.Terms, true)
}

func TestLockReportThatAnEndedSwapMayHaveDroppedIsNotMissing(t *testing.T) {
	f, escrow := newFundedFixture(t), buildEscrow("s")
	f.requireAccepted(escrow)
	f.advanceTo(firstTimeoutMS)
	f.requireAccepted(&cancelCommand{Terms: escrow.Terms, Reason: pb.RefusalReason_REFUSAL_REASON_DEADLINE_EXCEEDED})
	f.requireAccepted(&pb.RelayCommand{SourceLedger: 2, ToMs: firstTimeoutMS})
	f.expectMissingReport(escrow.Terms, false)
}

func TestLockReportOfALedgerWithLostDataIsNotMissing(t *testing.T) {
	f, escrow := newFundedFixture(t), buildEscrow("s")
	f.requireAccepted(escrow)
	f.advanceTo(firstTimeoutMS)
	f.requireAccepted(&pb.RelayCommand{SourceLedger: 2, ToMs: firstTimeoutMS, SourceLossMs: startMS})
	f.expectMissingReport(escrow.Terms, false)

	f = newFixture(t)
	f.history.Apply(f.ledger, &machine.Entry{
		Version: machine.NewestVersion, Index: f.index + 1, TimeMS: firstTimeoutMS, LossAcceptedBeforeMS: startMS,
	})
	f.expectExcluded(escrow.Terms, 1, 2, 3)
	f.expectMissingReport(escrow.Terms, false)
}

func TestDayQueryReportsAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.history.Apply(f.ledger, &machine.Entry{Version: machine.NewestVersion, Index: 1, TimeMS: firstTimeoutMS, LossAcceptedBeforeMS: startMS})
	if result := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: &pb.DayQuery{}}}); result.LossAcceptedBeforeMs != startMS {
		t.Errorf("result={%v}, expected loss_accepted_before_ms=%d", result, int64(startMS))
	}
}
