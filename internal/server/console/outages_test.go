package console_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestConsoleDuringOutages(t *testing.T) {
	test := startConsoleTest(t, "replica_count=1", "lock_timeout=25s", "reservation_timeout=25s")
	postRing(t, test.api, "ring", true, []string{"alice", "bob", "carol"}, 1, 2, 3)
	test.settled = waitForCycle(t, test.api, "alice", pb.CycleStatus_CYCLE_STATUS_SETTLED)
	test.runSteps(t, chromedp.Navigate(test.baseURL))
	test.signInAsOperator(t)

	_ = t.Run("escrow on a killed ledger", test.checkUnconfirmedEscrow) &&
		t.Run("coordinators killed", test.checkDerivedCycle) &&
		t.Run("gateway hangs", test.checkDataAge)
}

// startSelfLockingCycle returns a pending cycle of payers without a mandate, once the first has locked its leg,
// which is on ledger 2.
func (c *consoleTest) startSelfLockingCycle(t *testing.T, payers []string, otherLedgers ...uint32) *pb.Cycle {
	for _, participant := range payers {
		requireSuccess(t)(c.api.ConfigureParticipant(t.Context(),
			&pb.ConfigureParticipantRequest{RequestId: "agent", Participant: participant, SelfLocking: new(true)}))
	}
	first := payers[0]
	postRing(t, c.api, first, true, payers, append([]uint32{2}, otherLedgers...)...)
	clustertest.WaitUntil(t, func() error {
		open, err := c.api.ListOpenLegs(t.Context(), &pb.ListOpenLegsRequest{Ledger: 2, Participant: first})
		for _, leg := range open.GetLegs() {
			// The shard cancels the first attempt, which is optimistic, and with it any lock.
			if leg.Leg.Payer == first && leg.Status.AwaitsPayer && leg.Terms.Attempt > 0 {
				_, err := c.api.LockLeg(t.Context(),
					&pb.LockLegRequest{Ledger: 2, CycleId: leg.CycleId, LegIndex: leg.Status.LegIndex, Payer: first})
				return err
			}
		}
		return fmt.Errorf("payer=%q has no reserved leg; error=%w", first, err)
	})
	return waitForCycle(t, c.api, first, pb.CycleStatus_CYCLE_STATUS_PENDING)
}

func (c *consoleTest) checkUnconfirmedEscrow(t *testing.T) {
	refused := c.startSelfLockingCycle(t, []string{"dave", "erin"}, 1)
	inDoubt := c.startSelfLockingCycle(t, []string{"frank", "grace"}, 2)
	twoLegs := c.startSelfLockingCycle(t, []string{"heidi", "ivan", "judy", "karl"}, 1, 2, 3)
	_, restartLedger := c.cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})
	// The finder rounds the amount of a cycle that takes all of a payer's funds.
	formatAmount := func(amount int64) string {
		return fmt.Sprintf(`%d,%03d\.%02d`, amount/100_000, amount/100%1000, amount%100)
	}
	amount := formatAmount(refused.Amount)

	c.openRoute(t, "/cycle?id="+refused.SubmissionId)
	c.waitForText(t, `REFUSED`, amount+` \w+ may be in escrow on ledger 2`)
	c.requireNoText(t, `No money has moved`)
	c.saveScreenshot(t, "unconfirmed-cycle")
	c.openRoute(t, "/cycle?id="+twoLegs.SubmissionId)
	c.waitForText(t, formatAmount(2*twoLegs.Amount)+` \w+ may be in escrow on ledger 2`)
	c.openRoute(t, "/")
	c.waitForText(t, `await an unreachable ledger: 2\.`)
	c.openRoute(t, "/attention")
	c.waitForText(t, inDoubt.SubmissionId+`\s+IN_DOUBT\s+awaits ledger 2\s+none`,
		refused.SubmissionId+`\s+REFUSED\s+awaits ledger 2\s+`+amount,
		twoLegs.SubmissionId+`\s+REFUSED\s+awaits ledger 2\s+`+formatAmount(2*twoLegs.Amount),
		// The ledger, its cash, the cycles and legs with cash, and the cycles without.
		`\n2\s+`+formatAmount(refused.Amount+2*twoLegs.Amount)+` \w+\s+2\s+3\s+1\n`)
	c.saveScreenshot(t, "attention-unconfirmed")
	c.openRoute(t, "/cycles")
	c.selectOption(t, "status", "in-doubt")
	c.waitForText(t, `\b1 shown`, inDoubt.SubmissionId+`\s+IN_DOUBT`)

	restartLedger()
	c.openRoute(t, "/cycle?id="+refused.SubmissionId)
	c.waitForText(t, `No money has moved`, `cash\s+REFUNDED`)
	c.openRoute(t, "/attention")
	c.waitForText(t, `Cash that may be held on unreachable ledgers\s+None\.`)
}

func (c *consoleTest) checkDerivedCycle(t *testing.T) {
	c.cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
	c.openRoute(t, "/cycle?id="+c.settled.SubmissionId)
	c.waitForText(t, `Every leg is claimed`, `unknown without its coordinator shard`,
		`(?s)timeout \+90 s.*timeout \+60 s.*timeout \+30 s`)
	c.requireNoText(t, `finished \+`)
	c.saveScreenshot(t, "derived-cycle")
	c.searchID(t, c.settled.SubmissionId)
	c.waitForText(t, `SETTLED\s+[\d,.]+ \w+\s+3\s+–\s+–`)
}

// checkDataAge compares the age on the page with the time of the last status that the tab has received.
func (c *consoleTest) checkDataAge(t *testing.T) {
	evaluateScript[bool](t, c.browser, `const send = fetch;
		window.fetch = async (url, options) => {
			const response = await send(url, options);
			if (url.endsWith('GetClusterStatus')) window.receivedAtMs = Date.now();
			return response;
		}; true`)
	c.openRoute(t, "/")
	c.waitForText(t, `conserved`)
	c.waitForScript(t, `window.receivedAtMs`)
	c.cluster.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway"})
	c.waitForText(t, `The gateway does not answer\. The grey data is \d\d s old`)
	// The age is read as it is written, so that a slow machine adds nothing to the difference.
	evaluateScript[bool](t, c.browser, `const notice = document.querySelector('[role=alert]');
		new MutationObserver(() => {
			window.shortfallMs ??= Date.now() - receivedAtMs - 1000 * notice.textContent.match(/(\d+) s old/)[1];
		}).observe(notice, {subtree: true, childList: true}); true`)
	c.waitForScript(t, `window.shortfallMs !== undefined`)
	if shortfallMS := evaluateScript[int](t, c.browser, `shortfallMs`); shortfallMS > 1000 {
		t.Errorf("the age on the page is %d ms too low, expected at most its rounding", shortfallMS)
	}
}

func TestConsoleNamesTheFindersWhileTheyAreDown(t *testing.T) {
	test := startConsoleTest(t, "replica_count=1")
	postRing(t, test.api, "unfunded", false, []string{"alice", "bob"}, 1, 2)
	test.cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "finder/all"})
	test.runSteps(t, chromedp.Navigate(test.baseURL))
	test.signInAsOperator(t)
	test.openRoute(t, "/participant?id=alice")
	test.waitForText(t, `The cycle finder cannot answer`)
}
