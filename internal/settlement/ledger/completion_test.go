package ledger_test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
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
			if name == "resume" {
				f = newFundedFixtureInVersion(t, machine.VersionWaitingLegs-1)
			}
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

func TestSecretClaimsNoLegOfACopyThatLacksAnotherLock(t *testing.T) {
	t.Parallel()
	for _, hasReservation := range []bool{true, false} {
		f, terms := newFundedFixture(t), buildTerms("s", 30, 1, 1, 2)
		f.depositFunds("bob", 30)
		f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "z", Creditor: "carol", Amount: 30})
		first, second := buildReserve(terms, 0, "alice", "bob", "x"), buildReserve(terms, 1, "bob", "carol", "z")
		f.requireAccepted(withLock(first))
		if hasReservation {
			f.requireAccepted(second)
		}
		f.acceptLoss(startMS + 1)
		f.executeCommand(buildClaim("s"))
		f.advanceTo(firstTimeoutMS)
		lost := &pb.LostLegs{Terms: terms, Secret: getSecret("s"), Legs: []*pb.Leg{first.Leg, second.Leg, {Ledger: 2}}}
		f.expectCompletion(&pb.CompletionCommand{Kind: &pb.CompletionCommand_CompleteLegs{CompleteLegs: lost}}, unrefused, false)
		f.expectFunds("alice", 70, 0, 0)
		f.expectFunds("bob", 30, 0, 0)
		f.expectFunds("carol", 30, 0, 0)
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

var finishCompletion = &pb.CompletionCommand{Kind: &pb.CompletionCommand_Finish{Finish: true}}

func buildWaitingLegs(pairs ...*pb.WaitingLegs_Pair) *pb.CompletionCommand {
	list := &pb.WaitingLegs{Pairs: pairs, IsFirst: true, IsLast: true}
	return &pb.CompletionCommand{Kind: &pb.CompletionCommand_ListWaitingLegs{ListWaitingLegs: list}}
}

func TestOutdatedDebtDoesNotRefuseALostLeg(t *testing.T) {
	t.Parallel()
	post := &pb.PostCommand{Debtor: "alice", Id: "invoice", Creditor: "bob", Amount: 30}
	for name, copiedCommands := range map[string][]any{
		"held by the debtor":   {post, &pb.HoldObligationCommand{RequestId: "hold", Party: "alice", Debtor: "alice", Id: "invoice", Held: true}},
		"held by the creditor": {post, &pb.HoldObligationCommand{RequestId: "hold", Party: "bob", Debtor: "alice", Id: "invoice", Held: true}},
		"too small":            {&pb.PostCommand{Debtor: "alice", Id: "invoice", Creditor: "bob", Amount: 29}},
		"not due":              {&pb.PostCommand{Debtor: "alice", Id: "invoice", Creditor: "bob", Amount: 30, ValueDate: 90_000}},
		"cancelled":            {post, &pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "invoice"}},
	} {
		for _, version := range []uint8{machine.VersionWaitingLegs - 1, machine.VersionWaitingLegs} {
			t.Run(fmt.Sprintf("%s in version %d", name, version), func(t *testing.T) {
				f, command := newFundedFixtureInVersion(t, version), buildLostLegs(buildLastLeg("s", "invoice", 30))
				for _, copied := range copiedCommands {
					f.requireAccepted(copied)
				}
				f.acceptLoss(firstTimeoutMS)
				if version < machine.VersionWaitingLegs {
					f.expectCompletion(command, pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION, false)
					return
				}
				f.expectCompletion(command, unrefused, false)
				f.restartLedger()
				f.expectCompletion(command, unrefused, true)
				f.expectFunds("bob", 30, 0, 0)
				if debt := f.getObligation("alice", "invoice"); debt.State == pb.ObligationState_OBLIGATION_STATE_OPEN {
					t.Errorf("obligation={%v}, expected a closed one", debt)
				}
			})
		}
	}
}

// The ledger has lost the amendment from 30 to 60, and the first leg closes the debt.
func TestLostLegsThatExceedTheirDebtAreBothCompleted(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "invoice", Creditor: "bob", Amount: 30})
	f.acceptLoss(firstTimeoutMS)
	f.expectCompletion(buildLostLegs(buildLastLeg("first", "invoice", 30)), unrefused, false)
	f.expectCompletion(buildLostLegs(buildLastLeg("second", "invoice", 30)), unrefused, false)
	f.expectFunds("bob", 60, 0, 0)
}

