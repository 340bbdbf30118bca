package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestExplanationNamesEveryBlocker(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=1")
	c.runSteps(t, chromedp.Navigate(c.baseURL))

	t.Run("no funds and the least cap", c.checkCapBesideMissingFunds)
	t.Run("held debts", c.checkHeldDebtsOfACycle)
	t.Run("throttling cap", c.checkThrottlingCap)
}

func (c *consoleTest) setEscrowCap(t *testing.T, participant string, escrowCap int64) {
	requireSuccess(t)(c.api.ConfigureParticipant(t.Context(),
		&pb.ConfigureParticipantRequest{RequestId: "cap", Participant: participant, EscrowCap: &escrowCap}))
}

func (c *consoleTest) checkCapBesideMissingFunds(t *testing.T) {
	c.setEscrowCap(t, "alice", 1)
	postRing(t, c.api, "capped", false, []string{"alice", "bob"}, 1, 2)
	c.signInAsParticipant(t, "alice")
	c.openRoute(t, "/obligation?ledger=1&debtor=alice&id=capped-0")
	c.waitForText(t, `Your account is limited by its escrow cap on ledger 1\. The cap is 0\.01 USD, which allows no cash\.`,
		`Your account lacks funds on ledger 1\.`, `Another party lacks funds on ledger 2\.`)
	c.requireNoText(t, `shortfall`)
	c.saveScreenshot(t, "explanation-blockers")
}

func (c *consoleTest) checkHeldDebtsOfACycle(t *testing.T) {
	postRing(t, c.api, "held", false, []string{"carol", "dave", "erin"}, 1, 2, 3)
	for _, request := range []*pb.HoldObligationRequest{
		{Ledger: 2, Debtor: "dave", Id: "held-1", Party: "dave", RequestId: "hold"},
		{Ledger: 3, Debtor: "erin", Id: "held-2", Party: "erin", RequestId: "hold"},
	} {
		requireSuccess(t)(c.api.HoldObligation(t.Context(), request))
	}
	c.signInAsParticipant(t, "carol")
	c.openRoute(t, "/obligation?ledger=1&debtor=carol&id=held-0")
	c.waitForText(t, `Another party has put another debt of its cycle on hold on ledger 2\.`,
		`debt of erin to carol on ledger 3 is held by erin\.\s+held-2`, `Your account lacks funds on ledger 1\.`)
	c.requireNoText(t, `held-1|held by dave`)
	c.saveScreenshot(t, "explanation-held")
	c.signInAsOperator(t)
	c.openRoute(t, "/obligation?ledger=1&debtor=carol&id=held-0")
	c.waitForText(t, `held by dave\.\s+held-1`, `held by erin\.\s+held-2`)
}

func (c *consoleTest) checkThrottlingCap(t *testing.T) {
	c.setEscrowCap(t, "frank", 500)
	for index, parties := range [][2]string{{"frank", "grace"}, {"grace", "frank"}} {
		const amount = 50_000_000
		ledger := uint32(index + 1)
		requireSuccess(t)(c.api.Deposit(t.Context(),
			&pb.FundsRequest{Ledger: ledger, Participant: parties[0], Amount: amount, RequestId: "large"}))
		requireSuccess(t)(c.api.PostObligation(t.Context(), &pb.PostObligationRequest{
			Ledger: ledger, Debtor: parties[0], Id: "large", Creditor: parties[1], Amount: amount,
		}))
	}
	waitForCycle(t, c.api, "frank", pb.CycleStatus_CYCLE_STATUS_SETTLED)
	c.signInAsParticipant(t, "frank")
	c.openRoute(t, "/obligation?ledger=1&debtor=frank&id=large")
	c.waitForText(t, `limited by its escrow cap on ledger 1\. The cap is 5\.00 USD, and no cycle can pay more\.`)
	c.saveScreenshot(t, "explanation-throttled")
	c.signInAsParticipant(t, "grace")
	c.openRoute(t, "/obligation?ledger=2&debtor=grace&id=large")
	c.waitForText(t, `Another party is limited by its escrow cap on ledger 1\.`)
	c.requireNoText(t, `The cap is|under way`)
}
