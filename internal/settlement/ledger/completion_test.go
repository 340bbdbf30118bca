package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// acceptLoss applies the first entry after an accepted loss, at timeMS.
func (f *fixture) acceptLoss(timeMS int64) {
	f.index, f.timeMS = f.index+1, timeMS
	f.history.Apply(f.ledger, &machine.Entry{Version: f.version, Index: f.index, TimeMS: timeMS, FollowsLoss: true})
}

// buildLostLegs returns the command that completes the leg of reserve, in a cycle of two legs.
func buildLostLegs(reserve *reserveCommand) *pb.CompletionCommand {
	lost := &pb.LostLegs{Terms: reserve.Terms, Secret: getSecret(reserve.Terms.SubmissionId), Legs: []*pb.Leg{{Ledger: 2}, reserve.Leg}}
	return &pb.CompletionCommand{Kind: &pb.CompletionCommand_CompleteLegs{CompleteLegs: lost}}
}

func buildRestoreDebt(debtor, id, creditor string, amount int64) *pb.CompletionCommand {
	post := &pb.PostCommand{Debtor: debtor, Id: id, Creditor: creditor, Amount: amount}
	return &pb.CompletionCommand{Kind: &pb.CompletionCommand_RestoreDebt{RestoreDebt: post}}
}

func (f *fixture) expectCompletion(command *pb.CompletionCommand, refusal pb.RefusalReason, isDuplicate bool) {
	f.t.Helper()
	if result := f.requireAccepted(command); result.Refusal != refusal || result.Duplicate != isDuplicate {
		f.t.Fatalf("result={%v}, expected refusal=%s and duplicate=%t", result, refusal, isDuplicate)
	}
}

const unrefused = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED

func TestLedgerMovesNoMoneyUntilItsLostLegsAreCompleted(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]any{
		"finish": &pb.CompletionCommand{Kind: &pb.CompletionCommand_Finish{Finish: true}},
		"resume": &pb.SetPausedCommand{RequestId: "resume"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFundedFixture(t)
			f.acceptLoss(startMS + 1)
			f.restartLedger()
			transfer := &pb.TransferCommand{RequestId: "transfer", Payer: "alice", Payee: "bob", Amount: 1}
			f.expectCode(transfer, pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED)
			f.expectCode(&pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "x"}, pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED)
			f.expectCode(&pb.DayCommand{}, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
			f.executeCommand(buildLastLeg("early", "x", 10))
			f.expectFunds("alice", 100, 0, 0)
			f.depositFunds("alice", 1)

			f.requireAccepted(command)
			f.requireAccepted(transfer)
			f.requireAccepted(buildLastLeg("late", "x", 10))
			f.expectFunds("alice", 100, 10, 0)
		})
	}
}

func TestLostLegIsCompletedExactlyOnce(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		// copiedCommands precede the copy that the ledger continues from.
		copiedCommands []any
		timeMS         int64
		isDuplicate    bool
	}{
		"unknown":            {nil, firstTimeoutMS, false},
		"reserved":           {[]any{buildLastLeg("s", "x", 30)}, firstTimeoutMS, false},
		"locked":             {[]any{withLock(buildLastLeg("s", "x", 30))}, firstTimeoutMS, true},
		"locked and overdue": {[]any{withLock(buildLastLeg("s", "x", 30))}, finalTimeoutMS + 60_000, true},
		"canceled":           {[]any{withLock(buildLastLeg("s", "x", 30)), buildCancel(buildLastLeg("s", "x", 30))}, firstTimeoutMS, false},
		"claimed":            {[]any{withLock(buildLastLeg("s", "x", 30)), buildClaim("s")}, firstTimeoutMS, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFundedFixture(t)
			for _, command := range testCase.copiedCommands {
				f.requireAccepted(command)
			}
			f.acceptLoss(testCase.timeMS)
			command := buildLostLegs(buildLastLeg("s", "x", 30))
			f.expectCompletion(command, unrefused, testCase.isDuplicate)
			f.expectCompletion(command, unrefused, true)
			f.restartLedger()
			f.advanceTo(f.timeMS + 3_600_000)
			f.expectCompletion(command, unrefused, true)
			f.expectLeg("s", pb.LegClaimed)
			f.expectFunds("alice", 70, 0, 0)
			f.expectFunds("bob", 30, 0, 0)
			if debt := f.getObligation("alice", "x"); debt.Settled != 30 {
				t.Errorf("obligation={%v}, expected settled=30", debt)
			}
		})
	}
}

func TestLostLegNeedsItsDebtAndItsFunds(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.acceptLoss(firstTimeoutMS)
	command := buildLostLegs(buildLastLeg("s", "lost", 30))
	f.expectCompletion(command, pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION, false)
	f.expectCompletion(buildRestoreDebt("alice", "lost", "bob", 30), unrefused, false)
	f.expectCompletion(command, pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE, false)
	if record := f.getSubmission("s"); len(record.Swaps) > 0 || record.Refusal != unrefused {
		t.Errorf("record={%v} after refused completions, expected an empty one", record)
	}
	f.depositFunds("alice", 100)
	f.expectCompletion(command, unrefused, false)
	f.expectCompletion(buildRestoreDebt("alice", "lost", "bob", 30), unrefused, true)
	f.executeCommand(&pb.PostCommand{Debtor: "alice", Id: "lost", Creditor: "bob", Amount: 30})
	f.expectFunds("alice", 70, 0, 0)
	if debt := f.getObligation("alice", "lost"); debt.Amount != 30 || debt.Settled != 30 {
		t.Errorf("obligation={%v} after its repeated post, expected amount=30 and settled=30", debt)
	}
}

