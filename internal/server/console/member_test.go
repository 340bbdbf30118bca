package console_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// postDebts posts count debts of 100.00 with the IDs "<prefix>-<index>".
func (c *consoleTest) postDebts(t *testing.T, prefix string, count int, ledger uint32, debtor, creditor string) {
	t.Helper()
	for index := range count {
		id := fmt.Sprintf("%s-%d", prefix, index)
		requireSuccess(t)(c.api.PostObligation(t.Context(),
			&pb.PostObligationRequest{Ledger: ledger, Debtor: debtor, Id: id, Creditor: creditor, Amount: 10_000}))
	}
}

func requireSuccess(t *testing.T) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
}

func (c *consoleTest) signInAsParticipant(t *testing.T, participant string) {
	t.Helper()
	c.openRoute(t, "token="+c.cluster.IssueParticipantToken(participant))
	c.waitForText(t, participant+` · participant`)
}

func (c *consoleTest) checkMemberHomePage(t *testing.T) {
	c.postDebts(t, "rent", 3, 1, "mill", "landlord")
	c.postDebts(t, "flour", 9, 2, "bakery", "mill")
	c.postDebts(t, "grain", 4, 3, "mill", "farm")
	requireSuccess(t)(c.api.Deposit(t.Context(),
		&pb.FundsRequest{Ledger: 1, Participant: "mill", Amount: 50_000, RequestId: "mill"}))
	c.signInAsParticipant(t, "mill")
	c.waitForText(t, `1\s+-300\.00 \w+\s+300\.00(\s+0\.00){5}\s+3\s+2\s+900\.00 .*\s9\s+3\s+-400\.00`,
		`Open obligations: 16`, `rent-2`, `flour-8`, `grain-3`)
	c.saveScreenshot(t, "member")

	c.openRoute(t, "/participant?id=alice")
	c.waitForText(t, `Sign out\s+Your token does not give access to this\.\s*$`)
	c.openRoute(t, "/obligation?ledger=1&debtor=mill&id=missing")
	c.waitForText(t, `Sign out\s+Not found\.[^\n]*\s*$`)
}

func (c *consoleTest) checkMemberActions(t *testing.T) {
	c.openRoute(t, "/obligation?ledger=1&debtor=mill&id=rent-0")
	c.runSteps(t, chromedp.Click(chromedp.CSS("button[name=hold]")))
	c.waitForText(t, `held by the debtor`, `mill has put the debt on hold`)
	c.runSteps(t, chromedp.Click(chromedp.CSS("button[name=release]")))
	c.waitForText(t, `Your hold is released`, `No chain of due debts`)
	c.runSteps(t, chromedp.SendKeys(chromedp.CSS("[name=amount]"), "60.001\r"))
	c.waitForText(t, `“60\.001” is not a positive amount`)
	evaluateScript[string](t, c.browser, `document.querySelector('[name=amount]').value = '60'`)
	payButton := chromedp.CSS("button[name=pay]")
	c.runSteps(t, chromedp.Click(payButton), chromedp.DoubleClick(payButton))
	c.waitForText(t, `Paid 60\.00`, `Remainder\s+40\.00`, `60\.00 \w+\s+40\.00\s+direct payment`)
	c.saveScreenshot(t, "member-obligation")
	c.runSteps(t, chromedp.SendKeys(chromedp.CSS("[name=amount]"), "41\r"))
	c.waitForText(t, `That is more than is left to pay`)

	requireSuccess(t)(c.api.CancelObligation(t.Context(),
		&pb.CancelObligationRequest{Ledger: 1, Debtor: "mill", Id: "rent-0", RequestId: "cancel"}))
	c.waitForText(t, `Posted amount\s+100\.00 \w+\s+Settled\s+60\.00 \w+\s+Cancelled\s+40\.00 \w+\s+Remainder\s+0\.00`)
}

// captureDownloads stores the text of a download in window.csv, and its file name in window.fileName.
func (b *browser) captureDownloads(t *testing.T) {
	t.Helper()
	evaluateScript[bool](t, b,
		`URL.createObjectURL = (blob) => { blob.text().then((text) => { window.csv = text; }); return '#/'; };
		HTMLAnchorElement.prototype.click = function () { window.fileName = this.download; }; true`)
}

func (c *consoleTest) checkStatement(t *testing.T) {
	c.openRoute(t, "/")
	c.captureDownloads(t)
	c.runSteps(t, chromedp.Click(chromedp.CSS("button[name=statement]")))
	expected := regexp.MustCompile(
		`(?s)OPENING_BALANCE.*landlord,60\.00,-60\.00,440\.00,rent-0,.*CLOSING_BALANCE.*,440\.00`)
	clustertest.WaitUntil(t, func() error {
		if text := evaluateScript[string](t, c.browser, `window.csv ?? ''`); !expected.MatchString(text) {
			return fmt.Errorf("statement = %q, expected a match of %s", text, expected)
		}
		return nil
	})
}

func (c *consoleTest) checkShortfallOwner(t *testing.T) {
	postRing(t, c.api, "short", false, []string{"funded", "short"}, 1, 2)
	requireSuccess(t)(c.api.Deposit(t.Context(),
		&pb.FundsRequest{Ledger: 1, Participant: "funded", Amount: 123_456, RequestId: "funded"}))
	for participant, expected := range map[string]string{"funded": "Another party", "short": "Your account"} {
		c.signInAsParticipant(t, participant)
		c.openRoute(t, "/obligation?ledger=1&debtor=funded&id=short-0")
		c.waitForText(t, expected+` lacks funds\.`)
	}
	c.signInAsParticipant(t, "short")
	c.openRoute(t, "/obligation?ledger=1&debtor=funded&id=short-0")
	c.waitForText(t, `The shortfall is 1234\.56 \w+ on ledger 2\.`)
	c.openRoute(t, "/")
	c.waitForText(t, `(?i)Funding advice\s+Ledger\s+Deposit\s+Clears at least\s+Estimate\s+2(\s+1,234\.56 \w+){3}`)
	c.saveScreenshot(t, "member-advice")
	c.signInAsParticipant(t, "bakery")
	c.openRoute(t, "/obligation?ledger=2&debtor=bakery&id=flour-0")
	c.runSteps(t, chromedp.SendKeys(chromedp.CSS("[name=amount]"), "1\r"))
	c.waitForText(t, `Your free funds on this ledger do not cover that amount`)
	c.signInAsOperator(t)
}
