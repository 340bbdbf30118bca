package swap_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
)

func TestGetLookalikeKeyGroupsSpellings(t *testing.T) {
	groups := [][]string{
		{
			"acme", "Acme", "ACME", "acme ", " acme", "acme\u00a0", "ac\u200bme", "\ufeffacme", "ac\u00adme", "acme\ufe0f",
			"acme\u3164", "acme\u2800", "\uff41cme", "\u0430cme", "AC\u039cE", "\u202eacme",
		},
		{"acme ltd", "Acme  Ltd", "acme\u00a0ltd", "acme\u202fltd", "acme \u200b ltd"},
		{"m\u00fcller", "mu\u0308ller", "M\u00dcLLER", "mu\u200d\u0308ller"},
		{"stra\u00dfe", "STRASSE"},
		{"o'neil-2", "O\u2019Neil\u20132", "o'neil\u20112"},
		{"muller"}, {"acme2"}, {"acme-ltd"}, {"\u682a\u5f0f"},
	}
	groupIndexes := map[string]int{}
	for index, names := range groups {
		expectedKey := swap.GetLookalikeKey(names[0])
		if otherIndex, found := groupIndexes[expectedKey]; found {
			t.Errorf("%+q and %+q share key=%+q, expected distinct keys", names[0], groups[otherIndex][0], expectedKey)
		}
		groupIndexes[expectedKey] = index
		for _, name := range names {
			if actualKey := swap.GetLookalikeKey(name); actualKey != expectedKey {
				t.Errorf("GetLookalikeKey(%+q) = %+q, expected %+q", name, actualKey, expectedKey)
			}
		}
	}
}

func TestValidateNewIDRefusesPadding(t *testing.T) {
	for id, isExpectedValid := range map[string]bool{
		"a": true, "inv 1": true, "m\u00fcller": true, "a\u200cb": true,
		"": false, " ": false, "a ": false, " a": false, "a\u00a0": false, "\u200ba": false, "a\ufeff": false,
	} {
		if err := swap.ValidateNewID("id", id); (err == nil) != isExpectedValid {
			t.Errorf("ValidateNewID(%+q) = %v, expected valid=%t", id, err, isExpectedValid)
		}
	}
}