func TestAbandonedLegDoesNotPayItsDebtASecondTime(t *testing.T) {
	t.Parallel()
	f, command := newFundedFixture(t), buildLostLegs(buildLastLeg("s", "invoice", 30))
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "invoice", Creditor: "bob", Amount: 30})
	f.acceptLoss(firstTimeoutMS)
	f.requireAccepted(finishCompletion)
	f.requireAccepted(&pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "invoice"})
	f.expectCompletion(command, pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION, false)
	f.restartLedger()
	f.acceptLoss(firstTimeoutMS + 1)
	f.expectCompletion(command, pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION, false)
	f.expectFunds("bob", 30, 0, 0)
}

func TestRestoredDebtTakesOnlyOneRepeatedPost(t *testing.T) {
	t.Parallel()
	for firstAmount, otherAmount := range map[int64]int64{60: 100, 100: 60} {
		f := newFundedFixture(t)
		f.acceptLoss(firstTimeoutMS)
		f.requireAccepted(buildRestoreDebt("alice", "lost", "bob", 60))
		post := &pb.PostCommand{Debtor: "alice", Id: "lost", Creditor: "bob", Amount: firstAmount}
		if result := f.requireAccepted(post); result.Duplicate != (firstAmount == 60) {
			t.Errorf("amount=%d has result={%v}, expected a duplicate only for the restored amount", firstAmount, result)
		}
		f.requireAccepted(post)
		post.Amount = otherAmount
		checked := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Posts{Posts: &pb.PostsQuery{Posts: []*pb.PostCommand{post}}}})
		if code := checked.PostResults[0].Error.GetCode(); code != pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
			t.Errorf("the check of amount=%d has code=%s, expected ID_CONFLICT", otherAmount, code)
		}
		f.expectCode(post, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	}
}

// Dave has paid carol, who has paid alice, whose leg of 160 has paid bob.
func TestMembersRepeatOnlyThePaymentsThatFundAWaitingLeg(t *testing.T) {
	t.Parallel()
	f, leg := newFundedFixture(t), buildLostLegs(buildLastLeg("s", "invoice", 160))
	f.depositFunds("dave", 70)
	f.acceptLoss(firstTimeoutMS)
	f.requireAccepted(buildRestoreDebt("alice", "invoice", "bob", 160))
	transferFunds := func(payer, payee string, amount int64, expected pb.ErrorCode) {
		t.Helper()
		f.asMember(payer).expectWrite(&pb.TransferCommand{RequestId: payee, Payer: payer, Payee: payee, Amount: amount}, expected)
		f.restartLedger()
	}
	cancellation := &pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "invoice"}
	f.expectCode(cancellation, codePaymentsSuspended)
	transferFunds("dave", "alice", 1, codePaymentsSuspended)
	f.requireAccepted(buildWaitingLegs(&pb.WaitingLegs_Pair{Payer: "alice", Payee: "bob", Cash: 160}))

	f.expectCode(cancellation, codePaymentsSuspended)
	// The completion below raises the debt again.
	f.requireAccepted(&pb.AmendCommand{RequestId: "amend", Debtor: "alice", Id: "invoice", Amount: 1})
	f.expectCode(&pb.SetPausedCommand{RequestId: "resume"}, codeInvalid)
	transferFunds("dave", swap.Issuer, 1, codePaymentsSuspended)
	transferFunds("dave", "carol", 50, codePaymentsSuspended)
	transferFunds("carol", "alice", 50, codePaymentsSuspended)
	transferFunds("alice", "carol", 50, codePaymentsSuspended)
	f.requireAccepted(buildWaitingLegs(&pb.WaitingLegs_Pair{Payer: "alice", Payee: "bob", Cash: 160}))
	transferFunds("dave", "carol", 50, codeSuccess)
	transferFunds("carol", "alice", 50, codeSuccess)
	payment := &pb.PayObligationCommand{RequestId: "payment", Debtor: "dave", Id: "z"}
	f.asMember("dave").expectWrite(payment, codePaymentsSuspended)
	f.requireAccepted(&pb.PostCommand{Debtor: "dave", Id: "z", Creditor: "alice", Amount: 10})
	f.asMember("dave").expectWrite(payment, codeSuccess)
	transferFunds("dave", "bob", 1, codePaymentsSuspended)

	f.expectCompletion(leg, unrefused, false)
	f.requireAccepted(finishCompletion)
	f.expectFunds("bob", 160, 0, 0)
	transferFunds("dave", "bob", 1, codeSuccess)
}