func TestInvalidCompletionHasNoEffect(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*fixture, *pb.LostLegs){
		"before the first timeout": func(f *fixture, _ *pb.LostLegs) { f.timeMS-- },
		"earlier version":          func(f *fixture, _ *pb.LostLegs) { f.version = machine.VersionLegCompletion - 1 },
		"wrong secret":             func(_ *fixture, lost *pb.LostLegs) { lost.Secret = getSecret("other") },
		"short secret":             func(_ *fixture, lost *pb.LostLegs) { lost.Secret = nil },
		"no terms":                 func(_ *fixture, lost *pb.LostLegs) { lost.Terms = nil },
		"too few legs":             func(_ *fixture, lost *pb.LostLegs) { lost.Legs = lost.Legs[1:] },
		"other ledgers":            func(_ *fixture, lost *pb.LostLegs) { lost.Terms.Ledgers = []uint32{2, 3} },
		"other amount":             func(_ *fixture, lost *pb.LostLegs) { lost.Legs[1].Allocations[0].Amount++ },
		"set-off without a chain":  func(_ *fixture, lost *pb.LostLegs) { lost.Legs[1].SetOff = true },
	} {
		t.Run(name, func(t *testing.T) {
			f, command := newFundedFixtureInVersion(t, machine.VersionLegCompletion-1), buildLostLegs(buildLastLeg("s", "x", 30))
			f.version, f.timeMS = machine.NewestVersion, firstTimeoutMS
			change(f, command.GetCompleteLegs())
			if result := f.executeCommand(command); result.Error == nil {
				t.Errorf("result={%v}, expected an error", result)
			}
			f.expectFunds("alice", 100, 0, 0)
		})
	}
}

func TestRepeatedPostOfARestoredDebtOpensItsUnpaidPart(t *testing.T) {
	t.Parallel()
	longID := strings.Repeat("x", swap.MaxIDBytes)
	for name, testCase := range map[string]struct {
		id, remainderID string
		isPaid          bool
	}{
		"settled": {"lost", "lost.rest", true},
		"open":    {"lost", "lost.rest", false},
		"long ID": {longID, fmt.Sprintf("%x.rest", sha256.Sum256([]byte(longID))), true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFundedFixture(t)
			f.acceptLoss(firstTimeoutMS)
			f.requireAccepted(buildRestoreDebt("alice", testCase.id, "bob", 60))
			if testCase.isPaid {
				f.expectCompletion(buildLostLegs(buildLastLeg("s", testCase.id, 60)), unrefused, false)
			}
			f.restartLedger()
			expectPost := func(amount int64, isDuplicate bool) {
				t.Helper()
				post := &pb.PostCommand{Debtor: "alice", Id: testCase.id, Creditor: "bob", Amount: amount, Reference: "invoice"}
				checked := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Posts{Posts: &pb.PostsQuery{Posts: []*pb.PostCommand{post}}}})
				if result := f.requireAccepted(post); result.Duplicate != isDuplicate || checked.PostResults[0].Error != nil {
					t.Fatalf("amount=%d has result={%v} and check={%v}, expected duplicate=%t", amount, result, checked.PostResults[0], isDuplicate)
				}
			}
			expectPost(60, true)
			expectPost(100, false)
			expectPost(100, true)
			if debt := f.getObligation("alice", testCase.remainderID); debt.Amount != 40 || debt.Reference != "invoice" {
				t.Errorf("remainder={%v}, expected amount=40 and the reference of the post", debt)
			}
			f.expectCode(&pb.PostCommand{Debtor: "alice", Id: testCase.id, Creditor: "bob", Amount: 101}, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
			f.expectCode(&pb.PostCommand{Debtor: "alice", Id: testCase.id, Creditor: "carol", Amount: 100}, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
		})
	}
}

func TestLostLegIgnoresLaterControls(t *testing.T) {
	t.Parallel()
	for name, control := range map[string]*pb.ConfigureAccountCommand{
		"suspended payer": {Participant: "alice", Suspended: new(true)},
		"suspended payee": {Participant: "bob", Suspended: new(true)},
		"escrow cap":      {Participant: "alice", EscrowCap: new(int64(1))},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFundedFixture(t)
			f.acceptLoss(firstTimeoutMS)
			control.RequestId = "control"
			f.requireAccepted(control)
			f.expectCompletion(buildRestoreDebt("alice", "lost", "bob", 30), unrefused, false)
			f.expectCompletion(buildLostLegs(buildLastLeg("s", "lost", 30)), unrefused, false)
			f.expectFunds("bob", 30, 0, 0)
		})
	}
}
