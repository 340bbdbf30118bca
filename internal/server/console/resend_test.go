package console_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// attemptErrors are responses that one fetch can get although its request has applied: the gateway's to a resend
// by the browser or a proxy, and a proxy's own.
var attemptErrors = map[string]string{
	"rate-limited": `createError('resource_exhausted', {code: 'ERROR_CODE_RATE_LIMITED', retryable: true})`,
	"token":        `createError('unauthenticated', {code: 'ERROR_CODE_UNAUTHENTICATED'})`,
	"proxy":        `Response.json({code: 504, message: 'upstream request timeout'}, {status: 504})`,
}

func TestErrorOfTheFirstFetchIsNoRefusal(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=0")
	requireSuccess(t)(c.api.Deposit(t.Context(),
		&pb.FundsRequest{Ledger: 1, Participant: "mill", Amount: 1_000_000, RequestId: "deposit"}))
	c.runSteps(t, chromedp.Navigate(c.baseURL))
	c.signInAsParticipant(t, "mill")
	for name, response := range attemptErrors {
		t.Run(name, func(t *testing.T) {
			c.postDebts(t, name, 1, 1, "mill", "farm")
			c.openDebt(t, name+"-0")
			c.interceptCalls(t, "PayObligation",
				`(send) => callCount > 1 ? send() : send().then(() => `+response+`)`)
			c.submitPayment(t, "40")
			c.waitForText(t, `Paid 40\.00|refused`)
			c.requireNoText(t, `refused`)
			c.requireDebt(t, name+"-0", 4000, false)
		})
	}
}

// startLossyProxy returns the URL of a reverse proxy for c's gateway. It closes the browser's connection
// after the gateway has answered the first payment, answers the second with its own 502, and forwards all else.
func (c *consoleTest) startLossyProxy(t *testing.T, paymentCount *atomic.Int32) string {
	target, err := url.Parse(c.baseURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	// The test's own cluster has a private authority.
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		if !strings.HasSuffix(response.Request.URL.Path, "/PayObligation") {
			return nil
		}
		switch paymentCount.Add(1) {
		case 1:
			response.Body.Close()
			panic(http.ErrAbortHandler)
		case 2:
			return io.ErrUnexpectedEOF
		}
		return nil
	}
	server := httptest.NewTLSServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

func TestPaymentWhoseReplyAProxyLosesAppliesOnce(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=0")
	requireSuccess(t)(c.api.Deposit(t.Context(),
		&pb.FundsRequest{Ledger: 1, Participant: "mill", Amount: 1_000_000, RequestId: "deposit"}))
	c.postDebts(t, "debt", 1, 1, "mill", "farm")
	var paymentCount atomic.Int32
	c.runSteps(t, chromedp.Navigate(c.startLossyProxy(t, &paymentCount)))
	c.signInAsParticipant(t, "mill")
	c.openDebt(t, "debt-0")
	c.submitPayment(t, "40")
	c.waitForText(t, `Paid 40\.00|refused`)
	c.requireNoText(t, `refused`)
	c.requireDebt(t, "debt-0", 4000, false)
	if count := paymentCount.Load(); count != 3 {
		t.Errorf("the gateway answered %d payments, expected 3", count)
	}
}

func TestFaultRequestIsSafeToResend(t *testing.T) {
	c := startConsoleTest(t, "replica_count=1", "finder_count=1")
	c.runSteps(t, chromedp.Navigate(c.baseURL))
	c.signInAsOperator(t)
	c.waitForText(t, `active, idle`)
	requestFault := func(target, response string) {
		c.runScript(t, `localStorage.clear(); window.sentTarget = ''`)
		c.waitForScript(t, `!/Kill (the|a) /.test(document.body.innerText)`)
		c.interceptCalls(t, "InjectFault",
			fmt.Sprintf(`(send, {target}) => { sentTarget = target; return %s; }`, response))
		c.selectOption(t, "target", target)
		c.clickButton(t, "kill")
		c.waitForText(t, `Kill (the|a) .*: (Result unknown|refused|ends in)`)
	}
	for _, test := range []struct{ target, errorName, expectedNode string }{
		{"ledger/2/leader", "rate-limited", "ledger-2-1"},
		{"coordinator/leader", "token", "coordinator-1-1"},
		{"finder", "proxy", "finder-1"},
	} {
		requestFault(test.target, attemptErrors[test.errorName])
		c.requireText(t, `Result unknown`)
		sentTarget := evaluateScript[string](t, c.browser, `sentTarget`)
		if sentTarget != test.expectedNode {
			t.Errorf("target=%q was sent as %q, expected %q", test.target, sentTarget, test.expectedNode)
		}
	}
	requestFault("ledger/2/follower", acceptFault)
	c.requireText(t, `refused\. No reachable node`)
}