func TestRepeatedCancellationDoesNotOvertakeAWaitingPayment(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "invoice", Creditor: "dave", Amount: 100})
	f.acceptLoss(firstTimeoutMS)
	f.requireAccepted(buildWaitingLegs(&pb.WaitingLegs_Pair{Payer: "carol", Payee: "bob", Cash: 160}))
	for _, expected := range []pb.ErrorCode{codePaymentsSuspended, codeSuccess} {
		f.expectCode(&pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "invoice", Amount: 40}, expected)
		f.expectCode(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "invoice"}, expected)
		f.restartLedger()
		f.requireAccepted(finishCompletion)
		if debt := f.getObligation("alice", "invoice"); !debt.HeldByDebtor {
			t.Errorf("obligation={%v}, expected a hold that keeps it from cycles until its cancellation", debt)
		}
	}
	f.expectFunds("dave", 40, 0, 0)
}

func TestRepeatedAmendmentsKeepTheirOrderWhileALegOfTheirPairWaits(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.acceptLoss(firstTimeoutMS)
	f.requireAccepted(buildWaitingLegs(&pb.WaitingLegs_Pair{Payer: "alice", Payee: "bob", Cash: 160}))
	for range 2 {
		for _, amount := range []int64{10, 2000} {
			f.executeCommand(&pb.AmendCommand{RequestId: fmt.Sprint("amend-", amount), Debtor: "alice", Id: "x", Amount: amount})
		}
		f.requireAccepted(finishCompletion)
	}
	if debt := f.getObligation("alice", "x"); debt.Amount != 2000 {
		t.Errorf("obligation={%v}, expected amount=2000", debt)
	}
}

func TestCancellationOfAConfirmedDebtAwaitsItsDeferredPayment(t *testing.T) {
	t.Parallel()
	// Without a payment, or the creditor's consent to any write-off, a refused cancellation must not get the debtor a hold.
	for _, testCase := range []struct {
		minAmount                    int64
		isListed, hasPayment, isHeld bool
	}{
		{40, true, true, true}, {40, true, false, false}, {100, true, true, false},
		{40, false, true, true}, {40, false, false, false}, {100, false, true, false}, {100, false, false, false},
	} {
		f := newFundedFixture(t)
		f.requireAccepted(&pb.ConfirmObligationCommand{RequestId: "confirm", Creditor: "bob", Debtor: "alice", Id: "x", Amount: 100, MinAmount: testCase.minAmount})
		f.acceptLoss(firstTimeoutMS)
		if testCase.isListed {
			f.requireAccepted(buildWaitingLegs(&pb.WaitingLegs_Pair{Payer: "carol", Payee: "dave", Cash: 1}))
		}
		payment := &pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "x", Amount: 40}
		if testCase.hasPayment {
			f.expectCode(payment, codePaymentsSuspended)
		}
		cancellation := &pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "x"}
		f.expectCode(cancellation, codePaymentsSuspended)
		f.restartLedger()
		f.requireAccepted(finishCompletion)
		if debt := f.getObligation("alice", "x"); debt.HeldByDebtor != testCase.isHeld {
			t.Errorf("%+v has obligation={%v}", testCase, debt)
		}
		if testCase.isHeld {
			f.requireAccepted(payment)
			f.requireAccepted(cancellation)
		}
	}
}

func TestHoldOfAConfirmedDebtAwaitsAPaymentThatPrecedesTheListOfLegs(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(&pb.ConfirmObligationCommand{RequestId: "confirm", Creditor: "bob", Debtor: "alice", Id: "x", Amount: 100, MinAmount: 40})
	f.acceptLoss(firstTimeoutMS)
	for _, expected := range []pb.ErrorCode{codePaymentsSuspended, codeSuccess} {
		f.expectCode(&pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "x", Amount: 40}, expected)
		f.expectCode(&pb.HoldObligationCommand{RequestId: "hold", Party: "alice", Debtor: "alice", Id: "x", Held: true}, expected)
		f.restartLedger()
		f.requireAccepted(finishCompletion)
		if debt := f.getObligation("alice", "x"); !debt.HeldByDebtor {
			t.Errorf("obligation={%v}, expected a held one", debt)
		}
	}
}

// newConsentedFixture has lost a payment of 40, and the later writes, of a debt that is confirmed with min_amount=40.
func newConsentedFixture(t *testing.T) *fixture {
	f := newFundedFixture(t)
	f.requireAccepted(&pb.ConfirmObligationCommand{RequestId: "consent", Creditor: "bob", Debtor: "alice", Id: "x", Amount: 100, MinAmount: 40})
	f.acceptLoss(firstTimeoutMS)
	return f
}

