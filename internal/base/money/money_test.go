package money

import (
	"errors"
	"math"
	"testing"
)

func TestParse(t *testing.T) {
	testCases := []struct {
		text          string
		decimalPlaces int
		expected      int64
		expectedError error
	}{
		{text: "1234.56", decimalPlaces: 2, expected: 123456},
		{text: "7", decimalPlaces: 2, expected: 700},
		{text: ".5", decimalPlaces: 2, expected: 50},
		{text: "+12,5", decimalPlaces: 2, expected: 1250},
		{text: "-0.01", decimalPlaces: 2, expected: -1},
		{text: "1.5000", decimalPlaces: 2, expected: 150},
		{text: "0.500", decimalPlaces: 2, expected: 50},
		{text: "1,234.56", decimalPlaces: 2, expected: 123456},
		{text: "1.234,56", decimalPlaces: 2, expected: 123456},
		{text: "1,234,567", decimalPlaces: 2, expected: 123456700},
		{text: "12,34,567.00", decimalPlaces: 2, expected: 123456700},
		{text: "1\u202f234,56", decimalPlaces: 2, expected: 123456},
		{text: "1'234", decimalPlaces: 0, expected: 1234},
		{text: "125,000", decimalPlaces: 0, expected: 125000},
		{text: "1.234", decimalPlaces: 3, expected: 1234},
		{text: "92233720368547758.07", decimalPlaces: 2, expected: math.MaxInt64},
		{text: "92233720368547758.08", decimalPlaces: 2, expectedError: ErrOverflow},
		{text: "1,234", decimalPlaces: 2, expectedError: ErrAmbiguous},
		{text: "1,234", decimalPlaces: 3, expectedError: ErrAmbiguous},
		{text: "1.000", decimalPlaces: 2, expectedError: ErrAmbiguous},
		{text: "0.001", decimalPlaces: 2, expectedError: ErrPrecision},
		{text: "4.77785E+08", decimalPlaces: 2, expectedError: ErrScientific},
		{text: "4.7778512345E+08", decimalPlaces: 2, expected: 47778512345},
		{text: "4.777851234E+08", decimalPlaces: 2, expectedError: ErrScientific},
		{text: "-1,234e0", decimalPlaces: 3, expected: -1234},
		{text: "1.234E+03", decimalPlaces: 0, expected: 1234},
		{text: "1.23E+03", decimalPlaces: 0, expectedError: ErrScientific},
		{text: "5E-02", decimalPlaces: 2, expected: 5},
		{text: "5.0E-03", decimalPlaces: 2, expectedError: ErrPrecision},
		{text: "", decimalPlaces: 2, expectedError: ErrSyntax},
		{text: ".", decimalPlaces: 2, expectedError: ErrSyntax},
		{text: "$5", decimalPlaces: 2, expectedError: ErrSyntax},
		{text: "--5", decimalPlaces: 2, expectedError: ErrSyntax},
		{text: "1,23,4", decimalPlaces: 2, expectedError: ErrSyntax},
		{text: "12 50", decimalPlaces: 2, expectedError: ErrSyntax},
		{text: "NaN", decimalPlaces: 2, expectedError: ErrSyntax},
	}
	for _, testCase := range testCases {
		actual, err := Parse(testCase.text, testCase.decimalPlaces)
		if actual != testCase.expected || !errors.Is(err, testCase.expectedError) {
			t.Errorf("Parse(%q, %d) = %d, %v; expected %d, %v",
				testCase.text, testCase.decimalPlaces, actual, err, testCase.expected, testCase.expectedError)
		}
	}
}

func TestDetectMark(t *testing.T) {
	for text, expected := range map[string]DecimalMark{
		"1.5": MarkPoint, "0.250": MarkPoint, "1250.000": MarkPoint, "1,234.500": MarkPoint, "1,234,567": MarkPoint,
		"-12,50": MarkComma, "1.250,500": MarkComma, "1.234.567": MarkComma, "1 250,500": MarkComma,
		"3.000": MarkUnknown, "3,000": MarkUnknown, "7": MarkUnknown, "1.2.3": MarkUnknown, "n.a": MarkUnknown,
	} {
		if actual := DetectMark(text); actual != expected {
			t.Errorf("DetectMark(%q) = %q, expected %q", text, actual, expected)
		}
	}
}

func TestFormat(t *testing.T) {
	testCases := []struct {
		minorUnits    int64
		decimalPlaces int
		expected      string
	}{
		{minorUnits: 0, decimalPlaces: 2, expected: "0.00"},
		{minorUnits: -5, decimalPlaces: 2, expected: "-0.05"},
		{minorUnits: 123456, decimalPlaces: 2, expected: "1234.56"},
		{minorUnits: 12, decimalPlaces: 0, expected: "12"},
		{minorUnits: math.MinInt64, decimalPlaces: 2, expected: "-92233720368547758.08"},
	}
	for _, testCase := range testCases {
		if actual := Format(testCase.minorUnits, testCase.decimalPlaces); actual != testCase.expected {
			t.Errorf("Format(%d, %d) = %q, expected %q",
				testCase.minorUnits, testCase.decimalPlaces, actual, testCase.expected)
		}
	}
}

func TestTotalExceedsInt64(t *testing.T) {
	var total Total
	for _, minorUnits := range []int64{-7, math.MaxInt64, math.MaxInt64, math.MaxInt64} {
		total.Add(minorUnits)
	}
	if actual, expected := total.Format(2), "276701161105643274.14"; actual != expected {
		t.Errorf("Format(2) = %q, expected %q", actual, expected)
	}
}

func FuzzParseRoundTrips(f *testing.F) {
	for _, text := range []string{"1234.56", "1.234,5", "-1 000", "1e9", "1,234"} {
		f.Add(text, uint8(2))
	}
	f.Fuzz(func(t *testing.T, text string, precision uint8) {
		decimalPlaces := int(precision % 10)
		minorUnits, err := Parse(text, decimalPlaces)
		if err != nil {
			return
		}
		formatted := Format(minorUnits, decimalPlaces)
		if actual, err := Parse(formatted, decimalPlaces); err != nil || actual != minorUnits {
			t.Errorf("Parse(%q, %d) = %d, %v; expected %d", formatted, decimalPlaces, actual, err, minorUnits)
		}
	})
}
