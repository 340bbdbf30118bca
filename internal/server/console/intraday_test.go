package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestConsoleShowsShortfallsAndConfirmsADebt(t *testing.T) {
	test := startConsoleTest(t, "replica_count=1")
	test.postDebts(t, "debt", 2, 1, "mill", "farm")
	requireSuccess(t)(test.api.UpdateAccountSettings(t.Context(), &pb.UpdateAccountSettingsRequest{
		Ledger: 1, Participant: "mill", RequestId: "settings",
		Settings: &pb.AccountSettings{IntradayPayments: new(true), CashReserve: new(int64(3000))},
	}))
	requireSuccess(t)(test.api.Deposit(t.Context(), &pb.FundsRequest{Ledger: 1, Participant: "mill", Amount: 5000, RequestId: "deposit"}))
	test.runSteps(t, chromedp.Navigate(test.baseURL))
	test.signInAsOperator(t)
	test.openRoute(t, "/shortfalls")
	test.waitForText(t, `1\s+mill\s+150\.00 \w+\s+0\.00\s+0\.00\s+2`)
	test.saveScreenshot(t, "shortfalls")
	test.openRoute(t, "/shortfalls?without=farm")
	test.waitForText(t, `1\s+mill\s+180\.00 \w+\s+180\.00`)
	test.openRoute(t, "/participant?id=mill")
	test.waitForText(t, `intraday payments, cash reserve 30\.00`, `(?i)Due\s+Deposit\s+After automatic moves\s+1(\s+180\.00 \w+){3}`)

	test.signInAsParticipant(t, "farm")
	test.openRoute(t, "/obligation?ledger=1&debtor=mill&id=debt-1")
	test.waitForText(t, `Confirm 100\.00`)
	test.clickButton(t, "confirm-10000-")
	test.waitForText(t, `You have confirmed the total of 100\.00`, `Confirmed total, at least\s+100\.00`)
	test.saveScreenshot(t, "confirmed-debt")
	test.submitForm(t, "consent", map[string]string{"minAmount": "60", "latestValueDate": "2099-01-31"})
	test.waitForText(t, `You have consented to a total of at least 60\.00 \w+, due by 2099-01-31`, `Confirmed total, at least\s+60\.00`)
	test.submitForm(t, "consent", map[string]string{"minAmount": "0"})
	test.waitForText(t, `Confirmed total, at least\s+0\.00`, `at latest\s+2099-01-31`)
}
