package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/lab/fault"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// runScript evaluates statements in a block of their own.
func (b *browser) runScript(t *testing.T, statements string) {
	t.Helper()
	evaluateScript[bool](t, b, "{"+statements+"}; true")
}

// interceptCalls passes each call of a method that matches methodPattern to handler, a JavaScript function of
// (send, request) that returns the response. callCount counts them. It replaces an earlier handler.
func (b *browser) interceptCalls(t *testing.T, methodPattern, handler string) {
	t.Helper()
	b.runScript(t, fmt.Sprintf(`window.systemFetch ??= fetch; window.callCount = 0;
		window.createError = (code, debug) => Response.json({code, details: debug && [{debug}]}, {status: 400});
		window.fetch = async (url, options) => {
			const send = () => systemFetch(url, options);
			if (!/\/(%s)$/.test(url)) return send();
			callCount++;
			return (%s)(send, JSON.parse(options.body));
		}`, methodPattern, handler))
}

const (
	dropRequest = `() => Promise.reject(new TypeError())`
	sendRequest = `(send) => send()`
)

// reloadPage returns once the new document has replaced the old one.
func (b *browser) reloadPage(t *testing.T) {
	t.Helper()
	b.runSteps(t, chromedp.Reload())
	b.waitForText(t, `Sign out`)
}

func TestConsoleWritesOnlyOnRequest(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=0")
	c.postDebts(t, "debt", 8, 1, "mill", "farm")
	requireSuccess(t)(c.api.Deposit(t.Context(),
		&pb.FundsRequest{Ledger: 1, Participant: "mill", Amount: 1_000_000, RequestId: "deposit"}))
	c.runSteps(t, chromedp.Navigate(c.baseURL))
	c.signInAsParticipant(t, "mill")

	runCheck := func(name string, check func(*testing.T)) {
		c.reloadPage(t)
		t.Run(name, check)
	}
	runCheck("sign-out", c.checkPaymentAfterSignOut)
	runCheck("stopped retries", c.checkStoppedPayment)
	runCheck("double click on stop", c.checkDoubleClickOnStop)
	runCheck("retry timeout", c.checkRetryTimeout)
	runCheck("errors of later attempts", c.checkLaterAttemptErrors)
	runCheck("refusal on another page", c.checkRefusalOnAnotherPage)
	runCheck("superseded value date", c.checkSupersededValueDate)
	runCheck("hold of a paid debt", c.checkHoldOfPaidDebt)
}

