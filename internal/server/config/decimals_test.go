package config_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
)

func requireDecimals(t *testing.T, settings config.Settings, expected ...int) {
	t.Helper()
	var actual []int
	for _, ledger := range settings.GetLedgers() {
		actual = append(actual, ledger.Decimals)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("currencies=%v have decimals=%v, expected %v", settings.GetCurrencies(), actual, expected)
	}
}

func TestNewCurrencyHasTheDecimalsOfISO4217(t *testing.T) {
	t.Parallel()
	for overrides, expected := range map[string][]int{
		"ledger.2.currency=JPY ledger.3.currency=IQD":                     {2, 0, 3},
		"currency=JPY ledger.2.currency=USD ledger.3.currency=KWD":        {0, 2, 3},
		"ledger.2.currency=JPY ledger.2.decimals=2 ledger.3.currency=JPY": {2, 2, 2},
		"decimals=9 ledger.2.currency=JPY":                                {9, 9, 9},
		"ledger.2.currency=GOLD":                                          {2, 2, 2},
	} {
		settings, err := config.NewSettings(strings.Fields("ledger_count=3 " + overrides)...)
		require.NoError(t, err)
		requireDecimals(t, settings, expected...)
		stored, err := settings.WithStoredValues(settings.ListStoredValues())
		require.NoError(t, err)
		requireDecimals(t, stored, expected...)
	}
}

func TestStoredLedgerKeepsItsDecimals(t *testing.T) {
	t.Parallel()
	settings, err := config.NewStandardSettings().WithStoredValues([]string{"ledger_count=2", "ledger.2.currency=JPY"})
	require.NoError(t, err)
	settings, err = settings.WithOverrides("ledger.2.currency=JPY")
	require.NoError(t, err)
	for _, value := range []string{"currency=JPY", "currency=KRW"} {
		settings, err = settings.WithAddedNodes(config.RoleLedger, []string{value})
		require.NoError(t, err)
	}
	requireDecimals(t, settings, 2, 2, 2, 0)
}
