package console_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestConsoleReportsTheTrueResultOfEachAction(t *testing.T) {
	test := startConsoleTest(t, "replica_count=1")
	test.postDebts(t, "debt", 6, 1, "mill", "farm")
	requireSuccess(t)(test.api.Deposit(t.Context(),
		&pb.FundsRequest{Ledger: 1, Participant: "mill", Amount: 1_000_000, RequestId: "deposit"}))
	test.runSteps(t, chromedp.Navigate(test.baseURL))
	test.signInAsParticipant(t, "mill")

	_ = t.Run("lost reply to a hold", test.checkLostHoldReply) &&
		t.Run("hold released before the retry", test.checkSupersededHold) &&
		t.Run("lost reply to a payment", test.checkLostPaymentReply) &&
		t.Run("reload without a reply", test.checkReloadDuringPayment) &&
		t.Run("amended debt", test.checkAmendedDebt) &&
		t.Run("ledger down", test.checkPaymentDuringOutage) &&
		t.Run("midnight", test.checkMidnight)
}

// loseWriteReplies lets each write reach the cluster, and drops its reply until the result is called.
func (b *browser) loseWriteReplies(t *testing.T) (restore func()) {
	t.Helper()
	evaluateScript[bool](t, b, `window.originalFetch = fetch;
		window.fetch = async (url, options) => {
			const response = await originalFetch(url, options);
			return /((Hold|Pay)Obligation|MoveFunds)$/.test(url) ? Promise.reject(new TypeError()) : response;
		}; true`)
	return func() { evaluateScript[bool](t, b, `window.fetch = originalFetch; true`) }
}

func (c *consoleTest) openDebt(t *testing.T, id string) {
	t.Helper()
	c.openRoute(t, "/obligation?ledger=1&debtor=mill&id="+id)
	c.waitForText(t, `Obligation `+id, `Pay from my balance`)
}

func (c *consoleTest) requireDebt(t *testing.T, id string, expectedSettled int64, expectedHeld bool) {
	t.Helper()
	debt, err := c.api.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 1, Debtor: "mill", Id: id})
	if err != nil || debt.Settled != expectedSettled || debt.HeldByDebtor != expectedHeld {
		t.Fatalf("obligation={%v} with error=%v, expected settled=%d and held_by_debtor=%t",
			debt, err, expectedSettled, expectedHeld)
	}
}

// clickButton clicks without the mouse, so that a change of the layout cannot move the target.
func (b *browser) clickButton(t *testing.T, name string) {
	t.Helper()
	evaluateScript[bool](t, b, fmt.Sprintf(`document.querySelector('button[name=%s]').click(); true`, name))
}

func (b *browser) submitPayment(t *testing.T, amount string) {
	t.Helper()
	b.runSteps(t, chromedp.SendKeys(chromedp.CSS("[name=amount]"), amount+"\r"))
}

func (c *consoleTest) checkLostHoldReply(t *testing.T) {
	c.openDebt(t, "debt-0")
	restore := c.loseWriteReplies(t)
	c.clickButton(t, "hold")
	c.waitForText(t, `Placing your hold: no result yet`, `held by the debtor`)
	c.waitForScript(t, `document.querySelectorAll('main button[aria-disabled=true]').length === 6`)
	restore()
	c.waitForText(t, `The debt is on hold`)
	c.clickButton(t, "release")
	c.waitForText(t, `Your hold is released`)
	c.requireDebt(t, "debt-0", 0, false)
	c.clickButton(t, "hold")
	c.waitForText(t, `The debt is on hold`)
	c.requireDebt(t, "debt-0", 0, true)
}

func (c *consoleTest) checkSupersededHold(t *testing.T) {
	c.openDebt(t, "debt-1")
	restore := c.loseWriteReplies(t)
	c.clickButton(t, "hold")
	c.waitForText(t, `no result yet`, `held by the debtor`)
	requireSuccess(t)(c.api.HoldObligation(t.Context(), &pb.HoldObligationRequest{
		Ledger: 1, Debtor: "mill", Id: "debt-1", Party: "mill", Release: true, RequestId: "release",
	}))
	restore()
	c.waitForScript(t, `document.querySelector('button[name=hold][aria-disabled=false]')`)
	c.requireNoText(t, `The debt is on hold`)
	c.requireDebt(t, "debt-1", 0, false)
}

