package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestConsoleNavigation(t *testing.T) {
	test := startConsoleTest(t, "replica_count=1")
	test.postDebts(t, "debt", 110, 1, "mill", "farm")
	test.runSteps(t, chromedp.Navigate(test.baseURL))
	test.signInAsOperator(t)

	_ = t.Run("keyboard focus", test.checkKeyboardFocus) &&
		t.Run("back", test.checkBackPosition) &&
		t.Run("invalid addresses", test.checkInvalidAddresses) &&
		t.Run("long IDs", test.checkLongIDs) &&
		t.Run("phone", test.checkPhoneLayout) &&
		t.Run("tap", test.checkTappedTable)
}

// selectOption focuses the filter name, and chooses value in it.
func (b *browser) selectOption(t *testing.T, name, value string) {
	t.Helper()
	filter := fmt.Sprintf(`document.querySelector('select[name=%s]')`, name)
	b.waitForScript(t, filter)
	evaluateScript[bool](t, b, fmt.Sprintf(
		`{ const filter = %s; filter.focus(); filter.value = %q; filter.dispatchEvent(new Event('change')) }`,
		filter, value))
}

func (c *consoleTest) checkKeyboardFocus(t *testing.T) {
	c.openRoute(t, "/obligations")
	c.selectOption(t, "state", "settled")
	c.waitForText(t, `\b0 shown`)
	c.waitForScript(t, `document.activeElement.name === 'state'`)
	c.selectOption(t, "state", "open")
	c.waitForText(t, `50 shown`)

	c.runSteps(t, chromedp.SendKeys(chromedp.CSS(".pager [name=next]"), "\r"))
	c.waitForText(t, `debt-50\s`)
	c.waitForScript(t, `document.activeElement.text === 'Next page' && scrollY === 0`)
	c.runSteps(t, chromedp.KeyEvent("\r"))
	c.waitForText(t, `10 shown`)
	c.waitForScript(t, `document.activeElement.tagName === 'MAIN'`)
}

func (c *consoleTest) checkBackPosition(t *testing.T) {
	c.openRoute(t, "/obligations")
	c.waitForText(t, `50 shown`)
	offsetY := evaluateScript[int](t, c.browser,
		`document.querySelector('a[href$="debt-45"]').focus(); Math.round(scrollY)`)
	if offsetY == 0 {
		t.Fatal("scrollY=0 at the 46th row, expected more")
	}
	c.runSteps(t, chromedp.KeyEvent("\r"))
	c.waitForText(t, `Obligation debt-45`)
	evaluateScript[bool](t, c.browser, `history.back(); true`)
	c.waitForScript(t, fmt.Sprintf(`Math.round(scrollY) === %d && document.activeElement.text === 'debt-45'`, offsetY))
}

func (c *consoleTest) checkInvalidAddresses(t *testing.T) {
	for _, route := range []string{
		"/cycles?status=done", "/cycles?page=x", "/obligations?state=x", "/obligations?ledger=-1",
		"/obligation?ledger=1.5&debtor=mill&id=debt-0", "/obligation?ledger=9&debtor=mill&id=debt-0", "/obligation",
	} {
		c.openRoute(t, "/attention")
		c.waitForText(t, `OVERDUE escrows`)
		c.openRoute(t, route)
		c.waitForText(t, `has an invalid value|no such ledger`)
		c.requireNoText(t, `proto|unmarshal|\w=`)
	}
}

func (c *consoleTest) checkLongIDs(t *testing.T) {
	requireSuccess(t)(c.api.PostObligation(t.Context(), &pb.PostObligationRequest{
		Ledger: 2, Debtor: strings.Repeat("d", 64), Id: strings.Repeat("i", 128), Creditor: strings.Repeat("c", 64),
		Amount: 123_456_789,
	}))
	c.runSteps(t, chromedp.EmulateViewport(1280, 800))
	c.openRoute(t, "/obligations?ledger=2")
	c.waitForText(t, `\b1 shown`)
	c.saveScreenshot(t, "long-ids")
	c.requireNoOverflow(t)
}

func (c *consoleTest) checkPhoneLayout(t *testing.T) {
	postRing(t, c.api, "ring", true, []string{"wholesaler-of-the-north", "bob", "carol", "dave"}, 1, 2, 2, 3)
	c.runSteps(t, chromedp.EmulateViewport(390, 800))
	c.openRoute(t, "/cycle?id="+waitForCycle(t, c.api, "bob", pb.CycleStatus_CYCLE_STATUS_SETTLED).SubmissionId)
	c.waitForText(t, `Every leg is claimed`, `wholesaler-of-the-north\s+↓ ledger 1\s+CLAIMED\s+bob`)
	c.saveScreenshot(t, "phone-cycle")
	c.requireNoOverflow(t)
	minFontSize := evaluateScript[float64](t, c.browser, `Math.min(...[...document.querySelectorAll('svg text')]
		.filter((text) => text.getBoundingClientRect().width > 0)
		.map((text) => parseFloat(getComputedStyle(text).fontSize) * text.getScreenCTM().a))`)
	if minFontSize < 11 {
		t.Errorf("a diagram has text of %.1f px, expected at least 11", minFontSize)
	}
}

func (c *consoleTest) checkTappedTable(t *testing.T) {
	c.postDebts(t, "old", 1, 3, "baker", "farm")
	c.openRoute(t, "/participant?id=baker")
	c.waitForText(t, `Open obligations: 1\s`, `Download statement`, `Latest cycles`, `Position`)
	c.runSteps(t, chromedp.EmulateViewport(390, 800, chromedp.EmulateTouch),
		chromedp.Tap(chromedp.CSS(`td[data-title="Remainder"]`)))
	c.waitForScript(t, `document.querySelector('tbody:hover a[href*="old-0"]')`)
	c.postDebts(t, "new", 1, 3, "baker", "farm")
	c.waitForText(t, `Open obligations: 2\s`)
}
