package compact_test

import (
	"strconv"
	"testing"

	"github.com/cervane/cervane/internal/base/compact"
)

func TestFindStringsEqualsFindString(t *testing.T) {
	// With this many values, some absent and some present ones share the 32 stored bits of another's hash.
	const valueCount = 600_000
	var set compact.StringSet
	values, numbers := make([]string, valueCount), make([]int32, valueCount)
	for index := range values {
		values[index] = strconv.Itoa(index)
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
		if actual != expected {
			t.Fatalf("value=%q has number=%d, expected %d", values[index], actual, expected)
		}
	}
}
