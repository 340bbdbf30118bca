package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	codeConfirmed     = pb.ErrorCode_ERROR_CODE_CONFIRMED
	codeTermsMismatch = pb.ErrorCode_ERROR_CODE_TERMS_MISMATCH
)

// buildConfirmation is bob's, of the obligation "x" of newFundedFixture.
func (f *fixture) buildConfirmation(amount, minAmount int64) *pb.ConfirmObligationCommand {
	return &pb.ConfirmObligationCommand{
		RequestId: f.newRequestID(), Debtor: "alice", Id: "x", Creditor: "bob", Amount: amount, MinAmount: minAmount,
	}
}

func (f *fixture) buildAmountAmendment(amount int64) *pb.AmendCommand {
	return &pb.AmendCommand{RequestId: f.newRequestID(), Debtor: "alice", Id: "x", Amount: amount}
}

func (f *fixture) buildCancellation(operator string) *pb.CancelObligationCommand {
	return &pb.CancelObligationCommand{RequestId: f.newRequestID(), Debtor: "alice", Id: "x", Operator: operator}
}

func TestConfirmedDebtChangesOnlyWithinItsBounds(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(f.buildConfirmation(100, 100))
	f.restartLedger()
	for _, change := range []any{
		f.buildAmountAmendment(99), f.buildPostponement(5), f.buildCancellation(""), f.buildCancellation("olga"),
		f.buildHold("alice", "x", true),
	} {
		f.expectCode(change, codeConfirmed)
	}
	f.expectNettable(200)
	f.advanceTo(5 * swap.DayMS)
	f.expectCode(f.buildPostponement(5), codeConfirmed)
	f.requireAccepted(f.buildAmountAmendment(1000))
	f.requireAccepted(f.buildAmountAmendment(100))
	f.expectDuplicate(&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 100}, pb.ErrorCode_ERROR_CODE_UNSPECIFIED)

	consent := f.buildConfirmation(100, 60)
	consent.LatestValueDate = 5
	f.requireAccepted(consent)
	f.expectCode(f.buildAmountAmendment(59), codeConfirmed)
	f.expectCode(f.buildPostponement(6), codeConfirmed)
	f.requireAccepted(f.buildAmountAmendment(60))
	f.requireAccepted(f.buildPostponement(5))
	f.restartLedger()
	f.expectCode(f.buildCancellation(""), codeConfirmed)

	consent = f.buildConfirmation(60, 0)
	consent.ValueDate, consent.LatestValueDate = 5, 5
	f.requireAccepted(consent)
	f.requireAccepted(f.buildCancellation(""))
	if closed := f.getObligation("alice", "x"); closed.Amount != 0 || closed.Confirmation.GetLatestValueDate() != swap.FormatDate(5) {
		t.Errorf("obligation={%v}, expected amount=0 and its confirmation", closed)
	}
}

func TestConfirmationOfOutdatedTermsIsRefusedForGood(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	outdated := f.buildConfirmation(100, 100)
	f.requireAccepted(f.buildAmountAmendment(5))
	f.expectCode(outdated, codeTermsMismatch)
	f.requireAccepted(f.buildAmountAmendment(100))
	f.expectDuplicate(outdated, codeTermsMismatch)
	f.requireAccepted(f.buildPostponement(5))
	f.expectCode(f.buildConfirmation(100, 100), codeTermsMismatch)
	f.requireAccepted(f.buildCancellation(""))
	f.expectCode(f.buildConfirmation(100, 100), pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED)
}

func TestRepeatedConsentDoesNotReplaceALaterConfirmation(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	consent := f.buildConfirmation(100, 0)
	f.requireAccepted(consent)
	f.requireAccepted(f.buildConfirmation(100, 100))
	f.expectDuplicate(consent, pb.ErrorCode_ERROR_CODE_UNSPECIFIED)
	f.expireAllHistory()
	f.expectDuplicate(consent, pb.ErrorCode_ERROR_CODE_UNSPECIFIED)
	f.expectCode(f.buildCancellation(""), codeConfirmed)
}

func TestOnlyTheCreditorConfirms(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.depositFunds("carol", 1)
	for _, amount := range []int64{100, 99} {
		stranger := f.buildConfirmation(amount, 0)
		stranger.Creditor = "carol"
		f.expectCode(stranger, pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	}
	f.expectCode(f.buildConfirmation(100, 101), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT)
}

func TestCancellationCountsOnlyTheSettledPartTowardsTheBound(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(withLock(buildLastLeg("s", "x", 40)))
	f.requireAccepted(f.buildConfirmation(100, 40))
	f.expectCode(f.buildCancellation(""), codeConfirmed)
	f.requireAccepted(buildClaim("s"))
	f.requireAccepted(f.buildConfirmation(100, 40))
	f.requireAccepted(f.buildCancellation(""))
	f.expectSettled("alice", "x", 40)
}

func TestConsentDoesNotOverrideTheCreditorsHold(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(f.buildHold("alice", "x", true))
	f.requireAccepted(f.buildConfirmation(100, 50))
	f.requireAccepted(f.buildHold("alice", "x", false))
	f.requireAccepted(f.buildHold("bob", "x", true))
	f.expectCode(f.buildAmountAmendment(50), pb.ErrorCode_ERROR_CODE_DISPUTED)
}

func TestSuspendedCreditorCannotWidenItsConfirmation(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.setSuspended("bob", true)
	f.requireAccepted(f.buildConfirmation(100, 100))
	f.expectCode(f.buildConfirmation(100, 0), pb.ErrorCode_ERROR_CODE_SUSPENDED)
	byOperator := f.buildConfirmation(100, 0)
	byOperator.Operator = "olga"
	f.requireAccepted(byOperator)
	f.requireAccepted(f.buildCancellation(""))
}

func (f *fixture) buildPostponement(valueDate uint32) *pb.AmendCommand {
	return &pb.AmendCommand{RequestId: f.newRequestID(), Debtor: "alice", Id: "x", ValueDate: valueDate}
}
