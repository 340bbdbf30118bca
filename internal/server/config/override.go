package config

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// WithOverrides returns validated settings changed by "KEY=VALUE" overrides.
// A later override of the same key wins. A stagger above max_stagger raises it.
// A changed currency gets its standard decimals.
func (s Settings) WithOverrides(overrides ...string) (Settings, error) {
	earlier := s
	s, keys, err := s.applyOverrides(overrides)
	if err == nil {
		err = s.setDefaultDecimals(earlier, keys)
	}
	if err == nil {
		err = s.Validate()
	}
	if err != nil {
		return Settings{}, err
	}
	return s, nil
}

// applyOverrides also returns the keys of overrides. The result is not validated.
func (s Settings) applyOverrides(overrides []string) (_ Settings, keys []string, err error) {
	for _, override := range overrides {
		key, value, found := strings.Cut(override, "=")
		if !found {
			return Settings{}, nil, fmt.Errorf("override %q: expected KEY=VALUE", override)
		}
		key = strings.ToLower(strings.TrimSpace(key))
		if err := s.setKey(key, strings.TrimSpace(value)); err != nil {
			return Settings{}, nil, err
		}
		keys = append(keys, key)
	}
	s.MaxStagger = max(s.MaxStagger, s.Stagger)
	return s, keys, nil
}

// ListKeys returns every cluster-wide key, in declaration order.
func ListKeys() []string {
	var keys []string
	for _, field := range listFields(&Settings{}) {
		keys = append(keys, field.key)
	}
	return keys
}

func (s *Settings) setKey(key, value string) error {
	if strings.HasPrefix(key, ledgerKeyPrefix) {
		return s.setLedgerKey(key, value)
	}
	return setField(s, key, value)
}

// flattenTable turns a TOML table into overrides with dotted keys.
func flattenTable(keyPrefix string, table map[string]any) []string {
	var overrides []string
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if nested, isTable := table[key].(map[string]any); isTable {
			overrides = append(overrides, flattenTable(keyPrefix+key+".", nested)...)
		} else {
			overrides = append(overrides, fmt.Sprintf("%s%s=%v", keyPrefix, key, table[key]))
		}
	}
	return overrides
}

// buildTable is the inverse of flattenTable.
func (s Settings) buildTable() map[string]any {
	table := map[string]any{}
	for _, field := range listFields(&s) {
		if !field.isOmitted() {
			table[field.key] = field.getFileValue()
		}
	}
	ledgerTables := map[string]map[string]any{}
	for _, override := range s.ledgerOverrides {
		id := strconv.Itoa(int(override.ledgerID))
		if ledgerTables[id] == nil {
			ledgerTables[id] = map[string]any{}
		}
		ledgerTables[id][override.key] = override.value
	}
	if len(ledgerTables) > 0 {
		table[strings.TrimSuffix(ledgerKeyPrefix, ".")] = ledgerTables
	}
	return table
}
