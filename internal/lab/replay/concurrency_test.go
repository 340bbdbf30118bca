package replay

import (
	"slices"
	"testing"
)

func TestConcurrencyIsDividedWithoutLossOrEmptyShare(t *testing.T) {
	testCases := []struct {
		total    int
		expected []int
	}{
		{total: 1, expected: []int{1}},
		{total: 3, expected: []int{1, 1, 1}},
		{total: 8, expected: []int{2, 2, 2, 2}},
		{total: 11, expected: []int{2, 3, 3, 3}},
	}
	for _, testCase := range testCases {
		if shares := divideConcurrency(testCase.total, 4); !slices.Equal(shares, testCase.expected) {
			t.Errorf("total=%d: shares are %v, expected %v", testCase.total, shares, testCase.expected)
		}
	}
}
