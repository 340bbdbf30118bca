package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/operator/cli"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestMemberFindsAndReconcilesItsDebts(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=0")
	requireSuccess(t)(c.api.Deposit(t.Context(),
		&pb.FundsRequest{Ledger: 1, Participant: "mill", Amount: 500_000, RequestId: "=fund"}))
	requireSuccess(t)(c.api.PostObligation(t.Context(), &pb.PostObligationRequest{
		Ledger: 1, Debtor: "mill", Id: "grain", Creditor: "farm", Amount: 200_000,
		Reference: `order "17", part 2`, CounterpartyId: "INV-1",
	}))
	c.postDebts(t, "hay", 2, 1, "stable", "farm")
	requireSuccess(t)(c.api.PayObligation(t.Context(),
		&pb.PayObligationRequest{Ledger: 1, Debtor: "mill", Id: "grain", Amount: 150_000, RequestId: "wire-9"}))
	requireSuccess(t)(c.api.HoldObligation(t.Context(),
		&pb.HoldObligationRequest{Ledger: 1, Debtor: "stable", Id: "hay-0", Party: "farm", RequestId: "hold"}))
	c.runSteps(t, chromedp.Navigate(c.baseURL))

	_ = t.Run("value date", c.checkValueDateAmendment) &&
		t.Run("search", c.checkCreditorSearch) &&
		t.Run("operator actions", c.checkOperatorActions) &&
		t.Run("statement", c.checkStatementEqualsCommandLine)
}

func (c *consoleTest) checkValueDateAmendment(t *testing.T) {
	amendValueDate := func(id string) {
		c.openRoute(t, "/obligation?ledger=1&debtor=stable&id="+id)
		c.waitForText(t, `Obligation `+id, `Set value date`)
		evaluateScript[string](t, c.browser, `document.querySelector('[name=valueDate]').value = '2999-01-01'`)
		c.runSteps(t, chromedp.Click(chromedp.CSS("button[name=amend]")))
	}
	c.signInAsParticipant(t, "stable")
	amendValueDate("hay-0")
	c.waitForText(t, `The creditor holds this debt`)
	amendValueDate("hay-1")
	c.waitForText(t, `The value date is set to 2999-01-01`, `Value date\s+2999-01-01`, `not yet due`)
}

func (c *consoleTest) checkCreditorSearch(t *testing.T) {
	c.signInAsParticipant(t, "farm")
	c.openRoute(t, "/")
	c.waitForText(t, `700\.00 \w+(\s+0\.00){3}\s+500\.00\s+100\.00\s+100\.00\s+3\s`)
	c.saveScreenshot(t, "creditor")
	for query, expectedID := range map[string]string{
		"counterparty=mill": "grain", "counterpartyId=INV-1": "grain", "state=held": "hay-0", "state=not-due": "hay-1",
	} {
		c.openRoute(t, "/")
		c.waitForText(t, `Position`, `Accounts`)
		c.openRoute(t, "/obligations?"+query)
		c.waitForText(t, `1 shown`, expectedID)
	}
	c.saveScreenshot(t, "obligation-filters")
	c.searchID(t, "INV-1")
	c.runSteps(t, chromedp.Click(chromedp.CSS(`td a[href^="#/obligation?"]`)))
	c.waitForText(t, `Reference\s+order "17", part 2`, `Counterparty ID\s+INV-1`,
		`direct payment wire-9 by operator \S+`)
}

func (c *consoleTest) checkOperatorActions(t *testing.T) {
	c.runSteps(t, chromedp.Click(chromedp.CSS(`nav a[href="#/actions"]`)))
	c.waitForText(t, `5 shown`, `pay\s+mill\s+farm\s+1,500\.00 \w+\s+grain`, `hold\s+stable\s+farm`)
	c.requireNoText(t, `=fund`)
	c.saveScreenshot(t, "operator-actions")
}

func (c *consoleTest) checkStatementEqualsCommandLine(t *testing.T) {
	var expected, errorOutput strings.Builder
	arguments := []string{"statement", "mill", "--ledger", "1", "--csv", "--cluster", c.cluster.ClusterFile}
	if cli.Run(cli.Extension{}, arguments, nil, &expected, &errorOutput) != 0 {
		t.Fatalf("cervane %v: %s", arguments, &errorOutput)
	}
	c.signInAsParticipant(t, "mill")
	c.openRoute(t, "/")
	c.waitForText(t, `Download statement`)
	c.captureDownloads(t)
	// GetStatement waits for resume(), and refreshes of the page go on.
	evaluateScript[bool](t, c.browser, `const send = fetch, {promise, resolve} = Promise.withResolvers();
		Object.assign(window, {resume: resolve, statementCount: 0, refreshCount: 0});
		window.fetch = async (url, options) => {
			refreshCount += url.endsWith('ListAccounts');
			if (url.endsWith('GetStatement')) { statementCount++; await promise; }
			return send(url, {...options, signal: null});
		}; true`)
	c.clickButton(t, "statement")
	c.waitForScript(t, `refreshCount >= 2`)
	c.waitForText(t, `Preparing the statement`)
	evaluateScript[bool](t, c.browser, `document.forms.statement.requestSubmit(); resume(); true`)
	c.waitForScript(t, `window.csv`)
	c.waitForText(t, `Download statement`)
	actual := evaluateScript[string](t, c.browser, "`${statementCount} call\n${csv}`")
	if actual != fmt.Sprintf("1 call\n%s", &expected) {
		t.Errorf("the download has %s\nexpected 1 call and\n%s", actual, &expected)
	}
}
