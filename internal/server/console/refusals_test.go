package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestCertainRefusalIsNoUnknownResult(t *testing.T) {
	c, f := startFundingTest(t)
	c.postDebts(t, "debt", 1, 1, "mill", "farm")
	const debtRoute = "/obligation?ledger=1&debtor=mill&id=debt-0"
	issueToken := func(role pb.TokenRole, subject string, permissions ...string) string {
		return f.IssueThroughGateway(t, &pb.IssueTokenRequest{Role: role, Subject: subject, Permissions: permissions}).Token
	}
	t.Run("permissions", func(t *testing.T) {
		c.openWithToken(t, issueToken(pb.TokenRole_TOKEN_ROLE_PARTICIPANT, "mill", "read", "post"), debtRoute)
		c.waitForText(t, `Release my hold`, `New value date`)
		c.requireNoText(t, `Pay from my balance`)
		c.openWithToken(t, issueToken(pb.TokenRole_TOKEN_ROLE_OPERATOR, "viewer", "read"), "/")
		c.waitForText(t, `conserved`)
		c.requireNoText(t, `Inject a fault`)
	})
	t.Run("denial after an attempt with another token", func(t *testing.T) {
		const denial = `() => createError('permission_denied', {code: 'ERROR_CODE_PERMISSION_DENIED'})`
		c.openWithToken(t, c.cluster.IssueParticipantToken("mill"), debtRoute)
		c.waitForText(t, `Pay from my balance`)
		c.interceptCalls(t, "PayObligation", denial)
		c.submitPayment(t, "1")
		c.waitForText(t, `Paying 1\.00 \w+: refused\. Your token`)
		c.interceptCalls(t, "PayObligation", dropRequest)
		c.submitPayment(t, "2")
		c.waitForText(t, `no result yet`)
		c.openWithToken(t, issueToken(pb.TokenRole_TOKEN_ROLE_PARTICIPANT, "mill", "read"), debtRoute)
		c.waitForText(t, `Send it again`)
		c.interceptCalls(t, "PayObligation", sendRequest)
		c.clickButton(t, "repeat")
		c.waitForScript(t, `callCount > 0 && /result unknown/.test(document.body.innerText)`)
		c.clickButton(t, "discard")
	})
	t.Run("moves", func(t *testing.T) {
		c.openWithToken(t, c.cluster.IssueParticipantToken("mill"), "/liquidity")
		c.submitForm(t, "move", map[string]string{"fromLedger": "1", "toLedger": "2", "amount": "99999999999999999999999"})
		c.waitForText(t, `refused\. A number is above the limit`)
		c.interceptCalls(t, "MoveFunds", dropRequest)
		c.submitForm(t, "move", map[string]string{"fromLedger": "1", "toLedger": "2", "amount": "5"})
		c.waitForText(t, `no result yet`)
		c.submitForm(t, "move", map[string]string{"fromLedger": "1", "toLedger": "2", "amount": "6"})
		c.waitForText(t, `last request was not sent`)
		c.openRoute(t, "/attention")
		c.reloadPage(t)
		c.waitForText(t, `OVERDUE escrows`, `liquidity: Move 5\.00 .*: result unknown`)
	})
	t.Run("injected fault", func(t *testing.T) {
		requireSuccess(t)(c.api.InjectFault(t.Context(), &pb.InjectFaultRequest{Action: "pause", Target: "ledger/3", DurationMs: 1}))
		c.openWithToken(t, c.issueToken(t, auth.ScopeOperator, "pavel"), "/actions?kind=inject_fault")
		c.waitForScript(t, `document.querySelector('[name=refresh]')?.click() ?? /inject fault[\s–]+action=pause target=ledger.3/.test(document.body.innerText)`)
	})
}

func TestRaisedRetentionMakesNoOldWriteRepeatable(t *testing.T) {
	c, _ := startFundingTest(t)
	c.openWithToken(t, c.cluster.IssueParticipantToken("mill"), "/")
	c.waitForText(t, `mill`)
	c.interceptCalls(t, "MoveFunds", dropRequest)
	evaluateScript[bool](t, c.browser, `Promise.all(['writes', 'session'].map((name) => import(new URL(name + '.js',
		document.querySelector('script[type=module]').src)))).then(async ([writes, {session}]) => {
			session.network.retentionMs = 60_000;
			const retries = new AbortController();
			await writes.executeWrite('page', {method: 'MoveFunds', fields: {}, startedAtMs: Date.now()}, retries.signal, () => retries.abort());
			session.network.retentionMs = 3_600_000;
			const write = writes.loadUnfinishedWrite('page');
			window.repeatability = String([0, 120_000].map((ageMs) => writes.isRepeatable({...write, startedAtMs: Date.now() - ageMs})));
		}) && true`)
	c.waitForScript(t, `window.repeatability !== undefined`)
	if actual := evaluateScript[string](t, c.browser, `repeatability`); actual != "true,false" {
		t.Errorf("is_repeatable=%s within and beyond the earlier retention, expected true,false", actual)
	}
}