func TestReleaseDoesNotOvertakeItsDeferredHold(t *testing.T) {
	t.Parallel()
	for _, isPaymentAdmitted := range []bool{false, true} {
		f := newConsentedFixture(t)
		for _, expected := range []pb.ErrorCode{codePaymentsSuspended, codeSuccess} {
			f.expectCode(&pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "x", Amount: 40}, expected)
			f.expectCode(&pb.HoldObligationCommand{RequestId: "hold", Party: "alice", Debtor: "alice", Id: "x", Held: true}, expected)
			f.expectCode(&pb.HoldObligationCommand{RequestId: "release", Party: "alice", Debtor: "alice", Id: "x"}, expected)
			f.requireStableSnapshot()
			if isPaymentAdmitted && expected != codeSuccess {
				list := &pb.WaitingLegs{IsFirst: true, IsLast: true, Pairs: []*pb.WaitingLegs_Pair{{Payer: "bob", Payee: "carol", Cash: 1_000_000}}}
				f.requireAccepted(&pb.CompletionCommand{Kind: &pb.CompletionCommand_ListWaitingLegs{ListWaitingLegs: list}})
			} else {
				f.requireAccepted(finishCompletion)
			}
		}
		if debt := f.getObligation("alice", "x"); debt.HeldByDebtor {
			t.Errorf("is_payment_admitted=%t: obligation={%v}, expected a released one", isPaymentAdmitted, debt)
		}
	}
}

func TestHoldAndReleaseKeepADeferredCancellation(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.acceptLoss(firstTimeoutMS)
	f.expectCode(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "x"}, codePaymentsSuspended)
	f.requireAccepted(&pb.HoldObligationCommand{RequestId: "hold", Party: "alice", Debtor: "alice", Id: "x", Held: true})
	f.requireAccepted(&pb.HoldObligationCommand{RequestId: "release", Party: "alice", Debtor: "alice", Id: "x"})
	f.requireAccepted(finishCompletion)
	if debt := f.getObligation("alice", "x"); !debt.HeldByDebtor {
		t.Errorf("obligation={%v}, expected a held one", debt)
	}
}

func TestKnownIssueConfirmationDoesNotOvertakeADeferredHold(t *testing.T) {
	t.Parallel()
	f := newConsentedFixture(t)
	for range 2 {
		f.executeCommand(&pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "x", Amount: 40})
		f.executeCommand(&pb.HoldObligationCommand{RequestId: "hold", Party: "alice", Debtor: "alice", Id: "x", Held: true})
		f.executeCommand(&pb.ConfirmObligationCommand{RequestId: "confirm", Creditor: "bob", Debtor: "alice", Id: "x", Amount: 100, MinAmount: 100})
		f.requireAccepted(finishCompletion)
	}
	var err error
	if debt := f.getObligation("alice", "x"); !debt.HeldByDebtor {
		err = fmt.Errorf("obligation={%v}, expected a held one", debt)
	}
	knownissue.ExpectFailure(t, "expected a held one", err)
}

func TestRaiseIsRepeatedAfterAnInferredLegHasClosedItsDebt(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.acceptLoss(firstTimeoutMS)
	f.expectCompletion(buildLostLegs(buildPairLeg("s", 100)), unrefused, false)
	f.restartLedger()
	f.requireAccepted(&pb.AmendCommand{RequestId: "raise", Debtor: "alice", Id: "x", Amount: 150})
	if debt := f.getObligation("alice", "x.rest"); debt.GetAmount() != 50 {
		t.Errorf("remainder={%v}, expected amount=50", debt)
	}
}

// No group knows whether the hold has preceded or followed the leg.
func TestKnownIssueInferredLegPaysADebtWhoseLaterHoldIsRepeated(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.acceptLoss(firstTimeoutMS)
	for _, id := range []string{"x", "y"} {
		f.requireAccepted(&pb.HoldObligationCommand{RequestId: "hold-" + id, Party: "alice", Debtor: "alice", Id: id, Held: true})
	}
	var err error
	if result := f.requireAccepted(buildLostLegs(buildPairLeg("s", 30))); result.Refusal != unrefused {
		err = fmt.Errorf("refusal=%s, expected a completed leg", result.Refusal)
	}
	knownissue.ExpectFailure(t, "STALE_OBLIGATION", err)
}

