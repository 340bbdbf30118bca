package console_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/console"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestHandlerServesOnlyFiles(t *testing.T) {
	testCases := []struct {
		method, path        string
		expectedStatus      int
		expectedContentType string
	}{
		{http.MethodGet, "/", http.StatusOK, "text/html"},
		{http.MethodGet, "/pages/cycle.js", http.StatusOK, "text/javascript"},
		{http.MethodGet, "/pages/", http.StatusNotFound, "text/plain"},
		{http.MethodGet, "/console.go", http.StatusNotFound, "text/plain"},
		{http.MethodPost, "/", http.StatusNotFound, "text/plain"},
	}
	for _, testCase := range testCases {
		response := httptest.NewRecorder()
		console.NewHandler().ServeHTTP(response, httptest.NewRequest(testCase.method, testCase.path, nil))
		contentType := response.Header().Get("Content-Type")
		if response.Code != testCase.expectedStatus || !strings.HasPrefix(contentType, testCase.expectedContentType) {
			t.Errorf("%s %s = %d %s, expected %d %s", testCase.method, testCase.path,
				response.Code, contentType, testCase.expectedStatus, testCase.expectedContentType)
		}
		if policy := response.Header().Get("Content-Security-Policy"); response.Code == http.StatusOK &&
			!strings.HasPrefix(policy, "default-src 'none'") {
			t.Errorf("%s has Content-Security-Policy %q, expected default-src 'none'", testCase.path, policy)
		}
	}
}

// markupName is a valid participant ID that would be an element if it were parsed as HTML.
const markupName = `<img src=x id=injected>&?#`

// postRing posts the debts "<name>-<index>" of 1,234.56 from each of participants
// to the next, and funds the debtors if isFunded.
func postRing(t *testing.T, api *client.Client, name string, isFunded bool, participants []string, ledgers ...uint32) {
	t.Helper()
	const amount = 123_456
	for index, debtor := range participants {
		id, creditor := fmt.Sprintf("%s-%d", name, index), participants[(index+1)%len(participants)]
		var err error
		if isFunded {
			_, err = api.Deposit(t.Context(),
				&pb.FundsRequest{Ledger: ledgers[index], Participant: debtor, Amount: amount, RequestId: id})
		}
		if err == nil {
			_, err = api.PostObligation(t.Context(), &pb.PostObligationRequest{Ledger: ledgers[index], Debtor: debtor,
				Id: id, Creditor: creditor, Amount: amount})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func waitForCycle(t *testing.T, api *client.Client, participant string, status pb.CycleStatus) (found *pb.Cycle) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		for cycle, err := range api.IterateCycles(t.Context(),
			&pb.ListCyclesRequest{Participant: participant, Status: status}) {
			found = cycle
			return err
		}
		return fmt.Errorf("participant=%q has no cycle with status=%s", participant, status)
	})
	return found
}

// consoleTest shares one cluster and one tab among steps that run in order.
type consoleTest struct {
	*browser
	cluster *clustertest.Cluster
	api     *client.Client
	settled *pb.Cycle
}

// startConsoleTest starts a cluster with the "KEY=VALUE" overrides, and an empty tab.
func startConsoleTest(t *testing.T, overrides ...string) *consoleTest {
	executable := findBrowser(t)
	cluster := clustertest.Start(t, overrides...)
	return &consoleTest{
		browser: startBrowser(t, executable, cluster.GetGatewayAddresses()[0]),
		cluster: cluster, api: cluster.NewOperatorClient(),
	}
}

func TestConsoleInBrowser(t *testing.T) {
	test := startConsoleTest(t, "lock_timeout=20s", "reservation_timeout=20s")
	postRing(t, test.api, "ring", true, []string{"alice", markupName, "carol", "dave"}, 1, 2, 2, 3)
	postRing(t, test.api, "unfunded", false, []string{"erin", "frank"}, 1, 2)
	test.settled = waitForCycle(t, test.api, "alice", pb.CycleStatus_CYCLE_STATUS_SETTLED)

	_ = t.Run("sign in", test.checkSignIn) &&
		t.Run("overview", test.checkOverview) &&
		t.Run("cycle", test.checkCycle) &&
		t.Run("search", test.checkSearch) &&
		t.Run("waiting cycle", test.checkWaitingCycle) &&
		t.Run("participant's token", test.checkParticipantScope) &&
		t.Run("member's home page", test.checkMemberHomePage) &&
		t.Run("member's actions", test.checkMemberActions) &&
		t.Run("statement", test.checkStatement) &&
		t.Run("closed days", test.checkClosedDays) &&
		t.Run("owner of a shortfall", test.checkShortfallOwner) &&
		t.Run("paging", test.checkSearchPaging) &&
		t.Run("moves and trades", test.checkMovesAndTrades) &&
		t.Run("suspended payee", test.checkSuspendedPayee) &&
		t.Run("old cycles", test.checkOldCycles) &&
		t.Run("auditor's token", test.checkAuditor) &&
		t.Run("fault controls", test.checkFaultControls) &&
		t.Run("parts of the cluster down", test.checkOutages)
}