func (c *consoleTest) checkPaymentAfterSignOut(t *testing.T) {
	c.openDebt(t, "debt-0")
	c.interceptCalls(t, "PayObligation", dropRequest)
	c.submitPayment(t, "40")
	c.waitForText(t, `no result yet`)
	c.runSteps(t, chromedp.Click(chromedp.CSS("header > button")))
	c.waitForText(t, `Paste a token`)
	requireSuccess(t)(c.api.PayObligation(t.Context(),
		&pb.PayObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt-0", Amount: 4000, RequestId: "other-tab"}))
	c.signInAsParticipant(t, "mill")
	c.interceptCalls(t, "PayObligation", sendRequest)
	c.openDebt(t, "debt-0")
	if count := evaluateScript[int](t, c.browser, `callCount`); count != 0 {
		t.Fatalf("opening the debt sent %d payments, expected 0", count)
	}
	c.openRoute(t, "/cycles")
	c.waitForText(t, `shown`, `debt-0: Paying 40\.00 \w+: result unknown`)
	c.openDebt(t, "debt-0")
	c.clickButton(t, "discard")
	c.reloadPage(t)
	c.waitForText(t, `Remainder\s+60\.00`)
	c.requireNoText(t, `result unknown`)
	c.requireDebt(t, "debt-0", 4000, false)
}

func (c *consoleTest) checkStoppedPayment(t *testing.T) {
	c.openDebt(t, "debt-1")
	c.interceptCalls(t, "PayObligation", `(send, {requestId}) => {
		window.firstId = requestId; throw new TypeError(); }`)
	c.submitPayment(t, "40")
	c.waitForText(t, `no result yet`)
	c.clickButton(t, "stop")
	c.waitForText(t, `Paying 40\.00 \w+: result unknown`)
	c.interceptCalls(t, "PayObligation", `(send, {requestId}) => { window.secondId = requestId; return send(); }`)
	c.clickButton(t, "repeat")
	c.waitForText(t, `Paid 40\.00`)
	c.waitForScript(t, `firstId === secondId && callCount === 1`)
	c.requireDebt(t, "debt-1", 4000, false)
}

// checkDoubleClickOnStop makes the second click once the retries have ended, which is the worst time for it.
func (c *consoleTest) checkDoubleClickOnStop(t *testing.T) {
	c.openDebt(t, "debt-7")
	defer c.runSteps(t, chromedp.EmulateReset())
	for _, width := range []int64{1440, 320} {
		c.runSteps(t, chromedp.EmulateViewport(width, 1200))
		c.interceptCalls(t, "PayObligation", dropRequest)
		c.submitPayment(t, "100")
		c.waitForText(t, `no result yet`)
		box := evaluateScript[struct{ X, Y, Width, Height float64 }](t, c.browser,
			`document.querySelector('button[name=stop]').getBoundingClientRect().toJSON()`)
		click := chromedp.MouseClickXY(box.X+box.Width/2, box.Y+box.Height/2)
		c.runSteps(t, click)
		c.waitForText(t, `Paying 100\.00 \w+: result unknown`)
		c.interceptCalls(t, "PayObligation", sendRequest)
		c.runSteps(t, click)
		c.saveScreenshot(t, fmt.Sprint("stopped-payment-", width))
		if count := evaluateScript[int](t, c.browser, `callCount`); count != 0 {
			t.Fatalf("width=%d: the second click sent %d payments, expected 0", width, count)
		}
		c.requireText(t, `result unknown`)
		c.clickButton(t, "discard")
	}
	c.requireDebt(t, "debt-7", 0, false)
}

// checkRetryTimeout advances the tab's clock during an attempt, as a suspended computer does.
func (c *consoleTest) checkRetryTimeout(t *testing.T) {
	c.openDebt(t, "debt-2")
	c.interceptCalls(t, "PayObligation", `(send) => {
		if (callCount > 1) return send();
		const getTime = Date.now;
		Date.now = () => getTime() + 3_600_000;
		throw new TypeError();
	}`)
	c.submitPayment(t, "40")
	c.waitForText(t, `result unknown|Paid 40`)
	c.requireDebt(t, "debt-2", 0, false)
	c.clickButton(t, "discard")
}

func (c *consoleTest) checkLaterAttemptErrors(t *testing.T) {
	c.openDebt(t, "debt-3")
	c.interceptCalls(t, "PayObligation", `async (send) => {
		if (callCount === 1) { await send(); throw new TypeError(); }
		return [
			createError('unauthenticated', {code: 'ERROR_CODE_UNAUTHENTICATED'}),
			createError('resource_exhausted', {code: 'ERROR_CODE_OVERLOADED', retryable: true}),
			createError('resource_exhausted', {code: 'ERROR_CODE_RATE_LIMITED', retryable: true}),
			createError('invalid_argument', {code: 'ERROR_CODE_UNKNOWN_LEDGER'}),
			createError('resource_exhausted'),
		][callCount - 2] ?? send();
	}`)
	c.submitPayment(t, "40")
	c.waitForScript(t, `document.querySelector('[role=status] :is(.good, .bad)')`)
	c.requireNoText(t, `no such ledger|too busy|not a token`)
	c.waitForScript(t, `document.querySelector('[role=status] .good').textContent.startsWith('Paid 40.00')`)
	c.requireDebt(t, "debt-3", 4000, false)
}

func (c *consoleTest) checkRefusalOnAnotherPage(t *testing.T) {
	c.openDebt(t, "debt-4")
	c.runScript(t, `window.gate = Promise.withResolvers()`)
	c.interceptCalls(t, "PayObligation", `(send) => gate.promise.then(send)`)
	c.submitPayment(t, "40")
	c.openRoute(t, "/cycles")
	c.waitForText(t, `shown`)
	requireSuccess(t)(c.api.CancelObligation(t.Context(),
		&pb.CancelObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt-4", RequestId: "cancel"}))
	c.runScript(t, `gate.resolve()`)
	c.waitForText(t, `debt-4: Paying 40\.00 \w+: refused\. The debt is already settled or cancelled`)
	c.openRoute(t, "/obligation?ledger=1&debtor=mill&id=debt-4")
	c.waitForText(t, `debt-4\s+CANCELLED`, `Paying 40\.00 \w+: refused`)
	c.openRoute(t, "/cycles")
	c.waitForText(t, `shown`)
	c.requireNoText(t, `debt-4`)
}

func (c *consoleTest) checkSupersededValueDate(t *testing.T) {
	c.openDebt(t, "debt-5")
	c.interceptCalls(t, "AmendObligation", `(send) => send().then(`+dropRequest+`)`)
	c.runScript(t, `document.querySelector('[name=valueDate]').value = '2999-01-01'`)
	c.clickButton(t, "amend")
	c.waitForText(t, `no result yet`, `Value date\s+2999-01-01`)
	requireSuccess(t)(c.api.AmendObligation(t.Context(), &pb.AmendObligationRequest{
		Ledger: 1, Debtor: "mill", Id: "debt-5", ValueDate: "2999-02-02", RequestId: "amend",
	}))
	c.waitForText(t, `Value date\s+2999-02-02`)
	c.interceptCalls(t, "AmendObligation", sendRequest)
	c.waitForScript(t, `document.querySelector('button[name=amend][aria-disabled=false]')`)
	c.requireNoText(t, `is set to 2999-01-01`)
}

func (c *consoleTest) checkHoldOfPaidDebt(t *testing.T) {
	c.openDebt(t, "debt-6")
	c.clickButton(t, "hold")
	c.waitForText(t, `The debt is on hold`)
	requireSuccess(t)(c.api.PayObligation(t.Context(),
		&pb.PayObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt-6", Amount: 10_000, RequestId: "pay-held"}))
	c.waitForText(t, `debt-6\s+SETTLED`)
	c.requireNoText(t, `The debt is on hold|held by the debtor`)
}

func TestConsoleActsOnTheShownTarget(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=0")
	c.runSteps(t, chromedp.Navigate(c.baseURL))
	c.signInAsOperator(t)

	t.Run("fault after a reload", c.checkFaultAfterReload)
	t.Run("focus after Back", c.checkFaultFocusAfterBack)
	t.Run("statement's ledger", c.checkStatementLedger)
}

const acceptFault = `() => Response.json({})`

func (c *consoleTest) checkFaultAfterReload(t *testing.T) {
	for _, expectedCount := range []int{1, 0} {
		c.reloadPage(t)
		c.interceptCalls(t, "InjectFault", acceptFault)
		c.selectOption(t, "target", "ledger/3/leader")
		c.selectOption(t, "duration", "300000")
		c.clickButton(t, "kill")
		c.waitForText(t, `Kill the leader of ledger 3: ends in`)
		if count := evaluateScript[int](t, c.browser, `callCount`); count != expectedCount {
			t.Fatalf("the click requested %d faults, expected %d", count, expectedCount)
		}
	}
}

func (c *consoleTest) checkFaultFocusAfterBack(t *testing.T) {
	c.interceptCalls(t, "InjectFault", acceptFault)
	c.selectOption(t, "target", "ledger/2/leader")
	c.runSteps(t, chromedp.SendKeys(chromedp.CSS("button[name=kill]"), "\r"))
	c.waitForText(t, `Kill the leader of ledger 2: ends in`)
	c.openRoute(t, "/cycles")
	c.waitForText(t, `shown`)
	c.runScript(t, `history.back()`)
	c.waitForText(t, `conserved`)
	c.runSteps(t, chromedp.KeyEvent("\r"))
	if count := evaluateScript[int](t, c.browser, `callCount`); count != 1 {
		t.Errorf("Enter after Back made %d requested faults, expected 1", count)
	}
	// InjectFault follows an awaited GetClusterStatus, but the fault is stored synchronously.
	if evaluateScript[bool](t, c.browser, `'coordinator/leader' in JSON.parse(localStorage['cervane.faults'])`) {
		t.Error("Enter after Back stored a fault with target=coordinator/leader, expected none")
	}
}

func (c *consoleTest) checkStatementLedger(t *testing.T) {
	requireLedger := func(event string) {
		t.Helper()
		if value := evaluateScript[string](t, c.browser, `document.forms.statement.ledger.value`); value != "3" {
			t.Errorf("after %s, ledger=%q is selected, expected 3", event, value)
		}
		c.selectOption(t, "ledger", "3")
	}
	c.postDebts(t, "first", 1, 1, "mill", "farm")
	c.postDebts(t, "third", 1, 3, "mill", "farm")
	c.openRoute(t, "/participant?id=mill")
	c.selectOption(t, "ledger", "3")
	c.postDebts(t, "second", 1, 2, "mill", "farm")
	c.waitForScript(t, `document.forms.statement.ledger.length === 3`)
	requireLedger("a first debt on ledger 2")

	_, restartLedger := c.cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/3"})
	c.waitForText(t, `Accounts\s+Incomplete: ledger 3`)
	requireLedger("the failure of ledger 3")
	restartLedger()
	c.waitForText(t, `mill\s+3\s+active`)
	c.captureDownloads(t)
	c.clickButton(t, "statement")
	c.waitForScript(t, `window.fileName?.startsWith('statement-mill-ledger-3-') && window.csv?.includes('mill,3,')`)
}
