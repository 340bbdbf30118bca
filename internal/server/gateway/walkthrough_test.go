package gateway_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
)

// TestCurlWalkthrough runs the "bash" blocks of the manual, and checks that the
// output contains each "# => TEXT" of those blocks, in order.
func TestCurlWalkthrough(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	manual, err := os.ReadFile("../../../docs/reference/api.md")
	require.NoError(t, err)
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllSubmatch(manual, -1) {
		script.Write(block[1])
	}
	f := apitest.StartFixture(t, "replica_count=1")
	config, err := f.NewClientConfig()
	require.NoError(t, err)
	command := exec.CommandContext(apitest.NewTestContext(t), "bash", "-euc", script.String())
	command.Env = append(os.Environ(), "no_proxy=*",
		"CERVANE_ADDRESS="+config.Addresses[0], "CERVANE_CA_FILE="+config.CAFile, "OPERATOR="+config.Token,
		"ALICE="+f.IssueParticipantToken("alice"), "BOB="+f.IssueParticipantToken("bob"))
	output, err := command.CombinedOutput()
	expectations := regexp.MustCompile(`# => (.*)`).FindAllStringSubmatch(script.String(), -1)
	if err != nil || len(expectations) == 0 {
		t.Fatalf("the walkthrough has %d expectations, returned %v and printed:\n%s", len(expectations), err, output)
	}
	// The JSON encoder varies its spaces on purpose.
	remaining := strings.ReplaceAll(string(output), " ", "")
	for _, expectation := range expectations {
		var found bool
		_, remaining, found = strings.Cut(remaining, strings.ReplaceAll(expectation[1], " ", ""))
		if !found {
			t.Fatalf("expected %q in the output:\n%s", expectation[1], output)
		}
	}
}