func TestKnownIssueUnrelatedPaymentAppliesWhileALegWaits(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.acceptLoss(firstTimeoutMS)
	f.requireAccepted(buildWaitingLegs(&pb.WaitingLegs_Pair{Payer: "carol", Payee: "bob", Cash: 160}))
	var err error
	if result := f.executeCommand(&pb.TransferCommand{RequestId: "unrelated", Payer: "alice", Payee: "dave", Amount: 1}); result.Error != nil {
		err = result.Error
	}
	knownissue.ExpectFailure(t, "PAYMENTS_SUSPENDED", err)
}

func TestLostLegOfALaterDayIsCompletedWhileTheCopysCloseHasBegun(t *testing.T) {
	t.Parallel()
	f, reserve := newFundedFixture(t), buildLastLeg("s", "x", 30)
	f.requireAccepted(&pb.DayCommand{Kind: &pb.DayCommand_Advance{Advance: &pb.LedgerDay{Date: 5, Phase: pb.DayBegun}}})
	f.acceptLoss(firstTimeoutMS)
	reserve.Terms.BusinessDate = 6
	f.expectCompletion(buildLostLegs(reserve), unrefused, false)
	f.expectFunds("bob", 30, 0, 0)
}

func TestLostChangesAreRepeatedAfterALegHasClosedTheirDebt(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "invoice", Creditor: "bob", Amount: 20})
	f.acceptLoss(firstTimeoutMS)
	f.expectCompletion(buildLostLegs(buildLastLeg("s", "invoice", 30)), unrefused, false)
	f.requireAccepted(finishCompletion)
	f.restartLedger()
	f.requireAccepted(&pb.HoldObligationCommand{RequestId: "release", Party: "bob", Debtor: "alice", Id: "invoice"})
	for _, step := range []struct{ amount, expectedRemainder int64 }{{50, 20}, {40, 10}, {30, 0}} {
		f.requireAccepted(&pb.AmendCommand{RequestId: f.newRequestID(), Debtor: "alice", Id: "invoice", Amount: step.amount})
		if debt := f.getObligation("alice", "invoice.rest"); debt.GetAmount() != step.expectedRemainder || debt.GetCreditor() != "bob" {
			t.Errorf("amount=%d leaves remainder={%v}, expected %d for bob", step.amount, debt, step.expectedRemainder)
		}
	}
}

func TestRepeatedConfirmationKeepsItsIDUntilItsWithdrawalIsRepeated(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.acceptLoss(firstTimeoutMS)
	for _, expected := range []pb.ErrorCode{codePaymentsSuspended, codeSuccess} {
		f.expectCode(buildWithdrawal("lost", 80), expected)
		decision := &pb.DecideWithdrawalRequest{RequestId: "confirm", Participant: "alice", Id: "lost", State: pb.WithdrawalConfirmed}
		f.asOperator("olga").expectWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_DecideWithdrawal{DecideWithdrawal: decision}}, expected)
		f.requireAccepted(finishCompletion)
	}
}

func TestOperatorRepeatsTheVoidThatFundsAWaitingLeg(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(buildWithdrawal("voided", 80))
	f.requireAccepted(buildWithdrawal("other", 10))
	f.acceptLoss(firstTimeoutMS)
	f.requireAccepted(buildWaitingLegs(&pb.WaitingLegs_Pair{Payer: "alice", Payee: "bob", Cash: 30}))
	f.asOperator("olga").decideWithdrawal("voided", pb.WithdrawalVoided, codeSuccess)
	f.asOperator("olga").decideWithdrawal("other", pb.WithdrawalVoided, codePaymentsSuspended)
	f.expectCompletion(buildLostLegs(buildLastLeg("s", "x", 30)), unrefused, false)
}

func TestRepeatedWritesApplyToTheRemainderOfARestoredDebt(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.acceptLoss(firstTimeoutMS)
	f.requireAccepted(buildRestoreDebt("alice", "invoice", "bob", 40))
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "invoice", Creditor: "bob", Amount: 100})
	f.requireAccepted(&pb.HoldObligationCommand{RequestId: "hold", Party: "bob", Debtor: "alice", Id: "invoice", Held: true})
	f.expectCompletion(buildLostLegs(buildLastLeg("s", "invoice", 40)), unrefused, false)
	f.requireAccepted(finishCompletion)
	f.restartLedger()
	f.requireAccepted(&pb.AmendCommand{RequestId: "raise", Debtor: "alice", Id: "invoice", Amount: 110})
	f.requireAccepted(&pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "invoice", Amount: 5})
	f.requireAccepted(&pb.ConfirmObligationCommand{RequestId: "confirmation", Creditor: "bob", Debtor: "alice", Id: "invoice", Amount: 110, MinAmount: 45})
	if debt := f.getObligation("alice", "invoice.rest"); debt.Amount != 70 || debt.Settled != 5 || !debt.HeldByCreditor || debt.Confirmation.GetMinAmount() != 5 {
		t.Errorf("remainder={%v}, expected amount=70, settled=5, the creditor's hold and min_amount=5", debt)
	}
	f.requireAccepted(&pb.HoldObligationCommand{RequestId: "release", Party: "bob", Debtor: "alice", Id: "invoice"})
	olga, cancellation := f.asOperator("olga"), &pb.CancelObligationCommand{RequestId: "cancellation", Debtor: "alice", Id: "invoice"}
	olga.expectWrite(buildThreshold(10), codeSuccess)
	olga.expectWrite(&pb.CancelObligationCommand{RequestId: "operator", Debtor: "alice", Id: "invoice", Operator: "olga"}, codeApprovalPending)
	f.requireAccepted(cancellation)
	if debt := f.getObligation("alice", "invoice.rest"); debt.State != pb.ObligationState_OBLIGATION_STATE_CANCELLED {
		t.Errorf("remainder={%v}, expected a cancelled one", debt)
	}
}

