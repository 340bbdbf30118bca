package console_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startFundingTest opens a tab of 1280 x 800 on a cluster in which mill has 10,000.00 on ledger 1.
func startFundingTest(t *testing.T, overrides ...string) (*consoleTest, *apitest.Fixture) {
	c := startConsoleTest(t, append(overrides, "replica_count=1", "finder_count=0")...)
	f := &apitest.Fixture{Cluster: c.cluster, Operator: c.api}
	f.ApplyWrites(t, apitest.NewDeposit(1, "mill", "funds", 1_000_000))
	c.runSteps(t, chromedp.EmulateViewport(1280, 800), chromedp.Navigate(c.baseURL))
	return c, f
}

func (c *consoleTest) issueToken(t *testing.T, scope auth.Scope, name string) string {
	token, _, err := c.cluster.IssueToken(scope, name, time.Hour)
	require.NoError(t, err)
	return token
}

func (c *consoleTest) newClient(t *testing.T, scope auth.Scope, name string) *client.Client {
	return (&apitest.Fixture{Cluster: c.cluster}).NewClient(t, func(config *client.Config) { config.Token = c.issueToken(t, scope, name) })
}

// openWithToken returns once the tab has reloaded with token, and has opened route.
func (c *consoleTest) openWithToken(t *testing.T, token, route string) {
	t.Helper()
	c.runScript(t, `window.isOldDocument = true`)
	c.openRoute(t, "token="+token)
	c.waitForScript(t, `!window.isOldDocument && document.querySelector('header')`)
	c.openRoute(t, route)
}

// clickRowButton clicks the button with label in the first row that has text, accepts its question, and returns that.
func (b *browser) clickRowButton(t *testing.T, text, label string) (question string) {
	t.Helper()
	button := fmt.Sprintf(`[...document.querySelectorAll('tr')].find((row) => row.textContent.includes(%q))?.querySelector('button[name^="%s:"]')`, text, label)
	b.waitForScript(t, button)
	return evaluateScript[string](t, b, fmt.Sprintf(`window.question = ''; window.confirm = (text) => Boolean(question = text);
		%s.scrollIntoView({block: 'center'}); %[1]s.click(); question`, button))
}

func (c *consoleTest) requestWithdrawals(t *testing.T, ledger uint32, count int) {
	for index := range count {
		requireSuccess(t)(c.api.RequestWithdrawal(t.Context(), &pb.WithdrawalRequest{
			Ledger: ledger, Participant: "mill", Amount: 500, RequestId: fmt.Sprintf("payout-%02d", index), Beneficiary: "iban",
		}))
	}
}

func (c *consoleTest) decideWithdrawal(t *testing.T, id string, state pb.WithdrawalState) error {
	return apitest.GetError(c.newClient(t, auth.ScopeOperator, "olga").DecideWithdrawal(t.Context(),
		&pb.DecideWithdrawalRequest{Ledger: 1, Participant: "mill", Id: id, State: state, RequestId: "decide-" + id}))
}

