package journal

import "testing"

func TestSplitSubmissionIDTakesTheLongestNumber(t *testing.T) {
	for id, expected := range map[string]SubmissionID{
		"7":                     {"", 7},
		"a":                     {"a", -1},
		"no-number":             {"no-number", -1},
		"ends-with/9":           {"ends-with/", 9},
		"1234567:1234567":       {"1234567:", 1234567},
		"é12345678":             {"é", 12345678},
		"zeros-0000000000":      {"zeros-000000000", 0},
		"finder/a/000012345":    {"finder/a/0000", 12345},
		"finder/a/98765432109":  {"finder/a/", 98765432109},
		"98765432109876543210":  {"98", 765432109876543210},
		"high-byte-\xb1\xb9234": {"high-byte-\xb1\xb9", 234},
	} {
		if actual := SplitSubmissionID(id); actual != expected {
			t.Errorf("id=%q gave %+v, expected %+v", id, actual, expected)
		}
	}
}
