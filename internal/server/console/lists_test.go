package console_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (b *browser) clickLink(t *testing.T, text string) {
	t.Helper()
	evaluateScript[bool](t, b, fmt.Sprintf("[...document.links].find((link) => link.text === %q).click(); true", text))
}

func (c *consoleTest) checkSearchPaging(t *testing.T) {
	request := &pb.PostObligationsRequest{}
	for index := range 130 {
		request.Obligations = append(request.Obligations, &pb.PostObligationRequest{
			Ledger: uint32(1 + index/65), Debtor: fmt.Sprintf("debtor-%03d", index), Id: "INV-1", Creditor: "utility",
			Amount: 1,
		})
	}
	requireSuccess(t)(c.api.PostObligations(t.Context(), request))
	c.searchID(t, "INV-1")
	c.waitForText(t, `50 shown`, `debtor-049`)
	c.clickLink(t, "Next page")
	c.waitForText(t, `50 shown`, `debtor-050`, `debtor-099`)
	c.clickLink(t, "Next page")
	c.waitForText(t, `30 shown`, `debtor-100`, `debtor-129`)
	c.clickLink(t, "Previous page")
	c.waitForText(t, `50 shown`, `debtor-050`, `debtor-099`)

	c.openRoute(t, "/obligations")
	c.runSteps(t, chromedp.SendKeys(chromedp.CSS("[name=participant]"), "debtor-007\r"))
	c.waitForText(t, `Obligations of debtor-007`, `\b1 shown`)
	c.openRoute(t, "/participant?id=misspelt")
	c.waitForText(t, `No ledger has an account or a debt of “misspelt”\.\s*$`)
}

// newSubmission returns a cycle of 0.01 whose leg i pays the debt "<id>-<i>" on ledger i+1.
func newSubmission(submissionID, id, first, second string) *pb.CycleSubmission {
	return &pb.CycleSubmission{SubmissionId: submissionID, Amount: 1, Legs: []*pb.Leg{
		{Ledger: 1, Payer: first, Payee: second, Allocations: []*pb.Allocation{{ObligationId: id + "-0", Amount: 1}}},
		{Ledger: 2, Payer: second, Payee: first, Allocations: []*pb.Allocation{{ObligationId: id + "-1", Amount: 1}}},
	}}
}

func (c *consoleTest) checkSuspendedPayee(t *testing.T) {
	requireSuccess(t)(c.api.ConfigureParticipant(t.Context(), &pb.ConfigureParticipantRequest{
		RequestId: "suspend", Participant: "wholesaler-of-the-south", Ledgers: []uint32{1}, Suspended: new(true),
	}))
	postRing(t, c.api, "suspended", true, []string{"wholesaler-of-the-north", "wholesaler-of-the-south"}, 1, 2)
	requireSuccess(t)(c.api.SubmitCycle(t.Context(),
		newSubmission("suspended", "suspended", "wholesaler-of-the-north", "wholesaler-of-the-south")))
	suspensions := map[string]bool{"wholesaler-of-the-south": false, "wholesaler-of-the-north": true}
	for participant, isSuspended := range suspensions {
		requireSuccess(t)(c.api.ConfigureParticipant(t.Context(), &pb.ConfigureParticipantRequest{
			RequestId: "exchange", Participant: participant, Ledgers: []uint32{1}, Suspended: &isSuspended,
		}))
	}
	c.openRoute(t, "/cycle?id=suspended")
	c.waitForText(t, `a party was suspended.*Suspended at the time: wholesaler-of-the-south\. No money has moved`,
		`whol…-north`, `whol…-south`)
	c.saveScreenshot(t, "refused-cycle")

	c.signInAsParticipant(t, "wholesaler-of-the-north")
	c.openRoute(t, "/cycle?id=suspended")
	c.waitForText(t, `a party was suspended`)
	c.requireNoText(t, `Suspended at the time`)
	c.signInAsOperator(t)
}

func (c *consoleTest) checkOldCycles(t *testing.T) {
	request := &pb.SubmitCyclesRequest{}
	for index := range 1100 {
		request.Submissions = append(request.Submissions,
			newSubmission(fmt.Sprint("later-", index), "unfunded", "erin", "frank"))
	}
	requireSuccess(t)(c.api.SubmitCycles(t.Context(), request))
	for _, route := range []string{"/participant?id=alice", "/obligation?ledger=1&debtor=alice&id=ring-0",
		"/cycles?status=settled"} {
		c.openRoute(t, "/cycles?status=refused")
		c.waitForText(t, `50 shown`, `a payer lacked funds`)
		c.openRoute(t, route)
		c.waitForText(t, c.settled.SubmissionId)
	}
	c.openRoute(t, "/cycles?participant=erin")
	c.waitForText(t, `50 shown`)
	c.clickLink(t, "Next page")
	c.waitForText(t, `50 shown`, `Previous page`, `later-\d+`)
}

func (c *consoleTest) checkAuditor(t *testing.T) {
	token, _, err := c.cluster.IssueToken(auth.ScopeAuditor, "inspector", time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	c.openRoute(t, "token="+token)
	for route, pattern := range map[string]string{"/": `conserved`,
		"/obligation?ledger=1&debtor=mill&id=rent-1": `Remainder`} {
		c.waitForText(t, `inspector · auditor`)
		c.openRoute(t, route)
		c.waitForText(t, pattern)
		if count := evaluateScript[int](t, c.browser, `document.querySelectorAll('main button').length`); count != 0 {
			t.Errorf("route=%s offers an auditor %d buttons, expected 0", route, count)
		}
	}
	c.signInAsOperator(t)
}
