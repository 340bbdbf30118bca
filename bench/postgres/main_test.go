//go:build linux

package main

import (
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

var requireNoError = require.NoError

// TestScarceBalancesAreConserved makes cycles settle and fail, and then shows
// that the verification notices a single missing cycle.
func TestScarceBalancesAreConserved(t *testing.T) {
	if _, err := findBinaryDirectory(""); err != nil {
		t.Skip(err)
	}
	parsed, err := parseOptions(strings.Fields(
		"-ledgers 3 -participants 200 -pool-size 500 -concurrency 200 -connections 2 " +
			"-liquidity 0.0005 -warmup 0s -duration 2s -set shared_buffers=32MB"))
	requireNoError(t, err)
	data, err := generateDataset(parsed)
	requireNoError(t, err)
	database, err := startServer(t.Context(), parsed)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, database.stop()) })
	requireNoError(t, loadLedgers(t.Context(), database, data))
	result, err := settleCycles(t.Context(), database, data, parsed)
	requireNoError(t, err)
	requireNoError(t, verifyLedgers(t.Context(), database, data))
	if result.latenciesMS.TotalCount() == 0 || result.refusedCount == 0 {
		t.Errorf("result = %s, expected settled and refused cycles", result)
	}

	data.chains[0].settledCount++
	if err := verifyLedgers(t.Context(), database, data); err == nil {
		t.Error("verification accepted a cycle that did not settle")
	}
}
