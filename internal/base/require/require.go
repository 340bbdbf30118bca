// Package require holds the assertions that the tests of several packages share.
package require

// Failer is the part that testing.TB and rapid.T share.
type Failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// NoError ends the test if err is not nil.
func NoError(t Failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}