func TestDecisionsOnWithdrawalsShowTheirTrueResult(t *testing.T) {
	c, _ := startFundingTest(t)
	c.requestWithdrawals(t, 1, 50)
	c.openWithToken(t, c.issueToken(t, auth.ScopeOperator, "pavel"), "/withdrawals")
	c.waitForText(t, `50 shown`)

	t.Run("refusal", func(t *testing.T) {
		require.NoError(t, c.decideWithdrawal(t, "payout-48", pb.WithdrawalVoided))
		c.clickRowButton(t, "payout-48", "Confirm")
		c.waitForText(t, `refused\. operator="olga"`, `49 shown`)
		c.waitForScript(t, `scrollY > 800 && document.querySelector('.notice.bad').getBoundingClientRect().top > 0`)
		c.saveScreenshot(t, "refused-decision")
		c.clickRowButton(t, "payout-47", "Confirm")
		c.waitForText(t, `payout-47 .*: done\.`, `48 shown`)
		c.openRoute(t, "/withdrawals?ledger=2")
		c.waitForText(t, `\b0 shown`, `payout-48 .*: refused`)
		c.clickButton(t, "dismiss")
		c.requireNoText(t, `refused`)
	})
	t.Run("second confirmation", func(t *testing.T) {
		c.openRoute(t, "/withdrawals?ledger=1")
		c.waitForText(t, `payout-00`)
		require.NoError(t, c.decideWithdrawal(t, "payout-00", pb.WithdrawalConfirmed))
		c.clickRowButton(t, "payout-00", "Confirm")
		c.waitForText(t, `operator olga has already confirmed it, at \d{4}.* not paid twice`)
	})
	t.Run("gateway without an answer", func(t *testing.T) {
		c.interceptCalls(t, "DecideWithdrawal", dropRequest)
		c.clickRowButton(t, "payout-01", "Void")
		c.waitForText(t, `no result yet`)
		c.openRoute(t, "/attention")
		c.waitForText(t, `OVERDUE escrows`, `withdrawals: Void the payout payout-01 .*: no result yet`)
		c.interceptCalls(t, "DecideWithdrawal", sendRequest)
		c.waitForText(t, `payout-01 .*: done\.`)
	})
	t.Run("void above the threshold", func(t *testing.T) {
		requireSuccess(t)(c.api.SetApprovalThreshold(t.Context(), &pb.SetApprovalThresholdRequest{Ledger: 1, Amount: 100, RequestId: "limit"}))
		c.openRoute(t, "/withdrawals")
		c.waitForText(t, `payout-02`)
		apitest.ExpectError(t, c.decideWithdrawal(t, "payout-02", pb.WithdrawalVoided), pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING)
		c.clickRowButton(t, "payout-02", "Void")
		c.waitForText(t, `refused\. another void of the withdrawal awaits a second operator`, `void awaits approval`)
		c.openRoute(t, "/approvals")
		c.waitForText(t, `Approvals`, `\b1 shown`)
		c.openRoute(t, "/withdrawals")
		requireMatches(t, c.clickRowButton(t, "void awaits approval", "Confirm"), `has asked to void it`)
		c.waitForText(t, `payout-02 .*: done\.`)
		c.openRoute(t, "/approvals")
		c.waitForText(t, `\b0 shown`)
	})
}

// The first gateway applies the decision, and the proxy loses its answer.
func TestDecisionThatIsRetriedThroughASecondGatewayIsDone(t *testing.T) {
	c, f := startFundingTest(t, "gateway_count=2")
	c.requestWithdrawals(t, 1, 1)
	var decisionCount atomic.Int32
	proxy := httptest.NewTLSServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "https", c.cluster.GetGatewayAddresses()[min(decisionCount.Load(), 1)]
		},
		// The test's own cluster has a private authority.
		Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
		ErrorLog:  log.New(io.Discard, "", 0),
		ModifyResponse: func(response *http.Response) error {
			if strings.HasSuffix(response.Request.URL.Path, "/DecideWithdrawal") && decisionCount.Add(1) == 1 {
				return io.ErrUnexpectedEOF
			}
			return nil
		},
	})
	t.Cleanup(proxy.Close)
	c.runSteps(t, chromedp.Navigate(proxy.URL))
	c.openWithToken(t, c.issueToken(t, auth.ScopeOperator, "pavel"), "/withdrawals")
	c.clickRowButton(t, "payout-00", "Void")
	c.waitForText(t, `: done\.`, `\b0 shown`)
	f.WaitForBalances(t, "mill", 1_000_000)
	if count := decisionCount.Load(); count < 2 {
		t.Errorf("the gateways answered decision_count=%d, expected at least 2", count)
	}
}

