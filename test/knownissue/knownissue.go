// Package knownissue marks the tests of open bugs, which the README lists.
package knownissue

import (
	"strings"
	"testing"
)

// ExpectFailure takes the result of a check of the right behaviour. It skips the test if err contains
// expectedMessage, and fails it if the check has passed or has failed for another reason.
func ExpectFailure(t testing.TB, expectedMessage string, err error) {
	t.Helper()
	switch {
	case err == nil:
		t.Fatalf("expected a failure with %q, but the check passed: remove the known issue", expectedMessage)
	case !strings.Contains(err.Error(), expectedMessage):
		t.Fatalf("expected a failure with %q, but got: %v", expectedMessage, err)
	default:
		t.Skipf("expected failure: %v", err)
	}
}
