package config

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const ledgerKeyPrefix = "ledger."

func formatLedgerKeyPrefix(id uint32) string { return fmt.Sprintf("%s%d.", ledgerKeyPrefix, id) }

// Ledger holds one ledger's properties. The key "ledger.3.currency" overrides
// the field tagged "currency" for ledger 3.
type Ledger struct {
	ID            uint32
	Currency      string        `key:"currency" pattern:"[A-Z][A-Z0-9]{1,11}" fixed:"true"`
	Decimals      int           `key:"decimals" min:"0" max:"9" fixed:"true"`
	CommitDelay   time.Duration `key:"commit_delay" min:"0s" max:"10s"`
	ClockSkew     time.Duration `key:"clock_skew" min:"-30s" max:"30s"`
	ClockDriftPPM int           `key:"clock_drift_ppm" min:"-10000" max:"10000"`
}

// ledgerOverride is one "ledger.ID.KEY=VALUE" setting whose value has been parsed once.
type ledgerOverride struct {
	ledgerID   uint32
	key, value string
}

// GetLedger returns the ledger with an ID in 1..LedgerCount.
func (s Settings) GetLedger(id uint32) Ledger {
	// Commit delays ascend with the ID. Skews and drifts alternate between the
	// two ends of their range, so that even a small cluster has the extremes. An added
	// ledger is outside these ranges, so that it changes no other.
	index, lastIndex := int64(id)-1, int64(max(s.GetInitialLedgerCount()-1, 1))
	clockIndex := index / 2
	if index%2 == 1 {
		clockIndex = lastIndex - index/2
	}
	interpolate := func(low, high, index int64) int64 { return low + (high-low)*index/lastIndex }
	skewMS, driftPPM := s.MaxClockSkew.Milliseconds(), int64(s.MaxClockDriftPPM)
	delayMS := interpolate(s.MinCommitDelay.Milliseconds(), s.MaxCommitDelay.Milliseconds(), index)
	ledger := Ledger{
		ID:            id,
		Currency:      s.Currency,
		Decimals:      s.Decimals,
		CommitDelay:   time.Duration(delayMS) * time.Millisecond,
		ClockSkew:     time.Duration(interpolate(-skewMS, skewMS, clockIndex)) * time.Millisecond,
		ClockDriftPPM: int(interpolate(-driftPPM, driftPPM, clockIndex)),
	}
	if int(id) > s.GetInitialLedgerCount() {
		ledger.CommitDelay, ledger.ClockSkew, ledger.ClockDriftPPM = s.MinCommitDelay, 0, 0
	}
	for _, override := range s.ledgerOverrides {
		if override.ledgerID != id {
			continue
		}
		if err := setField(&ledger, override.key, override.value); err != nil {
			panic(fmt.Sprintf("override was accepted by setLedgerKey: %v", err))
		}
	}
	return ledger
}

// GetLedgers returns every ledger; ledger N has index N-1.
func (s Settings) GetLedgers() []Ledger {
	ledgers := make([]Ledger, max(s.LedgerCount, 0))
	for index := range ledgers {
		ledgers[index] = s.GetLedger(uint32(index + 1))
	}
	return ledgers
}

// GetCurrencies returns each ledger's currency; ledger N has index N-1.
func (s Settings) GetCurrencies() []string {
	var currencies []string
	for _, ledger := range s.GetLedgers() {
		currencies = append(currencies, ledger.Currency)
	}
	return currencies
}

func (s *Settings) setLedgerKey(key, value string) error {
	idText, fieldKey, _ := strings.Cut(strings.TrimPrefix(key, ledgerKeyPrefix), ".")
	id, err := strconv.ParseUint(idText, 10, 32)
	if err != nil || id == 0 {
		return fmt.Errorf("key %q: expected ledger.N.KEY with a ledger number N from 1", key)
	}
	if err := setField(&Ledger{}, fieldKey, value); err != nil {
		return fmt.Errorf("ledger %d: %w", id, err)
	}
	// Copies of Settings share the slice, so it is never modified in place.
	others := slices.DeleteFunc(slices.Clone(s.ledgerOverrides), func(override ledgerOverride) bool {
		return override.ledgerID == uint32(id) && override.key == fieldKey
	})
	s.ledgerOverrides = append(others, ledgerOverride{ledgerID: uint32(id), key: fieldKey, value: value})
	return nil
}

func (s Settings) validateLedgers() error {
	var problems []error
	for _, override := range s.ledgerOverrides {
		if int(override.ledgerID) > s.LedgerCount {
			problems = append(problems, fmt.Errorf("ledger.%d.%s=%s names a ledger above ledger_count=%d",
				override.ledgerID, override.key, override.value, s.LedgerCount))
		}
	}
	firstByCurrency := map[string]Ledger{}
	for _, ledger := range s.GetLedgers() {
		// The stagger's margin covers max_clock_skew.
		if ledger.ClockSkew.Abs() > s.MaxClockSkew {
			problems = append(problems, fmt.Errorf("ledger.%d.clock_skew=%s exceeds max_clock_skew=%s",
				ledger.ID, ledger.ClockSkew, s.MaxClockSkew))
		}
		// A cycle moves the same number of minor units on each of its ledgers.
		first, found := firstByCurrency[ledger.Currency]
		if !found {
			firstByCurrency[ledger.Currency] = ledger
		} else if first.Decimals != ledger.Decimals {
			problems = append(problems,
				fmt.Errorf("currency %s has decimals=%d on ledger %d but decimals=%d on ledger %d",
					ledger.Currency, first.Decimals, first.ID, ledger.Decimals, ledger.ID))
		}
	}
	return errors.Join(problems...)
}
