package swap_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
)

func TestDatesRoundTrip(t *testing.T) {
	for text, expected := range map[string]uint32{
		"": 0, "1970-01-02": 1, "2024-02-29": 19_782, "9999-12-31": swap.MaxDate,
	} {
		actual, err := swap.ParseDate("value_date", text)
		if err != nil || actual != expected || swap.FormatDate(actual) != text {
			t.Errorf("ParseDate(%q) = %d with error=%v, expected %d and the same text from FormatDate",
				text, actual, err, expected)
		}
	}
	for _, text := range []string{"1970-01-01", "1969-12-31", "2023-02-29", "01/02/2024"} {
		if _, err := swap.ParseDate("value_date", text); err == nil {
			t.Errorf("ParseDate(%q) has no error", text)
		}
	}
}