func TestWithdrawalsOfAVaultAndOfALedgerThatIsDown(t *testing.T) {
	c, f := startFundingTest(t)
	attestors := []string{"a", "b", "c"}
	requireSuccess(t)(c.api.BindVault(t.Context(), &pb.BindVaultRequest{Ledger: 3, RequestId: "bind", Vault: &pb.Vault{
		Id: "eip155:1:0x01", Attestors: attestors, AddressPattern: "0x[0-9a-f]+", MinPayout: 1,
	}}))
	backing, err := c.api.GetBacking(t.Context(), &pb.GetBackingRequest{Ledger: 3})
	require.NoError(t, err)
	for _, name := range attestors {
		requireSuccess(t)(c.newClient(t, auth.ScopeAuditor, name).AttestEvents(t.Context(), &pb.AttestEventsRequest{Ledger: 3, Events: []*pb.ChainEvent{
			{Sequence: 1, BlockNumber: 1, BlockHash: "0x01", Address: "0xa1", IncarnationId: backing.IncarnationId},
			{Sequence: 2, BlockNumber: 2, BlockHash: "0x02", Address: "0xa1", Deposit: 900, Participant: "mill"},
		}}))
	}
	f.WaitForBalances(t, "mill", 1_000_000, 0, 900)
	requireSuccess(t)(c.api.RequestWithdrawal(t.Context(),
		&pb.WithdrawalRequest{Ledger: 3, Participant: "mill", Amount: 900, RequestId: "tokens", Beneficiary: "0xa1"}))
	f.ApplyWrites(t, apitest.NewDeposit(2, "mill", "funds", 1_000_000))
	c.requestWithdrawals(t, 2, 51)
	f.KillNodes("ledger/1")
	c.openWithToken(t, c.issueToken(t, auth.ScopeOperator, "pavel"), "/withdrawals")
	c.waitForText(t, `50 shown`, `Incomplete: ledger 1 did not answer`)
	c.clickLink(t, "Next page")
	c.waitForText(t, `\b2 shown`, `Incomplete: ledger 1 did not answer`, `tokens\s+9\.00 \w+\s+0xa1[\s–]+The vault pays it`)
	c.waitForScript(t, `document.querySelectorAll('button[name^="Confirm:"]').length === 1`)
}

