package lookalike_test

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/lookalike"
)

func TestGetKeysGroupsSpellings(t *testing.T) {
	groups := [][]string{
		{
			"acme", "Acme", "ACME", "acme ", " acme", "acme\u00a0", "ac\u200bme", "\ufeffacme",
			"ac\u00adme", "acme\ufe0f",
			"acme\u3164", "acme\u2800", "\uff41cme", "\u0430cme", "AC\u039cE", "\u202eacme",
		},
		{"acme ltd", "Acme  Ltd", "acme\u00a0ltd", "acme\u202fltd", "acme \u200b ltd"},
		{"m\u00fcller", "mu\u0308ller", "M\u00dcLLER", "mu\u200d\u0308ller"},
		{"stra\u00dfe", "STRASSE"},
		{"o'neil-2", "O\u2019Neil\u20132", "o'neil\u20112"},
		{"visa", "\u03bdisa", "v\u0456\u0455a", "V\u0406SA", "\u1d20isa"},
		{"hsbc", "\u04bbsbc", "\u041dSBC", "\u0570sbc", "\u13bbSBC"},
		{"dbs", "\u0501bs", "D\u0392S"},
		{"nomura", "\u039dOMURA", "n\u0585mura", "no\U00011700ura"},
		{"\u0432\u0442\u0431", "\u0412\u0422\u0411"},
		{"muller"}, {"acme2"}, {"acme-ltd"}, {"\u682a\u5f0f"}, {"nisa"},
		{"firm-10"}, {"firm-lo"}, {"modern"}, {"modem"},
	}
	isLookalike := func(left, right string) bool {
		rightKeys := lookalike.GetKeys(right)
		return slices.ContainsFunc(lookalike.GetKeys(left),
			func(key string) bool { return slices.Contains(rightKeys, key) })
	}
	for index, names := range groups {
		for _, name := range names {
			if !isLookalike(names[0], name) {
				t.Errorf("%+q has keys=%+q, expected one of those of %+q", name, lookalike.GetKeys(name), names[0])
			}
		}
		for _, others := range groups[:index] {
			if isLookalike(names[0], others[0]) {
				t.Errorf("%+q and %+q share a key, expected distinct keys", names[0], others[0])
			}
		}
	}
}

func TestValidateNewIDRefusesPadding(t *testing.T) {
	for id, isExpectedValid := range map[string]bool{
		"a": true, "inv 1": true, "m\u00fcller": true, "a\u200cb": true,
		"": false, " ": false, "a ": false, " a": false, "a\u00a0": false, "\u200ba": false, "a\ufeff": false,
	} {
		if err := lookalike.ValidateNewID("id", id); (err == nil) != isExpectedValid {
			t.Errorf("ValidateNewID(%+q) = %v, expected valid=%t", id, err, isExpectedValid)
		}
	}
}