// newFixtureWithRemainder has lost alice's post of 100, of which a leg has paid 60. That leg is completed if isPaid.
func newFixtureWithRemainder(t *testing.T, post *pb.PostCommand, isPaid bool) *fixture {
	f := newFundedFixture(t)
	f.acceptLoss(firstTimeoutMS)
	f.requireAccepted(buildRestoreDebt("alice", "invoice", "bob", 60))
	if isPaid {
		f.expectCompletion(buildLostLegs(buildLastLeg("s", "invoice", 60)), unrefused, false)
	}
	f.requireAccepted(finishCompletion)
	post.Debtor, post.Id, post.Creditor, post.Amount = "alice", "invoice", "bob", cmp.Or(post.Amount, 100)
	f.requireAccepted(post)
	f.restartLedger()
	return f
}

func (f *fixture) amendInvoice(amount int64, expected pb.ErrorCode) {
	f.t.Helper()
	f.expectCode(&pb.AmendCommand{RequestId: f.newRequestID(), Debtor: "alice", Id: "invoice", Amount: amount}, expected)
}

func TestGuardsApplyToTheRemainderOfADebt(t *testing.T) {
	t.Parallel()
	// With an amount of 60, the raise would open the remainder.
	for _, amount := range []int64{60, 1000} {
		f := newFixtureWithRemainder(t, &pb.PostCommand{Amount: amount, Urgent: true}, true)
		f.expectCode(&pb.AmendCommand{RequestId: "raise", Debtor: "alice", Id: "invoice", Amount: 2000, LacksFundsPermission: true}, codeForbidden)
	}
	f := newFixtureWithRemainder(t, &pb.PostCommand{}, true)
	f.requireAccepted(&pb.ConfirmObligationCommand{RequestId: "narrow", Creditor: "bob", Debtor: "alice", Id: "invoice", Amount: 100, MinAmount: 100})
	f.asOperator("olga").expectWrite(buildThreshold(10), codeSuccess)
	f.asOperator("olga").expectWrite(&pb.ConfirmObligationCommand{
		RequestId: "wide", Creditor: "bob", Debtor: "alice", Id: "invoice", Amount: 100, MinAmount: 60, Operator: "olga",
	}, codeApprovalPending)
}

func TestRepeatedReductionDoesNotLoseTheLaterRaise(t *testing.T) {
	t.Parallel()
	for amount, testCase := range map[int64]struct {
		expectedCode pb.ErrorCode
		remainderID  string
	}{50: {pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED, "invoice.rest"}, 60: {codeSuccess, "invoice.rest.rest"}} {
		f := newFixtureWithRemainder(t, &pb.PostCommand{Reference: "order"}, true)
		f.amendInvoice(amount, testCase.expectedCode)
		f.amendInvoice(200, codeSuccess)
		if debt := f.getObligation("alice", testCase.remainderID); debt.GetAmount() != 140 || debt.GetReference() != "order" {
			t.Errorf("remainder={%v} after amount=%d, expected amount=140 and the reference", debt, amount)
		}
	}
}

