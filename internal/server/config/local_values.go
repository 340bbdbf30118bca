package config

// ListLocalValues returns the keys that ListStoredValues omits, as "KEY=VALUE".
func (s Settings) ListLocalValues() (values []string) {
	for _, field := range listFields(&s) {
		if !field.isStored() {
			values = append(values, field.key+"="+field.formatValue())
		}
	}
	return values
}
