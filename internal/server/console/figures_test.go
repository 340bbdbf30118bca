package console_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cli"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// runCommand returns the output of a command of the command line, which must succeed.
func (c *consoleTest) runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	var output strings.Builder
	if cli.Run(cli.Extension{}, append(arguments, "--cluster", c.cluster.ClusterFile), nil, &output, &output) != 0 {
		t.Fatalf("cervane %v: %s", arguments, &output)
	}
	return output.String()
}

func requireMatches(t *testing.T, text string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(text) {
			t.Errorf("expected a match of %q in:\n%s", pattern, text)
		}
	}
}

func (b *browser) requireText(t *testing.T, patterns ...string) {
	t.Helper()
	requireMatches(t, evaluateScript[string](t, b, "document.body.innerText"), patterns...)
}

func TestConsoleFigures(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=1")
	c.runSteps(t, chromedp.Navigate(c.baseURL))
	c.signInAsOperator(t)

	t.Run("set-off legs", c.checkSetOffLegs)
	t.Run("operator actions", c.checkActionFigures)
	t.Run("spaces in an ID", c.checkSpacesInID)
	t.Run("skipped date", c.checkSkippedDate)
	t.Run("home page without a ledger", c.checkPartialHomePage)
}

// checkSetOffLegs simulates the response, because a real leg is overdue only after minutes.
func (c *consoleTest) checkSetOffLegs(t *testing.T) {
	c.interceptCalls(t, "ListOpenLegs", `() => Response.json({legs: [false, true].map((setOff, legIndex) => ({
		terms: {submissionId: 'ring', amount: '32724'}, timeoutMs: '1',
		leg: {ledger: 1, payer: setOff ? 'netter' : 'payer', payee: 'payee', setOff},
		status: {legIndex, state: 'LEG_STATE_LOCKED', awaitedLedgers: [2]},
	}))})`)
	c.openRoute(t, "/attention")
	c.waitForText(t, `netter`, `IN_DOUBT cycles`)
	c.requireText(t, `(?s)OVERDUE escrows.*payer\s+payee[^\n]*327\.24.*OVERDUE set-off legs.*netter`)
	c.requireNoText(t, `(?s)netter.*OVERDUE set-off legs`)
	c.requireText(t, `netter[^\n]*set-off`)
	c.openRoute(t, "/")
	c.waitForText(t, `conserved`)
	c.requireNoText(t, `Overdue escrows|Escrows`)
	c.reloadPage(t)
}

func (c *consoleTest) checkActionFigures(t *testing.T) {
	c.runCommand(t, "participant", "add", "acme")
	requireSuccess(t)(c.api.Deposit(t.Context(),
		&pb.FundsRequest{Ledger: 1, Participant: "acme", Amount: 2000, RequestId: "deposit"}))
	requireSuccess(t)(c.api.PostObligation(t.Context(),
		&pb.PostObligationRequest{Ledger: 1, Debtor: "acme", Id: "bill", Creditor: "bolt", Amount: 15_000}))
	requireSuccess(t)(c.api.PayObligation(t.Context(),
		&pb.PayObligationRequest{Ledger: 1, Debtor: "acme", Id: "bill", Amount: 2000, RequestId: "pay"}))
	requireSuccess(t)(c.api.AmendObligation(t.Context(),
		&pb.AmendObligationRequest{Ledger: 1, Debtor: "acme", Id: "bill", ValueDate: "2999-01-01", RequestId: "date"}))
	requireSuccess(t)(c.api.HoldObligation(t.Context(),
		&pb.HoldObligationRequest{Ledger: 1, Debtor: "acme", Id: "bill", Party: "bolt", RequestId: "hold"}))
	requireSuccess(t)(c.api.CancelObligation(t.Context(),
		&pb.CancelObligationRequest{Ledger: 1, Debtor: "acme", Id: "bill", RequestId: "cancel"}))
	expected := []string{
		`(?i)cancel\s+acme\s+bolt\s+130\.00 `,
		`(?i)amend\s+acme\s+bolt\s+[-–]\s+bill.*total 150\.00.*2999-01-01`,
		`(?i)hold\s+acme\s+bolt\s+[-–]\s+bill.*held by bolt`,
		`(?i)add.member\s+acme`,
	}
	requireMatches(t, c.runCommand(t, "actions", "acme"), expected...)
	c.openRoute(t, "/actions?participant=acme")
	c.waitForText(t, `\d shown`)
	c.requireText(t, expected...)
}

func (c *consoleTest) checkSpacesInID(t *testing.T) {
	requireSuccess(t)(c.api.PostObligation(t.Context(),
		&pb.PostObligationRequest{Ledger: 2, Debtor: "mill", Id: "A  B", Creditor: "farm", Amount: 1}))
	c.openRoute(t, "/obligations?ledger=2")
	c.waitForText(t, `A +B\s+2\s+mill`)
	c.requireText(t, `A  B`)
	c.openRoute(t, "/obligation?ledger=2&debtor=mill&id=A++B")
	c.waitForText(t, `Obligation A +B`)
	c.requireText(t, `Obligation A  B`)
}