func TestWritesApplyToBothOpenPartsOfARestoredDebt(t *testing.T) {
	t.Parallel()
	f := newFixtureWithRemainder(t, &pb.PostCommand{}, false)
	expectParts := func(description string, isExpected func(*pb.Obligation) bool) {
		t.Helper()
		for _, id := range []string{"invoice", "invoice.rest"} {
			if debt := f.getObligation("alice", id); !isExpected(debt) {
				t.Fatalf("obligation={%v}, expected a %s one", debt, description)
			}
		}
	}
	confirmInvoice := func(minAmount int64) {
		f.requireAccepted(&pb.ConfirmObligationCommand{RequestId: f.newRequestID(), Creditor: "bob", Debtor: "alice", Id: "invoice", Amount: 100, MinAmount: minAmount})
	}
	f.requireAccepted(&pb.HoldObligationCommand{RequestId: "hold", Party: "alice", Debtor: "alice", Id: "invoice", Held: true})
	expectParts("held", (*pb.Obligation).GetHeldByDebtor)
	confirmInvoice(30)
	if result := f.executeCommand(&pb.CancelObligationCommand{RequestId: "refused", Debtor: "alice", Id: "invoice"}); result.Error == nil {
		t.Fatalf("result={%v}, expected a rejection below min_amount=30", result)
	}
	confirmInvoice(0)
	f.asOperator("olga").expectWrite(buildThreshold(99), codeSuccess)
	f.asOperator("olga").expectWrite(&pb.CancelObligationCommand{RequestId: "operator", Debtor: "alice", Id: "invoice", Operator: "olga"}, codeApprovalPending)
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "invoice"})
	expectParts("cancelled", func(debt *pb.Obligation) bool { return debt.State == pb.ObligationState_OBLIGATION_STATE_CANCELLED })
}

func TestRepeatedRaiseKeepsTheTermsOfItsDebt(t *testing.T) {
	t.Parallel()
	const deadlineMS = 2_000_000_000_000
	f := newFixture(t)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "invoice", Creditor: "bob", Amount: 200, Urgent: true, DeadlineMs: deadlineMS, Reference: "order"})
	f.requireAccepted(&pb.ConfirmObligationCommand{RequestId: "confirmation", Creditor: "bob", Debtor: "alice", Id: "invoice", Amount: 200, MinAmount: 200})
	f.acceptLoss(firstTimeoutMS)
	f.depositFunds("alice", 200)
	f.expectCompletion(buildLostLegs(buildLastLeg("s", "invoice", 200)), unrefused, false)
	f.requireAccepted(finishCompletion)
	f.restartLedger()
	f.amendInvoice(1000, codeSuccess)
	if debt := f.getObligation("alice", "invoice.rest"); !debt.Urgent || debt.DeadlineMs != deadlineMS || debt.Reference != "order" || debt.Confirmation == nil {
		t.Errorf("remainder={%v}, expected the urgency, deadline, reference and confirmation of its debt", debt)
	}
}

func TestRestoredLedgerAdmitsFundsOnlyAfterItsWaitingLegsAreListedAgain(t *testing.T) {
	t.Parallel()
	f, list := newFundedFixture(t), buildWaitingLegs(&pb.WaitingLegs_Pair{Payer: "alice", Payee: "bob", Cash: 160})
	f.depositFunds("dave", 10)
	f.acceptLoss(firstTimeoutMS)
	f.requireAccepted(list)
	f.applyLossEntry(lossEntries["restore"])
	f.expectCode(&pb.TransferCommand{RequestId: "transfer", Payer: "dave", Payee: "alice", Amount: 1}, codePaymentsSuspended)
	f.requireAccepted(list)
	f.expectCode(&pb.TransferCommand{RequestId: "other", Payer: swap.Issuer, Payee: "dave", Amount: 1}, codePaymentsSuspended)
	f.depositFunds("alice", 60)
	f.expectCompletion(buildLostLegs(buildLastLeg("s", "x", 160)), unrefused, false)
	f.requireAccepted(finishCompletion)
	f.requestResumption(codeSuccess)
}

func TestCloseInTheCopyDoesNotPayWithALaterLegsFunds(t *testing.T) {
	t.Parallel()
	f, reserve := newFundedFixture(t), buildLastLeg("s", "x", 30)
	advanceDay := func(day *pb.LedgerDay) {
		day.Date, day.PayDue = 5, true
		f.requireAccepted(&pb.DayCommand{Kind: &pb.DayCommand_Advance{Advance: day}})
	}
	f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "due", Creditor: "erin", Amount: 30})
	advanceDay(&pb.LedgerDay{Phase: pb.DayBegun, PaysAtCutOff: true})
	f.acceptLoss(firstTimeoutMS)
	reserve.Terms.BusinessDate = 6
	f.expectCompletion(buildLostLegs(reserve), unrefused, false)
	f.requireAccepted(finishCompletion)
	advanceDay(&pb.LedgerDay{Phase: pb.DayCutOff, SkipsPayments: true})
	f.expectFunds("erin", 0, 0, 0)
}

