package config

import (
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
)

// ListStoredValues returns, as sorted KEY=VALUE pairs, the settings that belong
// to the replicated state: all but the local ones.
func (s Settings) ListStoredValues() []string {
	var values []string
	for _, field := range listFields(&s) {
		if field.isStored() && !field.isAbsent() {
			values = append(values, field.key+"="+field.formatValue())
		}
	}
	for _, override := range s.ledgerOverrides {
		ledger := s.GetLedger(override.ledgerID)
		for _, field := range listFields(&ledger) {
			if field.key == override.key {
				values = append(values, formatLedgerKeyPrefix(ledger.ID)+field.key+"="+field.formatValue())
			}
		}
	}
	slices.Sort(values)
	return values
}

// WithStoredValues returns the settings that a result of ListStoredValues
// describes, with the local keys of s. A key that was added after values were
// stored has its default.
func (s Settings) WithStoredValues(values []string) (Settings, error) {
	for _, field := range listFields(&s) {
		if !field.isStored() {
			values = append(slices.Clip(values), field.key+"="+field.formatValue())
		}
	}
	stored, err := parseWrittenValues(values)
	if err != nil {
		return Settings{}, fmt.Errorf("stored settings: %w", err)
	}
	return stored, nil
}

// CompareWithStored reports the first key, other than a local one, in which s,
// from a cluster file, differs from the cluster's stored settings.
func (s Settings) CompareWithStored(stored Settings) error {
	found := s.findDifference(stored, field.isStored)
	if found == nil {
		return nil
	}
	return fmt.Errorf("the cluster file has %s=%s, but the cluster has stored %s=%s",
		found.key, found.value, found.key, found.otherValue)
}

// FindDifferingKey returns the first key, other than a local one, in which s and other differ.
func (s Settings) FindDifferingKey(other Settings) (key string, differs bool) {
	if found := s.findDifference(other, field.isStored); found != nil {
		return found.key, true
	}
	return "", false
}

// ValidateChange reports an error if next differs from s in a key that
// determines the layout or the meaning of stored data.
func (s Settings) ValidateChange(next Settings) error {
	found := s.findDifference(next, field.isFixed)
	if found == nil {
		return nil
	}
	return fmt.Errorf("%s cannot change from %s to %s in a cluster that has data",
		found.key, found.value, found.otherValue)
}

// difference is one key in which two Settings differ.
type difference struct{ key, value, otherValue string }

// findDifference compares the selected keys. It compares the ledgers' resolved
// values, so a redundant override is no difference.
func (s Settings) findDifference(other Settings, isSelected func(field) bool) *difference {
	compareFields := func(keyPrefix string, structPointer, otherPointer any) *difference {
		otherFields := listFields(otherPointer)
		for index, field := range listFields(structPointer) {
			value, otherValue := field.formatValue(), otherFields[index].formatValue()
			if isSelected(field) && value != otherValue {
				return &difference{key: keyPrefix + field.key, value: value, otherValue: otherValue}
			}
		}
		return nil
	}
	found := compareFields("", &s, &other)
	for id := uint32(1); found == nil && int(id) <= s.LedgerCount; id++ {
		found = compareFields(formatLedgerKeyPrefix(id), new(s.GetLedger(id)), new(other.GetLedger(id)))
	}
	return found
}

// GetClockSkewMargin returns the distance of a ledger's clock from true time
// that timeouts allow for. It covers at least the injected skew.
func (s Settings) GetClockSkewMargin() time.Duration { return max(s.ClockSkewMargin, s.MaxClockSkew) }

// GetMinRetention returns the longest interval from a cycle's admission to its
// outcome. A shorter retention would expire the facts of a cycle in flight.
// The release bound shrinks with a first timeout below it, which already
// assumes faster failover and relaying.
func (s Settings) GetMinRetention() time.Duration {
	finalTimeout := s.FirstTimeout + (swap.MaxHops-1)*s.MaxStagger
	releaseBound := min(time.Duration(swap.ReleaseBoundMS)*time.Millisecond, s.FirstTimeout)
	return finalTimeout + releaseBound + 2*s.GetClockSkewMargin()
}

func (s Settings) validateRetention() error {
	if s.HistoryRetention >= s.GetMinRetention() {
		return nil
	}
	return fmt.Errorf("history_retention=%s: expected at least %s, the duration of the longest cycle "+
		"with first_timeout=%s and max_stagger=%s; raise the retention, or lower those",
		s.HistoryRetention, s.GetMinRetention(), s.FirstTimeout, s.MaxStagger)
}
