package cli

import (
	"errors"
	"strconv"
	"strings"
)

// decimalFlag is a number in base 10. The flag library's own types read "010" as 8.
type decimalFlag uint32

func (f *decimalFlag) Set(text string) error {
	value, err := strconv.ParseUint(strings.TrimSpace(text), 10, 32)
	if err != nil {
		return errors.New("expected a decimal number below 2^32")
	}
	*f = decimalFlag(value)
	return nil
}

func (f *decimalFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }
func (f *decimalFlag) Type() string   { return "uint32" }
