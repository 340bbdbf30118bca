package compact_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/compact"
)

func TestFindStringsEqualsFindString(t *testing.T) {
	const valueCount = 60_000
	var set compact.StringSet
	values, numbers := make([]string, valueCount), make([]int32, valueCount)
	for index := range values {
		values[index] = strings.Repeat("-", index%13) + strconv.Itoa(index)
		if index%2 == 0 {
			set.AddString(values[index])
		}
	}
	set.FindStrings(&compact.Prefetcher{}, values, numbers)
	for index, actual := range numbers {
		expected := compact.None
		if index%2 == 0 {
			expected = int32(index / 2)
		}
		if actual != expected || set.FindString(values[index]) != expected {
			t.Fatalf("value=%q has number=%d, expected %d", values[index], actual, expected)
		}
	}
}

func TestStringSetDistinguishesEveryByteAndLength(t *testing.T) {
	var set compact.StringSet
	for length := range 20 {
		zeros := strings.Repeat("\x00", length)
		values := []string{zeros}
		for position := range length {
			values = append(values, zeros[:position]+"\xff"+zeros[position+1:])
		}
		for _, value := range values {
			if number, isAdded := set.AddString(value); !isAdded || set.FindString(value) != number {
				t.Fatalf("value=%q has the number of %q, expected a new one", value, set.GetView(number))
			}
		}
	}
}