// newFixtureWithPaidDebt has alice's debt of amount in its copy, and has completed a lost leg that pays 30 of it.
func newFixtureWithPaidDebt(t *testing.T, amount int64) *fixture {
	f := newFundedFixture(t)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "invoice", Creditor: "bob", Amount: amount, Reference: "order"})
	f.acceptLoss(firstTimeoutMS)
	f.expectCompletion(buildLostLegs(buildLastLeg("s", "invoice", 30)), unrefused, false)
	f.requireAccepted(finishCompletion)
	f.restartLedger()
	return f
}

func (f *fixture) expectRemainder(id string, amount int64) {
	f.t.Helper()
	if debt := f.getObligation("alice", id); debt.GetAmount() != amount || debt.GetReference() != "order" {
		f.t.Fatalf("remainder={%v}, expected id=%q with amount=%d and the reference", debt, id, amount)
	}
}

func TestRepeatedRaiseFollowsAPaymentThatClosedTheRemainder(t *testing.T) {
	t.Parallel()
	f := newFixtureWithRemainder(t, &pb.PostCommand{Reference: "order"}, true)
	f.amendInvoice(90, codeSuccess)
	f.requireAccepted(&pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "invoice", Amount: 30})
	f.amendInvoice(200, codeSuccess)
	f.expectRemainder("invoice.rest.rest", 110)
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "invoice"})
	f.amendInvoice(300, pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED)
}

func TestRepeatedRaiseFollowsAReductionThatClosedTheDebt(t *testing.T) {
	t.Parallel()
	f := newFixtureWithPaidDebt(t, 60)
	f.amendInvoice(30, codeSuccess)
	f.amendInvoice(50, codeSuccess)
	f.expectRemainder("invoice.rest", 20)
}

func TestRepeatedPaymentKeepsItsIDUntilTheRaiseIsRepeated(t *testing.T) {
	t.Parallel()
	for _, amount := range []int64{30, 35} {
		f, payment := newFixtureWithPaidDebt(t, amount), &pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "invoice", Amount: 10}
		f.expectCode(payment, codePaymentsSuspended)
		f.amendInvoice(50, codeSuccess)
		f.requireAccepted(payment)
		f.expectFunds("bob", 40, 0, 0)
	}
}

func TestRejectedRaiseDoesNotBlockTheRemainder(t *testing.T) {
	t.Parallel()
	f := newFixtureWithPaidDebt(t, 30)
	f.setSuspended("alice", true)
	f.amendInvoice(50, pb.ErrorCode_ERROR_CODE_SUSPENDED)
	f.setSuspended("alice", false)
	f.amendInvoice(51, codeSuccess)
	f.expectRemainder("invoice.rest", 21)
}

func TestTransferThatFundsAPaidWithdrawalKeepsItsID(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.applyLossEntry(lossEntries["restore"])
	olga, withdrawal := f.asOperator("olga"), buildWithdrawal("paid", 150)
	withdrawal.IsAlreadyPaid = true
	transfer := &pb.TransferCommand{RequestId: "transfer", Payer: "carol", Payee: "alice", Amount: 50}
	olga.expectWrite(withdrawal, codePaymentsSuspended)
	olga.expectWrite(transfer, codePaymentsSuspended)
	f.restartLedger()
	olga.expectWrite(&pb.TransferCommand{RequestId: "deposit", Payer: swap.Issuer, Payee: "carol", Amount: 50}, codeSuccess)
	olga.expectWrite(transfer, codeSuccess)
	olga.expectWrite(withdrawal, codeSuccess)
	f.expectFunds("alice", 0, 0, 0)
	olga.expectWrite(&pb.TransferCommand{RequestId: "unrelated", Payer: swap.Issuer, Payee: "carol", Amount: 1}, codePaymentsSuspended)
}

// The ledger has lost a payment of 10, a raise from 30 to 50, and the leg of 30 that followed them. A fix needs evidence
// of the lost payment, which this fixture must then supply; see journal/bugs/recovery/debt-closes-before-its-raise.md.
func TestKnownIssueRepeatedPaymentIsAcceptedBeforeTheLaterRaise(t *testing.T) {
	t.Parallel()
	f := newFixtureWithPaidDebt(t, 30)
	var err error
	if result := f.executeCommand(&pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "invoice", Amount: 10}); result.Error != nil {
		err = fmt.Errorf("result={%v}, expected an accepted payment", result)
	}
	knownissue.ExpectFailure(t, "first repeat its lost raise", err)
}
