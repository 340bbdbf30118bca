package console_test

import (
	"regexp"
	"testing"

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
