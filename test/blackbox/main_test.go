package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/test/blackbox/driver"
	"github.com/cervane/cervane/test/blackbox/record"
	"github.com/cervane/cervane/test/blackbox/verify"
	"github.com/cervane/cervane/test/longtest"
)

func TestSmallClusterKeepsPromisesUnderFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	o := options{
		load: driver.Options{CyclesPerSecond: 40, Duration: 8 * time.Second, ParticipantCount: 100, Seed: 1},
		settings: []string{
			"ledger_count=3", "finder_count=1", "max_commit_delay=40ms", "max_clock_skew=100ms",
			"first_timeout=4s", "stagger=1s", "max_stagger=1s", "lock_timeout=1s",
		},
		injectsFaults: true,
		recordFile:    filepath.Join(t.TempDir(), "blackbox.record"),
	}
	if err := recordRun(t.Context(), o); err != nil {
		t.Fatal(err)
	}
	report, err := verify.VerifyRecord(record.NewFileSource(o.recordFile))
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	report.WriteText(&text)
	t.Log("\n" + text.String())
	// How many cases the other promises get in so short a run depends on the machine's speed.
	for promise, verdict := range report.Verdicts {
		requiresCases := promise == verify.WriteDurability || promise == verify.OutcomeBound ||
			promise == verify.Recovery
		if verdict.ViolationCount > 0 || (requiresCases && verdict.CaseCount == 0) {
			t.Errorf("promise=%s has violation_count=%d case_count=%d",
				promise, verdict.ViolationCount, verdict.CaseCount)
		}
	}
}