func (c *consoleTest) checkSkippedDate(t *testing.T) {
	c.postDebts(t, "day", 1, 1, "mill", "farm")
	for _, date := range []string{"2026-03-02", "2026-03-04"} {
		requireSuccess(t)(c.api.CloseDayAndWait(t.Context(), &pb.CloseDayRequest{Date: date}))
	}
	c.openRoute(t, "/participant?id=mill")
	c.waitForText(t, `Download final statement`)
	c.runScript(t, `const form = document.forms.days;
		form.fromDate.value = form.throughDate.value = '2026-03-03';
		form.throughDate.addEventListener('invalid', ({target}) => { window.message = target.validationMessage; })`)
	c.clickButton(t, "days")
	c.waitForScript(t, `window.message`)
	requireMatches(t, evaluateScript[string](t, c.browser, `message`), `the next closed day is 2026-03-04`)
}

func (c *consoleTest) checkPartialHomePage(t *testing.T) {
	c.postDebts(t, "home", 1, 1, "mill", "farm")
	c.cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/3"})
	c.signInAsParticipant(t, "mill")
	c.waitForText(t, `Funding advice`)
	c.requireNoText(t, `No deposit was found`)
	c.waitForText(t, `Funding advice\s+Incomplete: ledger 3`, `Closed days\s+Incomplete: `)
}

func TestConsoleWithTwoShards(t *testing.T) {
	const cycleCount = 60
	c := startConsoleTest(t, "replica_count=1", "finder_count=0", "shard_count=2")
	postRing(t, c.api, "ring", true, []string{"ann", "ben"}, 1, 2)
	var submissionIDs []string
	for index := range cycleCount {
		submissionIDs = append(submissionIDs, fmt.Sprintf("cycle-%02d", index))
		requireSuccess(t)(c.api.SubmitCycle(t.Context(), newSubmission(submissionIDs[index], "ring", "ann", "ben")))
	}
	c.runSteps(t, chromedp.Navigate(c.baseURL))
	c.signInAsOperator(t)

	t.Run("oldest first", func(t *testing.T) {
		for _, limit := range []uint32{1, 7, 100} {
			var listedIDs []string
			var lastTimeMS int64
			for cycle, err := range c.api.IterateCycles(t.Context(),
				&pb.ListCyclesRequest{Selection: pb.CycleSelection_CYCLE_SELECTION_FINISHED, Limit: limit}) {
				if err != nil || cycle.FinishedAtMs < lastTimeMS {
					t.Fatalf("limit=%d: cycle={%v} with error=%v follows finished_at_ms=%d", limit, cycle, err, lastTimeMS)
				}
				listedIDs, lastTimeMS = append(listedIDs, cycle.SubmissionId), cycle.FinishedAtMs
			}
			if slices.Sort(listedIDs); !slices.Equal(listedIDs, submissionIDs) {
				t.Errorf("limit=%d lists %v, expected each of %d cycles once", limit, listedIDs, cycleCount)
			}
		}
		c.openRoute(t, "/cycles?view=finished")
		c.waitForText(t, `50 shown`)
		c.clickLink(t, "Next page")
		c.waitForText(t, `10 shown`, `cycle-59`)
	})
	t.Run("totals without a shard", func(t *testing.T) {
		c.openRoute(t, "/")
		c.waitForText(t, `SETTLED\s+60\s+100\.0%`)
		c.cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator/2"})
		c.waitForText(t, `No quorum on coordinator shard 2`)
		c.requireText(t, `SETTLED\s+≥ \d+\s+–`)
	})
}

func TestRefusedFoundCycleGuessesNoDebts(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=1")
	c.postDebts(t, "other", 3, 1, "ann", "ben")
	cycle := c.refuseFoundCycle(t, "ann", "ben", "cat")

	if output := c.runCommand(t, "cycle", "get", cycle.SubmissionId); strings.Contains(output, "other-") {
		t.Errorf("cycle get names debts among which the leg had not chosen:\n%s", output)
	}
	c.runSteps(t, chromedp.Navigate(c.baseURL))
	c.signInAsOperator(t)
	c.openRoute(t, "/cycle?id="+cycle.SubmissionId)
	c.waitForText(t, `refused-1`)
	c.requireNoText(t, `other-|refused-0`)
}

func TestEscrowedLegIsNotShownAsUnreserved(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=1", "lock_timeout=15s", "reservation_timeout=15s")
	submissionID := c.startSelfLockingCycle(t, []string{"dave", "erin"}, 1).SubmissionId
	c.runSteps(t, chromedp.Navigate(c.baseURL))
	c.signInAsOperator(t)
	c.openRoute(t, "/cycle?id="+submissionID)
	c.waitForText(t, `REFUSED`, `No money has moved`, `cash\s+REFUNDED`)
	c.requireNoText(t, `reserved nothing`)
	c.requireText(t, `dave\s+erin\s+dave-0`)
	requireMatches(t, c.runCommand(t, "cycle", "get", submissionID), `dave\s+erin\s+dave-0`)

	c.cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})
	requireMatches(t, c.runCommand(t, "cycle", "get", submissionID), `dave\s+erin\s+unknown`)
	c.reloadPage(t)
	c.waitForText(t, `dave\s+erin\s+unknown`)
}