func (c *consoleTest) signInAsOperator(t *testing.T) {
	operator, err := c.cluster.NewClientConfig()
	if err != nil {
		t.Fatal(err)
	}
	c.openRoute(t, "token="+operator.Token)
	c.waitForText(t, `· operator`)
}

func (c *consoleTest) checkSignIn(t *testing.T) {
	c.runSteps(t, chromedp.Navigate(c.baseURL), chromedp.SendKeys(chromedp.CSS("[name=token]"), "not-a-token\r"))
	c.waitForText(t, `This is not a token of this network`)
	c.saveScreenshot(t, "sign-in")
	c.signInAsOperator(t)
	if address := evaluateScript[string](t, c.browser, "location.href"); address != c.baseURL {
		t.Errorf("address = %s, expected %s without the token", address, c.baseURL)
	}
}

func (c *consoleTest) checkOverview(t *testing.T) {
	c.waitForText(t, `(?s)(healthy.*leader.*attached.*conserved.*){3}`, `SETTLED\s+1\s`, `Open obligations\s+2\s`, `active, idle`)
	c.saveScreenshot(t, "overview")
}

func (c *consoleTest) checkCycle(t *testing.T) {
	c.searchID(t, c.settled.CycleId)
	c.runSteps(t, chromedp.Click(chromedp.CSS(`td a[href^="#/cycle?"]`)))
	c.waitForText(t, `Every leg is claimed`, `1,234\.56 \w+`, `set-off\s+CLAIMED`, `release bound`, c.settled.CycleId,
		`ring-0 1,234\.56`, `set-off, no escrow`, `finished \+\d`)
	if count := evaluateScript[int](t, c.browser, `document.querySelectorAll('.ring .node').length`); count != 4 {
		t.Errorf("the ring has %d nodes, expected 4", count)
	}
	c.saveScreenshot(t, "cycle")
}

func (c *consoleTest) checkSearch(t *testing.T) {
	c.searchID(t, markupName)
	c.runSteps(t, chromedp.Click(chromedp.CSS(`td a[href^="#/participant?"]`)))
	c.waitForText(t, `Participant <img src=x id=injected>&\?#`, `mandate\s+1,234\.56`, `SETTLED`)
	if evaluateScript[bool](t, c.browser, `document.getElementById('injected') !== null`) {
		t.Error("a participant's ID became an element")
	}
	c.saveScreenshot(t, "participant")

	c.searchID(t, "unfunded-0")
	c.runSteps(t, chromedp.Click(chromedp.CSS(`td a[href^="#/obligation?"]`)))
	c.waitForText(t, `Obligation unfunded-0\s+OPEN`, `(?s)Why it is still open.*erin\s+frank\s+1,234\.56\s+0\.00`)
	c.saveScreenshot(t, "obligation")

	c.openRoute(t, "/obligations?state=settled&ledger=2")
	c.waitForText(t, `2 shown`, `ring-1`, `ring-2`)
}

func (c *consoleTest) checkWaitingCycle(t *testing.T) {
	_, err := c.api.ConfigureParticipant(t.Context(),
		&pb.ConfigureParticipantRequest{RequestId: "silent", Participant: "silent", SelfLocking: new(true)})
	if err != nil {
		t.Fatal(err)
	}
	postRing(t, c.api, "waiting", true, []string{"grace", "silent", "heidi"}, 1, 2, 3)
	c.openRoute(t, "/cycle?id="+waitForCycle(t, c.api, "silent", pb.CycleStatus_CYCLE_STATUS_PENDING).SubmissionId)
	c.waitForText(t, `Waits for the payer's own agent to lock leg \d \(silent to heidi on ledger 2\)`)
	c.saveScreenshot(t, "waiting-cycle")
}