func (c *consoleTest) checkLostPaymentReply(t *testing.T) {
	c.openDebt(t, "debt-2")
	restore := c.loseWriteReplies(t)
	c.submitPayment(t, "50")
	c.waitForText(t, `Paying 50\.00 \w+: no result yet`, `Remainder\s+50\.00`)
	c.saveScreenshot(t, "payment-without-reply")
	restore()
	c.waitForText(t, `Paid 50\.00`)
	c.requireDebt(t, "debt-2", 5000, false)
	c.submitPayment(t, "50")
	c.waitForText(t, `debt-2\s+SETTLED`, `Paid 50\.00`)
	c.requireDebt(t, "debt-2", 10_000, false)
}

func (c *consoleTest) checkReloadDuringPayment(t *testing.T) {
	c.openDebt(t, "debt-3")
	c.loseWriteReplies(t)
	c.submitPayment(t, "30")
	c.waitForText(t, `no result yet`)
	c.runSteps(t, chromedp.Reload())
	c.waitForText(t, `Paid 30\.00`)
	c.requireDebt(t, "debt-3", 3000, false)
}

func (c *consoleTest) checkAmendedDebt(t *testing.T) {
	for _, amount := range []int64{250_000, 200_000} {
		requireSuccess(t)(c.api.AmendObligation(t.Context(), &pb.AmendObligationRequest{
			Ledger: 1, Debtor: "mill", Id: "debt-4", Amount: amount, RequestId: fmt.Sprint("amend-", amount),
		}))
	}
	c.openDebt(t, "debt-4")
	c.submitPayment(t, "1,000.00")
	c.waitForText(t, `Paid 1,000\.00`, `Posted amount\s+100\.00 \w+\s+Raised by\s+2,400\.00 \w+\s+`+
		`Settled\s+1,000\.00 \w+\s+Cancelled\s+500\.00 \w+\s+Remainder\s+1,000\.00`)
	for _, text := range []string{"1,00", "0,500", "10,00.00", "5 XYZ"} {
		evaluateScript[string](t, c.browser, `document.querySelector('[name=amount]').value = ''`)
		c.submitPayment(t, text)
		c.waitForText(t, `“`+text+`” is not a positive amount`)
	}
	evaluateScript[string](t, c.browser, `document.querySelector('[name=amount]').value = ''`)
	c.submitPayment(t, "99999999999999999999")
	c.waitForText(t, `more than is left to pay\.`)
	c.requireDebt(t, "debt-4", 100_000, false)
	c.openRoute(t, "/obligations")
	c.waitForText(t, `OPEN\s+100\.00 \w+\s+2,400\.00\s+1,000\.00\s+500\.00\s+1,000\.00`)
}

func (c *consoleTest) checkPaymentDuringOutage(t *testing.T) {
	c.openDebt(t, "debt-5")
	c.submitPayment(t, "10")
	c.waitForText(t, `Paid 10\.00`)
	_, restartLedger := c.cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/1"})
	c.submitPayment(t, "5")
	c.requireNoText(t, `Paid \d`)
	c.waitForText(t, `Paying 5\.00 \w+: no result yet`, `Ledger 1 does not answer\.`)
	c.saveScreenshot(t, "payment-during-outage")
	c.clickButton(t, "hold")
	restartLedger()
	c.waitForText(t, `Paid 5\.00`, `Remainder\s+85\.00`)
	c.requireDebt(t, "debt-5", 1500, false)
}

// checkMidnight sets the tab's clock back by a day, and then lets it reach the present.
func (c *consoleTest) checkMidnight(t *testing.T) {
	evaluateScript[bool](t, c.browser, `window.offsetMs = -86400000; const SystemDate = Date;
		window.Date = class extends SystemDate {
			constructor(timeMs = Date.now()) { super(timeMs); }
			static now() { return SystemDate.now() + offsetMs; }
		}; true`)
	c.openRoute(t, "/")
	c.waitForText(t, `Download statement`)
	c.captureDownloads(t)
	evaluateScript[bool](t, c.browser,
		`window.firstDay = document.querySelector('[name=date]').value; offsetMs = 0; true`)
	c.waitForScript(t, `document.querySelector('[name=date]').max > firstDay`)
	for _, dayCount := range []int{0, 3} {
		day := time.Now().UTC().AddDate(0, 0, -dayCount).Format(time.DateOnly)
		c.waitForScript(t, fmt.Sprintf(`document.querySelector('[name=date]').max >= %q`, day))
		evaluateScript[string](t, c.browser, fmt.Sprintf(`document.querySelector('[name=date]').value = %q`, day))
		c.clickButton(t, "statement")
		c.waitForScript(t, fmt.Sprintf(`window.fileName === 'statement-mill-ledger-1-%s.csv'`, day))
	}
	c.waitForScript(t, `window.csv && !csv.includes('debt-')`)
}
