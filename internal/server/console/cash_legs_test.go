package console_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (c *consoleTest) checkMovesAndTrades(t *testing.T) {
	ctx := t.Context()
	for ledger, participant := range map[uint32]string{1: "dealer", 2: "bank"} {
		requireSuccess(t)(c.api.Deposit(ctx, &pb.FundsRequest{Ledger: ledger, Participant: participant, Amount: 50_000, RequestId: participant}))
	}
	for ledger := range uint32(2) {
		requireSuccess(t)(c.api.UpdateAccountSettings(ctx, &pb.UpdateAccountSettingsRequest{
			Ledger: ledger + 1, Participant: "bank", RequestId: "limit", Settings: &pb.AccountSettings{ProviderLimit: new(int64(30_000))},
		}))
	}
	move, err := c.api.MoveFunds(ctx, &pb.MoveFundsRequest{Participant: "dealer", FromLedger: 1, ToLedger: 2, Amount: 1234, RequestId: "move"})
	requireSuccess(t)(move, err)
	requireSuccess(t)(c.api.PostTrade(ctx, &pb.PostTradeRequest{
		Id: markupName, Party: "dealer", Counterparty: "bank", PayLedger: 1, PayAmount: 10_850, ReceiveLedger: 2, ReceiveAmount: 10_000,
	}))
	c.openRoute(t, "/liquidity")
	c.waitForText(t, `bank\s+2\s+300\.00 \w+\s+12\.34\s+0\.00\s+287\.66`)
	c.openRoute(t, "/participant?id=bank")
	c.waitForText(t, `provider limit 300\.00`)
	c.openRoute(t, "/trades")
	c.waitForText(t, `(?s)<img src=x.*UNMATCHED\s+dealer\s+108\.50 \w+ on ledger 1\s+bank\s*has yet to post\s+100\.00`)
	c.searchID(t, move.CycleId)
	c.waitForText(t, regexp.QuoteMeta(move.SubmissionId))
	c.clickLink(t, move.SubmissionId)
	c.waitForText(t, `Every leg is claimed`, `move: 12\.34`)
}

// submitForm sets the inputs of the form with name, submits it, and accepts its question.
func (b *browser) submitForm(t *testing.T, name string, values map[string]string) {
	t.Helper()
	encoded, err := json.Marshal(values)
	require.NoError(t, err)
	b.waitForScript(t, fmt.Sprintf(`Boolean(document.forms.%s)`, name))
	b.runScript(t, fmt.Sprintf(`window.confirm = () => true;
		Object.entries(%s).forEach(([name, value]) => { document.forms.%s.elements[name].value = value; });
		document.forms.%[2]s.requestSubmit()`, encoded, name))
}

func TestMemberMovesCashOnceAndTrades(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=0")
	f, limit := &apitest.Fixture{Cluster: c.cluster, Operator: c.api}, &pb.AccountSettings{ProviderLimit: new(int64(30_000))}
	f.ApplyWrites(t, apitest.NewDeposit(1, "dealer", "dealer", 50_000), apitest.NewDeposit(2, "bank", "bank", 50_000),
		apitest.NewSettings(1, "bank", limit), apitest.NewSettings(2, "bank", limit))
	c.runSteps(t, chromedp.Navigate(c.baseURL))
	c.signInAsParticipant(t, "dealer")
	c.openRoute(t, "/liquidity")
	requestMove := func(amount string) {
		c.submitForm(t, "move", map[string]string{"fromLedger": "1", "toLedger": "2", "amount": amount})
	}
	requestMove("1,0")
	c.waitForText(t, `“1,0” is not a positive amount`)
	requestMove("400")
	c.waitForText(t, `nothing has moved, because no provider offered the amount`)
	c.loseWriteReplies(t)
	requestMove("12.34")
	c.waitForText(t, `no result yet`)
	requestMove("5")
	c.runSteps(t, chromedp.Reload())
	c.waitForText(t, `Move 12\.34 \w+ from ledger 1 to ledger 2: result unknown`)
	c.clickButton(t, "repeat")
	c.waitForText(t, `to ledger 2: settled\.`)
	c.saveScreenshot(t, "move")
	f.WaitForBalances(t, "dealer", 50_000-1234, 1234)

	c.openRoute(t, "/trades")
	postTrade := func(id, payAmount string) {
		c.submitForm(t, "trade", map[string]string{
			"tradeId": id, "counterparty": "bank", "payLedger": "1", "payAmount": payAmount, "receiveLedger": "2", "receiveAmount": "100", "sliceCount": "2",
		})
	}
	postTrade("funded", "108.50")
	c.waitForText(t, `in 2 slices: the trade is unmatched`, `1 shown`)
	postTrade("funded", "108")
	c.waitForText(t, `refused\. That ID has been used with other terms`)
	postTrade("unfunded", "9000")
	c.waitForText(t, `2 shown`)

	c.signInAsParticipant(t, "bank")
	c.openRoute(t, "/trades")
	c.waitForText(t, `2 shown`)
	c.saveScreenshot(t, "trades")
	c.clickDecision(t, "Match")
	c.waitForText(t, `Post trade funded, .*: the trade is matched`)
	f.WaitForBalances(t, "dealer", 50_000-1234-10_850, 1234+10_000)
	c.openRoute(t, "/trades?state=unmatched")
	c.waitForText(t, `1 shown`)
	c.clickDecision(t, "Match")
	c.waitForText(t, `Post trade unfunded, .*: the trade is matched`)
	c.openRoute(t, "/trades")
	c.waitForText(t, `1 shown`)
	c.clickDecision(t, "Cancel")
	c.waitForText(t, `bank\s*asks to cancel`)
	c.clickDecision(t, "Keep")
	c.waitForText(t, `Take back your request to cancel trade unfunded with dealer: the trade is matched`, `\sCancel\s*$`)
	c.requireNoText(t, `asks to cancel`)
}
