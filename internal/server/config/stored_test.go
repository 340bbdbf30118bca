package config

import (
	"slices"
	"testing"
	"time"
)

func createSettings(t *testing.T, overrides ...string) Settings {
	t.Helper()
	return createCluster(t, overrides...).Settings
}

func TestStoredValuesReplaceAllButLocalKeys(t *testing.T) {
	stored := createSettings(t, "first_timeout=1m", "log_level=debug", "ledger.2.clock_skew=1000ms")
	file := createSettings(t, "history_retention=1h", "log_level=warn", "ledger.3.commit_delay=1s")
	actual, err := file.WithStoredValues(stored.ListStoredValues())
	expected := createSettings(t, "first_timeout=1m", "log_level=warn", "ledger.2.clock_skew=1s")
	if err != nil || actual.LogLevel != "warn" ||
		!slices.Equal(actual.ListStoredValues(), expected.ListStoredValues()) {
		t.Errorf("WithStoredValues = %+v, %v; expected %+v", actual, err, expected)
	}
	_, err = file.WithStoredValues([]string{"later_key=1"})
	requireErrorContaining(t, err, `stored settings: unknown key "later_key"`)
}

func TestCompareWithStoredNamesKeyAndValues(t *testing.T) {
	stored := NewStandardSettings()
	for override, expected := range map[string]string{
		"decimals=4":                   "has decimals=4, but the cluster has stored decimals=2",
		"history_retention=1h":         "history_retention=1h0m0s, but the cluster has stored history_retention=168h",
		"ledger.9.clock_drift_ppm=100": "has ledger.9.clock_drift_ppm=100, but",
	} {
		requireErrorContaining(t, createSettings(t, override).CompareWithStored(stored), expected)
	}
	equivalent := createSettings(t, "ledger.1.currency=USD", "batch_window=5ms", "snapshot_bytes=4096",
		"participant_rate_limit=1", "log_level=debug")
	if err := equivalent.CompareWithStored(stored); err != nil {
		t.Errorf("CompareWithStored(local keys and a redundant override) = %v, expected nil", err)
	}
}

func TestRetentionMustCoverLongestCycle(t *testing.T) {
	for expected, overrides := range map[time.Duration][]string{
		904 * time.Second:       nil,
		274 * time.Second:       {"max_stagger=30s"},
		2700 * time.Millisecond: {"first_timeout=1s", "stagger=100ms", "max_stagger=100ms", "max_clock_skew=0s"},
	} {
		settings := createSettings(t, overrides...)
		if _, err := settings.WithOverrides("history_retention=" + expected.String()); err != nil {
			t.Errorf("history_retention=%s with %v: %v", expected, overrides, err)
		}
		_, err := settings.WithOverrides("history_retention=" + (expected - time.Millisecond).String())
		requireErrorContaining(t, err, "expected at least "+expected.String())
	}
}

func TestClockSkewMarginMovesNoClock(t *testing.T) {
	settings := createSettings(t, "max_clock_skew=0s", "clock_skew_margin=3s")
	for _, ledger := range settings.GetLedgers() {
		if ledger.ClockSkew != 0 {
			t.Errorf("ledger %d has clock_skew=%s, expected 0s", ledger.ID, ledger.ClockSkew)
		}
	}
	if margin := settings.BuildCoordinatorConfig().ClockSkewMargin; margin != 3*time.Second {
		t.Errorf("margin = %s, expected 3s", margin)
	}
	if margin := createSettings(t, "clock_skew_margin=1s").GetClockSkewMargin(); margin != 2*time.Second {
		t.Errorf("margin = %s, expected the injected skew of 2s", margin)
	}
}
