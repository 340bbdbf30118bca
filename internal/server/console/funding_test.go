package console_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// clickDecision clicks the first button with label, and accepts its question.
func (b *browser) clickDecision(t *testing.T, label string) {
	t.Helper()
	b.runScript(t, fmt.Sprintf(`window.confirm = () => true; document.querySelector('button[name^="%s:"]').click()`, label))
}

func TestLargeWithdrawalIsVoidedByTwoOperators(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=0")
	ctx := t.Context()
	requireSuccess(t)(c.api.Deposit(ctx, &pb.FundsRequest{Ledger: 1, Participant: "mill", Amount: 9000, RequestId: "deposit"}))
	requireSuccess(t)(c.api.RequestWithdrawal(ctx,
		&pb.WithdrawalRequest{Ledger: 1, Participant: "mill", Amount: 9000, RequestId: "payout", Beneficiary: "<b>IBAN</b>"}))
	requireSuccess(t)(c.api.SetApprovalThreshold(ctx, &pb.SetApprovalThresholdRequest{Ledger: 1, Amount: 100, RequestId: "limit"}))
	c.runSteps(t, chromedp.Navigate(c.baseURL))

	c.signInAsParticipant(t, "mill")
	c.openRoute(t, "/withdrawals")
	c.waitForText(t, `payout\s+90\.00 \w+\s+<b>IBAN</b>`)
	c.requireNoText(t, `Void|Approvals`)

	c.signInAsOperator(t)
	c.openRoute(t, "/withdrawals")
	c.waitForText(t, `Confirm\s*Void`)
	c.clickDecision(t, "Void")
	c.waitForText(t, `it awaits a second operator`)
	c.openRoute(t, "/approvals")
	c.waitForScript(t, `document.querySelector('button[name^="Approve:"]')?.ariaDisabled === 'true'`)

	token, _, err := c.cluster.IssueToken(auth.ScopeOperator, "pavel", time.Hour)
	require.NoError(t, err)
	c.openRoute(t, "token="+token)
	c.waitForText(t, `pavel · operator`)
	c.openRoute(t, "/approvals")
	c.waitForText(t, `void withdrawal\s+mill[\s–—-]+90\.00`)
	c.saveScreenshot(t, "approvals")
	c.clickDecision(t, "Approve")
	c.waitForText(t, `: done\.`, `0 shown`)
	account, err := c.api.GetAccount(ctx, &pb.GetAccountRequest{Ledger: 1, Participant: "mill"})
	if account.GetBalance() != 9000 {
		t.Errorf("account={%v} with error=%v, expected balance=9000", account, err)
	}
}
