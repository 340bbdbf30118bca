package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func requireErrorContaining(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected one that contains %q", err, expected)
	}
}

func createCluster(t *testing.T, overrides ...string) *Cluster {
	t.Helper()
	settings, err := NewSettings(overrides...)
	if err != nil {
		t.Fatal(err)
	}
	cluster := &Cluster{ID: "test", Settings: settings}
	for index, id := range settings.ListNodeIDs() {
		node := Node{ID: id, Address: fmt.Sprintf("host%d:1", index), MetricsAddress: fmt.Sprintf("host%d:2", index)}
		if id.Role == RoleGateway {
			node.APIAddress = fmt.Sprintf("host%d:3", index)
		}
		cluster.Nodes = append(cluster.Nodes, node)
	}
	return cluster
}

func TestStandardProfileSpreadsDelaysAndSkews(t *testing.T) {
	settings := NewStandardSettings()
	if err := settings.Validate(); err != nil {
		t.Fatal(err)
	}
	ledgers := settings.GetLedgers()
	if len(ledgers) != 14 || ledgers[0].CommitDelay != 20*time.Millisecond ||
		ledgers[13].CommitDelay != 250*time.Millisecond {
		t.Errorf("ledgers = %+v, expected 14 with commit delays from 20ms to 250ms", ledgers)
	}
	skews := map[time.Duration]bool{}
	for _, ledger := range ledgers {
		skews[ledger.ClockSkew] = true
	}
	if len(skews) != 14 || !skews[-2*time.Second] || !skews[2*time.Second] {
		t.Errorf("clock skews = %v, expected 14 distinct values from -2s to 2s", skews)
	}
}

func TestOverridesChangeOnlyTheirCopy(t *testing.T) {
	original, err := NewSettings("ledger.2.currency=EUR")
	if err != nil {
		t.Fatal(err)
	}
	changed, err := original.WithOverrides("ledger.2.currency=JPY", "ledger.2.decimals=0",
		" Refund_Guard = FALSE", "stagger=5m")
	if err != nil {
		t.Fatal(err)
	}
	ledger := changed.GetLedger(2)
	if ledger.Currency != "JPY" || ledger.Decimals != 0 || changed.RefundGuard || changed.MaxStagger != 5*time.Minute {
		t.Errorf("changed = %+v, expected every override applied and max_stagger raised", changed)
	}
	if currencies := original.GetCurrencies(); currencies[0] != "USD" || currencies[1] != "EUR" {
		t.Errorf("original currencies = %v, expected USD, EUR, ...", currencies)
	}
}

func TestInvalidOverrideNamesKeyAndValue(t *testing.T) {
	for override, expected := range map[string]string{
		"first_timeout":           "expected KEY=VALUE",
		"first_timeuot=1s":        `unknown key "first_timeuot"`,
		"first_timeout=30":        `first_timeout="30": expected a duration`,
		"first_timeout=-1s":       "first_timeout=-1s: expected at least",
		"ledger_count=1000":       "ledger_count=1000: expected at most",
		"replica_count=2":         `replica_count="2": expected one of`,
		"refund_guard=maybe":      "expected true or false",
		"currency=dollar":         `currency="dollar"`,
		"min_commit_delay=1s":     "exceeds max_commit_delay",
		"ledger.0.currency=EUR":   "ledger number",
		"ledger.15.currency=EUR":  "above ledger_count=14",
		"ledger.1.colour=red":     `unknown key "colour"`,
		"ledger.3.clock_skew=-3s": "exceeds max_clock_skew=2s",
		"ledger.3.decimals=4":     "decimals=2 on ledger 1 but decimals=4 on ledger 3",
	} {
		t.Run(override, func(t *testing.T) {
			_, err := NewSettings(override)
			requireErrorContaining(t, err, expected)
		})
	}
}

