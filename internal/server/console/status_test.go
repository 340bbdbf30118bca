package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestConsoleWithShortRetention(t *testing.T) {
	test := startConsoleTest(t, "replica_count=1", "finder_count=1", "history_retention=8s",
		"first_timeout=3s", "stagger=200ms", "max_stagger=200ms", "max_clock_skew=200ms")
	test.postDebts(t, "old", 1, 1, "mill", "farm")
	requireSuccess(t)(test.api.Deposit(t.Context(),
		&pb.FundsRequest{Ledger: 1, Participant: "mill", Amount: 50_000, RequestId: "deposit"}))
	requireSuccess(t)(test.api.PayObligation(t.Context(),
		&pb.PayObligationRequest{Ledger: 1, Debtor: "mill", Id: "old-0", Amount: 6000, RequestId: "payment"}))
	test.runSteps(t, chromedp.Navigate(test.baseURL))
	test.signInAsOperator(t)

	_ = t.Run("first screen", test.checkFirstScreen) &&
		t.Run("hovered table", test.checkHoveredTable) &&
		t.Run("expired history", test.checkExpiredHistory) &&
		t.Run("failed call at load", test.checkFailedSessionCall)
}

// checkFirstScreen alters a status response for the conservation gap, which no fault can cause, and for the machines,
// which a local cluster lacks.
func (c *consoleTest) checkFirstScreen(t *testing.T) {
	requireSuccess(t)(c.api.PauseLedger(t.Context(),
		&pb.PauseLedgerRequest{RequestId: "pause", Ledger: 3, Paused: true}))
	evaluateScript[bool](t, c.browser, `window.originalFetch = fetch;
		window.fetch = async (url, options) => {
			const response = await originalFetch(url, options);
			const body = await response.json();
			if (url.endsWith('GetClusterStatus') && body.ledgers[1].status) body.ledgers[1].status.escrowTotal = '7';
			if (url.endsWith('GetClusterStatus')) body.machines = {timeMs: body.timeMs, repairDelayMs: '600000',
				machines: [{host: 'c1', site: 'oslo', condition: 'MACHINE_CONDITION_UNREACHABLE', nodeCount: 17, voter: true,
					controller: false, silentMs: '90000', blockedReason: '', failure: ''}],
				changes: [{actions: [{kind: 'ACTION_KIND_REPAIR', timeMs: body.timeMs, details: 'replaced finder-1 on a2'}]}]};
			return Response.json(body, {status: response.status});
		}; true`)
	c.runSteps(t, chromedp.EmulateViewport(1280, 800))
	c.waitForText(t, `differ from the supply by 0\.07 \w+ on ledger 2`, `off by 0\.07`, `paused on ledger 3`)
	c.waitForText(t, `Machine c1 has been dead for .* A spare replaces it after`, `replaced finder-1 on a2`, `c1\s+oslo\s+unreachable\s+voter\s+17`)
	c.requireNoOverflow(t)
	c.saveScreenshot(t, "overview-conservation-gap")
}

func (b *browser) requireNoOverflow(t *testing.T) {
	t.Helper()
	const script = `[...document.querySelectorAll('html, .scroll')].filter((box) => box.scrollWidth > box.clientWidth).length`
	if count := evaluateScript[int](t, b, script); count != 0 {
		t.Errorf("%d elements overflow horizontally, expected 0", count)
	}
}

func (c *consoleTest) checkHoveredTable(t *testing.T) {
	c.runSteps(t, chromedp.EmulateViewport(390, 800))
	c.openRoute(t, "/participant?id=mill")
	c.waitForText(t, `Open obligations: 1\s`, `Download statement`, `Legs in flight`)
	c.requireNoOverflow(t)
	c.saveScreenshot(t, "phone")
	point := evaluateScript[[2]float64](t, c.browser, `{
		const link = document.querySelector('a[href^="#/obligation?"]');
		link.scrollIntoView({block: 'center'});
		const {x, y} = link.getBoundingClientRect();
		[x + 2, y + 2] }`)
	c.runSteps(t, chromedp.MouseEvent("mouseMoved", point[0], point[1]))
	c.postDebts(t, "new", 1, 1, "mill", "farm")
	c.runSteps(t, chromedp.WaitVisible(chromedp.CSS(".paused")))
	c.waitForText(t, `Open obligations: 1\s`)
	c.runSteps(t, chromedp.MouseEvent("mouseMoved", 0, 0))
	c.waitForText(t, `Open obligations: 2\s`)

	// A headless page has no focus until it gets input.
	c.runSteps(t, chromedp.Click(chromedp.CSS("h1")))
	evaluateScript[bool](t, c.browser, `document.querySelector('tbody a[href*="old-0"]').focus(); true`)
	c.runSteps(t, chromedp.KeyEvent("\t"))
	c.postDebts(t, "newer", 1, 1, "mill", "farm")
	c.runSteps(t, chromedp.WaitVisible(chromedp.CSS(".paused")))
	c.waitForText(t, `Open obligations: 2\s`)
}

func (c *consoleTest) checkExpiredHistory(t *testing.T) {
	c.openRoute(t, "/obligation?ledger=1&debtor=mill&id=old-0")
	c.waitForText(t, `Earlier payments of 60\.00 \w+ have expired from the history`, `Remainder\s+40\.00`)
}

func (c *consoleTest) checkFailedSessionCall(t *testing.T) {
	// The query string makes the entry module run again.
	evaluateScript[bool](t, c.browser,
		`window.fetch = () => Promise.reject(new TypeError()); import('./main.js?2'); true`)
	c.waitForText(t, `The gateway does not answer\. Retrying\.`)
	evaluateScript[bool](t, c.browser, `window.fetch = originalFetch; true`)
	c.waitForText(t, `· operator`, `Obligation old-0`)
}