func TestApprovalSaysWhatItApproves(t *testing.T) {
	c, f := startFundingTest(t)
	ctx, mill, farm := t.Context(), f.NewParticipantClient("mill"), f.NewParticipantClient("farm")
	c.postDebts(t, "debt", 5, 1, "mill", "farm")
	requireSuccess(t)(mill.HoldObligation(ctx, &pb.HoldObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt-3", Party: "mill", RequestId: "hold"}))
	requireSuccess(t)(farm.ConfirmObligation(ctx, &pb.ConfirmObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt-4", Creditor: "farm", Amount: 10_000, RequestId: "confirm"}))
	requireSuccess(t)(c.api.SetApprovalThreshold(ctx, &pb.SetApprovalThresholdRequest{Ledger: 1, Amount: 100, RequestId: "limit"}))
	trade := &pb.PostTradeRequest{Id: "fx", Party: "mill", Counterparty: "farm", PayLedger: 2, PayAmount: 10_850, ReceiveLedger: 1, ReceiveAmount: 10_000}
	olga := c.newClient(t, auth.ScopeOperator, "olga")
	expectedErrors := map[string]error{
		`deposit 2,500\.55 \w+ to mlil`: apitest.GetError(olga.Deposit(ctx, &pb.FundsRequest{Ledger: 1, Participant: "mlil", Amount: 250_055, RequestId: "typo"})),
		`transfer 20,000\.00 \w+ from mill to farm`: apitest.GetError(olga.Transfer(ctx,
			&pb.TransferRequest{Ledger: 1, Payer: "mill", Payee: "farm", Amount: 2_000_000, RequestId: "unfunded"})),
		`set the total to 10\.00 \w+ for debt debt-0 of mill to farm, of which 100\.00 \w+ was unpaid`: apitest.GetError(olga.AmendObligation(ctx,
			&pb.AmendObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt-0", Amount: 1000, RequestId: "amend"})),
		`pay the remainder, at most 100\.00 \w+, of debt debt-1`: apitest.GetError(olga.PayObligation(ctx,
			&pb.PayObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt-1", InFull: true, RequestId: "pay"})),
		`cancel debt debt-2 of mill to farm, writing off`: apitest.GetError(olga.CancelObligation(ctx,
			&pb.CancelObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt-2", RequestId: "cancel"})),
		`release the hold of mill on debt debt-3`: apitest.GetError(olga.HoldObligation(ctx,
			&pb.HoldObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt-3", Party: "mill", Release: true, RequestId: "release"})),
		`debt debt-4 .* down to a total of 30\.00`: apitest.GetError(olga.ConfirmObligation(ctx,
			&pb.ConfirmObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt-4", Creditor: "farm", Amount: 10_000, MinAmount: new(int64(3000)), RequestId: "consent"})),
		`turn intraday payments on and set the cash reserve to 7\.00 \w+ for farm`: apitest.GetError(olga.UpdateAccountSettings(ctx, &pb.UpdateAccountSettingsRequest{
			Ledger: 1, Participant: "farm", RequestId: "settings", Settings: &pb.AccountSettings{IntradayPayments: new(true), CashReserve: new(int64(700))},
		})),
		`post trade fx of mill with farm, paying 108\.50 \w+ on ledger 2 for 100\.00 \w+ on ledger 1`: apitest.GetError(olga.PostTrade(ctx, trade)),
		`ask to cancel trade other of mill with farm`: apitest.GetError(olga.CancelTrade(ctx,
			&pb.CancelTradeRequest{Key: &pb.TradeKey{Ledger: 1, Party: "mill", Counterparty: "farm", Id: "other"}, RequestId: "cancel-trade"})),
		`remove the approval threshold`: apitest.GetError(olga.SetApprovalThreshold(ctx, &pb.SetApprovalThresholdRequest{Ledger: 1, RequestId: "remove"})),
	}
	c.openWithToken(t, c.issueToken(t, auth.ScopeOperator, "olga"), "/approvals")
	c.waitForText(t, fmt.Sprint(len(expectedErrors), " shown"), `Another operator must approve your own write`)
	issued := f.IssueThroughGateway(t, &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "deputy"})
	c.openWithToken(t, issued.Token, "/approvals")
	c.waitForText(t, `another token has issued cannot approve`)
	c.openWithToken(t, c.issueToken(t, auth.ScopeOperator, "pavel"), "/approvals")
	c.waitForText(t, `mlil is no member`)
	c.saveScreenshot(t, "approval-kinds")
	questions := evaluateScript[string](t, c.browser, `const questions = []; window.confirm = (text) => !questions.push(text);
		document.querySelectorAll('button[name^="Approve:"]').forEach((button) => button.click()); questions.join('\n')`)
	for pattern, err := range expectedErrors {
		apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING)
		requireMatches(t, questions, pattern, `mlil is no member`)
	}

	requireSuccess(t)(mill.PayObligation(ctx, &pb.PayObligationRequest{Ledger: 1, Debtor: "mill", Id: "debt-1", Amount: 2500, RequestId: "part"}))
	c.clickRowButton(t, "debt-1", "Approve")
	c.waitForText(t, `done\. It has paid 75\.00`)
	c.clickRowButton(t, "unfunded", "Approve")
	c.waitForText(t, `the write has failed\. .*=20,000\.00`)
	c.requireNoText(t, `=\d{5}`)
	c.clickRowButton(t, "trade fx", "Approve")
	c.waitForText(t, `trade fx .*: done`)
	c.clickRowButton(t, "typo", "Reject")
	c.waitForText(t, `typo: done`)

	c.openRoute(t, "/actions?participant=farm")
	c.waitForText(t, `approve\s*write failed\s+mill\s+farm\s+20,000\.00`, `olga\s+\S+\s+trade\s+mill\s+farm`)
	c.requireNoText(t, `mlil|SET_APPROVAL_THRESHOLD`)
	c.openRoute(t, "/actions?participant=mlil")
	c.waitForText(t, `\b2 shown`, `reject\s+mlil`)
	c.openWithToken(t, c.cluster.IssueParticipantToken("farm"), "/actions")
	c.waitForText(t, regexp.QuoteMeta(`id="fx"`))
	c.requireNoText(t, `approval_id`)
}

func TestApprovalSaysThatAWithdrawalIsAlreadyPaid(t *testing.T) {
	c, _ := startFundingTest(t)
	requireSuccess(t)(c.api.SetApprovalThreshold(t.Context(), &pb.SetApprovalThresholdRequest{Ledger: 1, Amount: 100, RequestId: "limit"}))
	for id, isAlreadyPaid := range map[string]bool{"flagged": true, "ordinary": false} {
		_, err := c.api.RequestWithdrawal(t.Context(),
			&pb.WithdrawalRequest{Ledger: 1, Participant: "mill", Amount: 500, RequestId: id, Beneficiary: "iban", IsAlreadyPaid: isAlreadyPaid})
		apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING)
	}
	c.openWithToken(t, c.issueToken(t, auth.ScopeOperator, "pavel"), "/approvals")
	if question := c.clickRowButton(t, "ordinary", "Approve"); strings.Contains(question, "paid") {
		t.Errorf("question=%q, expected no mention of a payment without is_already_paid", question)
	}
	c.waitForText(t, `ordinary: done`)
	requireMatches(t, c.clickRowButton(t, "flagged", "Approve"), `as already paid`)

	c.runScript(t, `void import(new URL('approvals.js', document.querySelector('script[type=module]').src)).then(({describeApproval}) => {
		window.description = describeApproval({ledger: 1, kind: 'ACTION_KIND_WITHDRAW', amount: '5', details: 'beneficiary="iban" unknown=7'});
	})`)
	c.waitForScript(t, `window.description`)
	requireMatches(t, evaluateScript[string](t, c.browser, `window.description`), `to beneficiary iban, [^(]* \(unknown=7\)$`)
}

func TestFailedApprovalShowsEachAmountOfATradeInItsCurrency(t *testing.T) {
	c, f := startFundingTest(t, "ledger.2.currency=JPY")
	f.ApplyWrites(t, apitest.NewDeposit(1, "farm", "farm-funds", 1))
	requireSuccess(t)(c.api.SetApprovalThreshold(t.Context(), &pb.SetApprovalThresholdRequest{Ledger: 1, Amount: 100, RequestId: "limit"}))
	_, err := c.api.PostTrade(t.Context(),
		&pb.PostTradeRequest{Id: "fx", Party: "mill", Counterparty: "farm", PayLedger: 1, PayAmount: 100_000, ReceiveLedger: 2, ReceiveAmount: 150_000})
	apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING)
	requireSuccess(t)(f.NewParticipantClient("farm").PostTrade(t.Context(),
		&pb.PostTradeRequest{Id: "fx", Party: "farm", Counterparty: "mill", PayLedger: 2, PayAmount: 149_000, ReceiveLedger: 1, ReceiveAmount: 100_000}))
	c.openWithToken(t, c.issueToken(t, auth.ScopeOperator, "pavel"), "/approvals")
	c.clickRowButton(t, "trade fx", "Approve")
	c.waitForText(t, `the write has failed`)
	requireMatches(t, evaluateScript[string](t, c.browser, `document.body.innerText`), `pay_amount=1,000\.00 USD`, `receive_amount=149,000 JPY`)
}
