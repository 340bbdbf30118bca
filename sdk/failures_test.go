package sdk_test

import (
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

// scriptedCall is one expected request. pattern matches its token, a space and its body.
type scriptedCall struct {
	pattern string
	respond func(http.ResponseWriter)
}

func reply(status int, body string) func(http.ResponseWriter) {
	return func(writer http.ResponseWriter) {
		writer.WriteHeader(status)
		fmt.Fprint(writer, body)
	}
}

func frameMessage(flags byte, message string) string {
	return string(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(message)))) + message
}

const expiredToken = `{"code": "unauthenticated", "details": [{"type": "cervane.v1.Error", "debug": {"code": "ERROR_CODE_UNAUTHENTICATED"}}]}`

// runScript runs the example against a server that answers each method with its calls in turn, and then with 404.
func (e example) runScript(t *testing.T, calls map[string][]scriptedCall) (output string, err error) {
	var mutex sync.Mutex
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		method, call := path.Base(request.URL.Path), scriptedCall{respond: reply(http.StatusNotFound, "")}
		mutex.Lock()
		if len(calls[method]) > 0 {
			call, calls[method] = calls[method][0], calls[method][1:]
		}
		mutex.Unlock()
		actual := fmt.Sprintf("%s %s", request.Header.Get("Authorization"), body)
		if !regexp.MustCompile("(?s)" + call.pattern).MatchString(actual) {
			t.Errorf("method=%s has request=%q, expected a match of %q", method, actual, call.pattern)
		}
		call.respond(writer)
	}))
	defer server.Close()
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	combined, err := e.buildCommand(t, []string{server.Listener.Addr().String()}, caFile, "first").CombinedOutput()
	return string(combined), err
}

func (e example) checkRecoveryFromFailures(t *testing.T) {
	const renewal = `{"token": "second", "identity": {"expiresAtMs": "1", "renewableUntilMs": "%d"}}`
	buildBatch := func(cursor int) string {
		return frameMessage(0, fmt.Sprintf(`{"ledger": 1, "cursor": "%d", "clusterId": "c", "events": [{"id": "%[1]d", "ledger": 1,
			"cursor": "%[1]d", "balanceChange": "7", "obligationId": "", "requestId": "r%[1]d"}]}`, cursor))
	}
	hasStream, hasRenewal := make(chan struct{}), make(chan struct{})
	waitFor := func(signal chan struct{}) {
		select {
		case <-signal:
		case <-t.Context().Done():
		}
	}
	output, err := e.runScript(t, map[string][]scriptedCall{
		"RenewToken": {
			{"first", func(writer http.ResponseWriter) { waitFor(hasStream); fmt.Fprintf(writer, renewal, 2) }},
			{"second", func(writer http.ResponseWriter) { close(hasRenewal); fmt.Fprintf(writer, renewal, 1) }},
		},
		"PostObligations": {
			{"invoice-1", reply(http.StatusBadGateway, "<html>")},
			{"invoice-1", reply(http.StatusOK, `{"results": [{`)},
			{"invoice-1", reply(http.StatusOK, `{"results": [{}, {"error": {"code": "ERROR_CODE_OVERLOADED", "retryable": true}}]}`)},
			{`\[\{"id": ?"invoice-2"`, reply(http.StatusOK, `{"results": [{}]}`)},
		},
		"ListDays": {{"", reply(http.StatusOK, `{"days": [{"date": "`+closedDate+`", "previousDate": "", "phase": "DAY_PHASE_CLOSED",
			"ledgers": [{"ledger": 1, "previousCutOffCursor": "0", "cutOffCursor": "6", "lastCursor": "9", "nextAfterCursor": "6"}]}]}`)}},
		"StreamFlatEvents": {
			{"first", func(writer http.ResponseWriter) {
				close(hasStream)
				waitFor(hasRenewal)
				fmt.Fprint(writer, buildBatch(5)+frameMessage(2, `{"error": `+expiredToken+`}`))
			}},
			{`second .*"1": ?"5".*"c"`, reply(http.StatusOK, buildBatch(6)[:20])},
			{`second .*"1": ?"5"`, reply(http.StatusOK, buildBatch(6)+buildBatch(9))},
		},
		"GetDayStatement": {
			{"", reply(http.StatusOK, `{"nextPageToken": "next", "accounts": [{"ledger": 1, "entries": [
				{"balanceChange": "7", "obligationId": "", "requestId": "r5"}]}]}`)},
			{"next", reply(http.StatusOK, `{"nextPageToken": "", "accounts": [{"ledger": 1, "entries": [
				{"balanceChange": "7", "obligationId": "", "requestId": "r6"}]}]}`)},
		},
	})
	if err != nil || !strings.Contains(output, "2 entries match") {
		t.Errorf("output=%s\nwith error=%v, expected 2 entries to match", output, err)
	}
}

// checkUncertainty requires that a refusal does not hide an earlier attempt without an answer.
func (e example) checkUncertainty(t *testing.T) {
	output, err := e.runScript(t, map[string][]scriptedCall{
		"PostObligations": {{"", reply(http.StatusGatewayTimeout, "")}, {"", reply(http.StatusUnauthorized, expiredToken)}},
	})
	if err == nil || !strings.Contains(output, "UNAVAILABLE: an earlier attempt may have applied") {
		t.Errorf("output=%s\nwith error=%v, expected UNAVAILABLE", output, err)
	}
}
