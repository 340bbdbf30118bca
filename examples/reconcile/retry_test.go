package reconcile_test

import (
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/test/longtest"
)

// scriptedReply answers one call of PostObligations.
type scriptedReply struct {
	status              int
	body                string
	missingByteCount    int
	expectedRequestText string
}

// runImport runs the example's import against a server with replies.
func runImport(t *testing.T, replies []scriptedReply) (output string, postCount int, err error) {
	return runImportOfFile(t, "debts.csv", replies)
}

func runImportOfFile(t *testing.T, filePath string, replies []scriptedReply) (output string, postCount int, err error) {
	var requestCount atomic.Int32
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestBody, _ := io.ReadAll(request.Body)
		if path.Base(request.URL.Path) == "GetNetwork" {
			fmt.Fprint(writer, `{"ledgers": [{"ledger": 1, "decimalPlaces": 2}, {"ledger": 2, "decimalPlaces": 2}]}`)
			return
		}
		reply := replies[requestCount.Add(1)-1]
		if !strings.Contains(string(requestBody), reply.expectedRequestText) {
			t.Errorf("request=%s, expected it to contain %s", requestBody, reply.expectedRequestText)
		}
		writer.Header().Set("Content-Length", strconv.Itoa(len(reply.body)+reply.missingByteCount))
		writer.WriteHeader(reply.status)
		fmt.Fprint(writer, reply.body)
	}))
	defer server.Close()
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caFile,
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", "-B", "-c",
		"import reconcile, sys; reconcile.import_debts(sys.argv[1])", filePath)
	command.Env = append(os.Environ(), "CERVANE_ADDRESS="+server.Listener.Addr().String(), "CERVANE_CA_FILE="+caFile,
		"CERVANE_TOKEN=token")
	outputBytes, err := command.CombinedOutput()
	return string(outputBytes), int(requestCount.Load()), err
}

func TestExampleRetriesACallWithoutAVerdict(t *testing.T) {
	longtest.SkipIfShort(t)
	replies := []scriptedReply{
		{status: http.StatusGatewayTimeout, body: `{"code": "deadline_exceeded"}`},
		{status: http.StatusGatewayTimeout, body: "<html>Gateway Timeout</html>"},
		{status: http.StatusInternalServerError, body: "<html>Internal Server Error</html>"},
		{status: http.StatusTooManyRequests, body: "<html>Too Many Requests</html>"},
		{status: http.StatusTooManyRequests, body: `{"message": "the proxy's own JSON"}`},
		{status: http.StatusOK, body: `{"results": [`, missingByteCount: 10},
		{status: http.StatusOK, body: `{"results": [`},
		{status: http.StatusOK, body: `{"results": [{"error": {"message": "` + "\xc3"},
		{status: http.StatusOK, body: `{"results": [{}, {}, {"error": {"retryable": true, "message": "over quota"}}]}`},
		{status: http.StatusOK, body: `{"results": [{}]}`},
	}
	output, postCount, err := runImport(t, replies)
	if err != nil || postCount != len(replies) || !strings.Contains(output, "over quota") {
		t.Errorf("error=%v, post_count=%d and output=%q, expected %d posts and the cause of the last retry",
			err, postCount, output, len(replies))
	}
}

func TestExampleExitsWithAdviceOnFinalHTTPError(t *testing.T) {
	for _, reply := range []scriptedReply{
		{status: http.StatusForbidden, body: "<html>Forbidden</html>"},
		{status: http.StatusInternalServerError, body: `{"code": "internal"}`},
	} {
		output, _, err := runImport(t, []scriptedReply{reply})
		if err == nil || !strings.Contains(output, "a second run") || strings.Contains(output, "Traceback") {
			t.Errorf("status=%d: error=%v and output=%q, expected a failure with advice", reply.status, err, output)
		}
	}
}

func TestExampleRepeatsARejectedPostOnceAsANewAttempt(t *testing.T) {
	longtest.SkipIfShort(t)
	const rejection = `{"error": {"retryable": false, "message": "suspended", "nextAttempt": 4}}`
	for secondResult, isFailureExpected := range map[string]bool{`{}`: false, rejection: true} {
		output, postCount, err := runImport(t, []scriptedReply{
			{status: http.StatusOK, body: `{"results": [{}, {}, ` + rejection + `]}`},
			{status: http.StatusOK, body: `{"results": [` + secondResult + `]}`, expectedRequestText: `"attempt": 4`},
		})
		if postCount != 2 || (err != nil) != isFailureExpected {
			t.Errorf("error=%v, post_count=%d and output=%q, expected 2 posts and failure=%t",
				err, postCount, output, isFailureExpected)
		}
	}
}

func TestExampleRefusesAFileThatItCouldMisread(t *testing.T) {
	longtest.SkipIfShort(t)
	const header = "id,ledger,creditor,amount"
	for text, expectedMessage := range map[string]string{
		header + "\na,1,birch,25.000\n":                      "line=2: amount='25.000'",
		header + "\na,1,birch,1.23457E+11\n":                 "amount='1.23457E+11'",
		header + "\na,9,birch,25.00\n":                       "ledger='9'",
		header + "\na,1,birch,25.00\na,1,birch,25.00\n":      "line=3: id='a'",
		header + ",value_date\na,1,birch,25.00,2099-06-01\n": "'value_date'",
		header + ",debtor\na,1,birch,25.00,cedar\n":          "'debtor'",
		header + ",amount\na,1,birch,25.00,30.00\n":          "'amount', 'amount'",
	} {
		filePath := filepath.Join(t.TempDir(), "debts.csv")
		require.NoError(t, os.WriteFile(filePath, []byte(text), 0o600))
		output, postCount, err := runImportOfFile(t, filePath,
			[]scriptedReply{{status: http.StatusOK, body: `{"results": [{}]}`}})
		if err == nil || postCount != 0 || !strings.Contains(output, expectedMessage) {
			t.Errorf("file=%q: error=%v, post_count=%d and output=%q, expected no post and %q",
				text, err, postCount, output, expectedMessage)
		}
	}
}