func TestValidateChangeRefusesFixedKeys(t *testing.T) {
	current := NewStandardSettings()
	for override, expected := range map[string]string{
		"shard_count=2":         "shard_count cannot change from 1 to 2",
		"ledger.5.currency=EUR": "ledger.5.currency cannot change from USD to EUR",
	} {
		next, _ := current.WithOverrides(override)
		requireErrorContaining(t, current.ValidateChange(next), expected)
	}
	next, _ := current.WithOverrides("first_timeout=1m", "ledger.5.commit_delay=1s")
	if err := current.ValidateChange(next); err != nil {
		t.Errorf("ValidateChange(timeouts) = %v, expected nil", err)
	}
}

func TestClusterFileRoundTrip(t *testing.T) {
	path := filepath.Join(t.TempDir(), ClusterFileName)
	expected := createCluster(t, "ledger_count=3", "lock_timeout=1500ms", "set_off=false", "ledger.2.clock_skew=-1s",
		"ledger.3.currency=EUR")
	expected.Nodes[1].Generation = 4
	if err := expected.Save(path); err != nil {
		t.Fatal(err)
	}
	actual, err := LoadCluster(path)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("LoadCluster = %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestLoadClusterRefusesInvalidFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), ClusterFileName)
	if err := createCluster(t, "ledger_count=2").Save(path); err != nil {
		t.Fatal(err)
	}
	valid, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	testCases := []struct{ name, original, replacement, expectedError string }{
		{
			name: "later version", original: "version = 1", replacement: "version = 2\nnew_key = 1",
			expectedError: "version=2: expected 1",
		},
		{
			name: "unknown key", original: "version = 1", replacement: "version = 1\nnodse = 1",
			expectedError: `cluster.toml:2: unknown key "nodse"`,
		},
		{name: "syntax", original: "version = 1", replacement: "version = ", expectedError: "cluster.toml:1:"},
		{name: "setting", original: "'30s'", replacement: "30", expectedError: `[settings]: first_timeout="30"`},
		{
			name: "missing node", original: "ledger_count = 2", replacement: "ledger_count = 3",
			expectedError: "require node ledger-3-1",
		},
		{
			name: "repeated node", original: "ledger-1-2", replacement: "ledger-1-1",
			expectedError: "ledger-1-1 is listed twice",
		},
		{name: "invalid name", original: "ledger-1-2", replacement: "ledger-1", expectedError: `node name "ledger-1"`},
		{
			name: "shared address", original: "host1:1", replacement: "host0:1",
			expectedError: "also used by node ledger-1-1",
		},
		{
			name: "no port", original: "host1:1", replacement: "host1",
			expectedError: `address="host1": expected HOST:PORT`,
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			content := strings.Replace(string(valid), testCase.original, testCase.replacement, 1)
			if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
			_, err := LoadCluster(path)
			requireErrorContaining(t, err, testCase.expectedError)
		})
	}
}

func TestParseNodeIDAcceptsOnlyCanonicalNames(t *testing.T) {
	for _, id := range NewStandardSettings().ListNodeIDs() {
		if parsed, err := ParseNodeID(id.String()); parsed != id || err != nil {
			t.Errorf("ParseNodeID(%q) = %v, %v", id, parsed, err)
		}
	}
	for _, name := range []string{
		"", "ledger", "ledger-1", "ledger-0-1", "ledger-01-1", "finder-1-1", "finder-0", "watcher-1",
	} {
		if id, err := ParseNodeID(name); err == nil {
			t.Errorf("ParseNodeID(%q) = %v, expected an error", name, id)
		}
	}
}

func TestDocumentationListsEveryKey(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/reference/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, field := range listFields(&Settings{}) {
		row := fmt.Sprintf("| `%s` | `%s` |", field.key, field.tag.Get("default"))
		if !strings.Contains(string(manual), row) {
			t.Errorf("docs/reference/configuration.md has no row that starts with %s", row)
		}
	}
}