func (c *consoleTest) checkParticipantScope(t *testing.T) {
	c.signInAsParticipant(t, "alice")
	c.waitForText(t, `Participant alice`, `SETTLED`)
	c.openRoute(t, "/cycle?id="+c.settled.SubmissionId)
	c.waitForText(t, `Every leg is claimed`, `ring-0`)
	if text := evaluateScript[string](t, c.browser, "document.body.textContent"); strings.Contains(text, "carol") {
		t.Errorf("alice's view of the cycle names a third party:\n%s", text)
	}
	c.saveScreenshot(t, "cycle-as-participant")
	c.signInAsOperator(t)
}

func (c *consoleTest) checkFaultControls(t *testing.T) {
	c.waitForText(t, `conserved`)
	evaluateScript[bool](t, c.browser, `const send = fetch; window.faultCount = 0;
		window.fetch = (url, options) => { window.faultCount += url.endsWith('InjectFault'); return send(url, options); }; true`)
	c.runSteps(t,
		chromedp.SetValue(chromedp.CSS("[name=target]"), "ledger/3/follower"),
		chromedp.SetValue(chromedp.CSS("[name=duration]"), "300000"),
		chromedp.Click(chromedp.CSS("button[name=kill]")))
	evaluateScript[bool](t, c.browser, `window.link = document.querySelector('.tiles a'); link.focus(); true`)
	c.waitForText(t, `Kill a follower of ledger 3: ends in \d+ s`, `No answer from ledger-3-\d\.`)
	if !evaluateScript[bool](t, c.browser, `document.activeElement === link && link.isConnected`) {
		t.Error("a new notice moved the keyboard focus")
	}
	kill := chromedp.CSS("button[name=kill]")
	c.runSteps(t, chromedp.Click(kill), chromedp.SendKeys(kill, "\r\r"))
	c.waitForText(t, `this target takes no other fault`)
	if count := evaluateScript[int](t, c.browser, `faultCount`); count != 1 {
		t.Errorf("repeated clicks and key presses requested %d faults, expected 1", count)
	}
}

func (c *consoleTest) checkOutages(t *testing.T) {
	c.runSteps(t,
		chromedp.SetValue(chromedp.CSS("[name=target]"), "ledger/2"),
		chromedp.SetValue(chromedp.CSS("[name=duration]"), "300000"),
		chromedp.Click(chromedp.CSS("button[name=pause]")))
	c.waitForText(t, `Pause all of ledger 2: ends in`, `No quorum on ledger 2`, `Overdue legs\s+unknown`,
		`Open obligations\s+≥ `, `no quorum\s+1 down\s*2 down\s*3 down`)
	c.saveScreenshot(t, "overview-ledger-down")

	c.cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
	c.waitForText(t, `No quorum on coordinator shard 1`, `(?s)(conserved.*){2}`)
	c.saveScreenshot(t, "overview-coordinators-down")
	c.openRoute(t, "/participant?id=alice")
	c.waitForText(t, `Incomplete: ledger 2 did not answer`, `Incomplete: coordinator shard 1 did not answer`,
		`mandate\s+1,234\.56`)
	c.openRoute(t, "/attention")
	c.waitForText(t, `OVERDUE escrows\s+Incomplete: ledger 2.*\s+Unknown`, `IN_DOUBT cycles`)
	c.saveScreenshot(t, "attention")

	c.openRoute(t, "/")
	c.waitForText(t, `conserved`)
	_, restartGateway := c.cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "gateway"})
	c.runSteps(t, chromedp.Click(chromedp.CSS("button[name=partition]")))
	// A fault on a leader is not sent without the cluster's status. One on a whole group is.
	c.waitForText(t, `Partition the coordinator leader: refused\. The gateway does not answer`)
	c.selectOption(t, "target", "coordinator")
	c.clickButton(t, "partition")
	c.waitForText(t, `The gateway does not answer\. The grey data is ([6-9]\S*|\d\d) s old`, `Result unknown`,
		`conserved`)
	c.saveScreenshot(t, "overview-gateway-down")
	const countSegments = `document.querySelectorAll('path.line')[2].getAttribute('d').split('M').length`
	segmentCount := evaluateScript[int](t, c.browser, countSegments)
	restartGateway()
	clustertest.WaitUntil(t, func() error {
		if count := evaluateScript[int](t, c.browser, countSegments); count <= segmentCount {
			return fmt.Errorf("the chart has %d segments, expected more than %d after an outage", count, segmentCount)
		}
		return nil
	})
}