func TestConsentSaysWhatMayBeWrittenOff(t *testing.T) {
	c, _ := startFundingTest(t)
	ctx := t.Context()
	requireSuccess(t)(c.api.PostObligation(ctx,
		&pb.PostObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt", Creditor: "farm", Amount: 100_000, ValueDate: "2020-02-02"}))
	requireSuccess(t)(c.api.PayObligation(ctx, &pb.PayObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt", Amount: 40_000, RequestId: "pay"}))
	requireSuccess(t)(c.api.ConfirmObligation(ctx,
		&pb.ConfirmObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt", Creditor: "farm", Amount: 100_000, ValueDate: "2020-02-02", RequestId: "confirm"}))
	c.openWithToken(t, c.cluster.IssueParticipantToken("farm"), "/obligation?ledger=1&debtor=mill&id=debt")
	c.waitForText(t, `Consent to this change`)
	for minAmount, expected := range map[string]string{
		"300": `^Let mill cancel this debt, which writes off all 600\.00`, "900": `^Let mill write off up to 100\.00 \w+ of the 600\.00`,
	} {
		requireMatches(t, evaluateScript[string](t, c.browser, fmt.Sprintf(`window.question = ''; window.confirm = (text) => !(question = text);
			document.forms.consent.minAmount.value = %q; document.forms.consent.requestSubmit(); question`, minAmount)), expected)
	}
	c.requireNoText(t, `Consenting|consented`)
	c.submitForm(t, "consent", map[string]string{"minAmount": "1001"})
	c.waitForText(t, `above the debt’s total of 1,000\.00`, `Latest value date`)
	c.submitForm(t, "consent", map[string]string{"minAmount": "", "latestValueDate": "2020-02-01"})
	c.waitForText(t, `before the debt’s value date, 2020-02-02`)
}

func TestTradeResultsAndLayout(t *testing.T) {
	c, f := startFundingTest(t)
	const reversingID, longName = "fx\u202e0123456789abc", "counterparty-of-24-bytes"
	f.ApplyWrites(t, apitest.NewDeposit(2, longName, "funds", 1_000_000))
	for id, amount := range map[string]int64{reversingID: 10_000, "unfunded-16-byte": 123_456_789_012} {
		requireSuccess(t)(c.api.PostTrade(t.Context(), &pb.PostTradeRequest{
			Id: id, Party: longName, Counterparty: "mill", PayLedger: 2, PayAmount: amount, ReceiveLedger: 1, ReceiveAmount: amount, ValueDate: "2020-02-02",
		}))
	}
	c.openWithToken(t, c.cluster.IssueParticipantToken("mill"), "/trades")
	c.waitForText(t, `2 shown`)
	postTrade := func(t *testing.T, id, counterparty, sliceCount string) {
		c.submitForm(t, "trade", map[string]string{
			"tradeId": id, "counterparty": counterparty, "payLedger": "1", "payAmount": "100", "receiveLedger": "2", "receiveAmount": "100",
			"valueDate": "2020-02-02", "sliceCount": sliceCount,
		})
	}
	t.Run("layout", func(t *testing.T) {
		c.saveScreenshot(t, "wide-trades")
		c.waitForScript(t, `[...document.querySelectorAll('.scroll')].every((table) => table.scrollWidth <= table.clientWidth)`)
	})
	t.Run("bidirectional control", func(t *testing.T) {
		requireMatches(t, c.clickRowButton(t, "0123456789abc", "Match"), `^Post trade fx\\u202e0123456789abc, `)
		c.waitForText(t, `the trade is matched`)
		c.requireNoText(t, "\u202e")
	})
	t.Run("closed trade", func(t *testing.T) {
		f.WaitForBalances(t, longName, 10_000, 990_000)
		c.waitForScript(t, `document.querySelector('[name=refresh]').click() ?? /that have closed[^]*abc\s+SETTLED/.test(document.body.innerText)`)
		postTrade(t, reversingID, longName, "")
		c.waitForScript(t, `/already posted this trade, which is settled/.test(document.querySelector('.notice.warning')?.textContent)`)
	})
	t.Run("cancellation", func(t *testing.T) {
		c.clickRowButton(t, "unfunded", "Match")
		c.waitForText(t, `unfunded-16-byte, .*: the trade is matched`)
		requireMatches(t, c.clickRowButton(t, "unfunded", "Cancel"), `keeps settling`)
		c.waitForText(t, `the trade is not cancelled, and keeps settling until `+longName)
	})
	t.Run("refusals", func(t *testing.T) {
		for expected, inputs := range map[string][3]string{
			`has 65 bytes`: {strings.Repeat("x", 65), longName, ""}, `slice_count=20000`: {"slices", longName, "20000"},
			`refused\. .*"` + strings.ToUpper(longName): {"case", strings.ToUpper(longName), ""},
		} {
			postTrade(t, inputs[0], inputs[1], inputs[2])
			c.waitForText(t, expected)
			c.waitForScript(t, `document.forms.trade.payAmount.value === '100'`)
		}
	})
	t.Run("search", func(t *testing.T) {
		c.searchID(t, "unfunded-16-byte")
		c.waitForText(t, `Search for`, `unfunded-16-byte\s+MATCHED`)
		c.openWithToken(t, c.issueToken(t, auth.ScopeOperator, "pavel"), "/search?party=mill&counterparty="+longName+"&id=fx%E2%80%AE0123456789abc")
		c.waitForText(t, `abc\s+SETTLED`)
	})
}

func TestShortfallsListEveryDebtor(t *testing.T) {
	c, _ := startFundingTest(t)
	for index := range 14 {
		c.postDebts(t, "debt", 1, 1, fmt.Sprint("debtor-", index), "farm")
	}
	c.openWithToken(t, c.issueToken(t, auth.ScopeOperator, "pavel"), "/shortfalls")
	c.waitForText(t, `(?s)(debtor-\d+.*){14}`, `Of which blocked`, `no mandate, or its ledger is paused`)
}
