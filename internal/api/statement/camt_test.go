package statement

import (
	"strings"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestCamtNeverRoundsAnAmount(t *testing.T) {
	testCases := []struct {
		minorUnits    int64
		decimalPlaces uint32
		expected      string
	}{
		{minorUnits: -1250, decimalPlaces: 2, expected: ">12.50</Amt><CdtDbtInd>DBIT<"},
		{minorUnits: 1_000_010_000, decimalPlaces: 9, expected: ">1.00001</Amt><CdtDbtInd>CRDT<"},
		{minorUnits: 1_000_001_000, decimalPlaces: 9, expected: "amount=1.000001000 on ledger=3"},
		{minorUnits: 1e18, decimalPlaces: 2, expected: ">10000000000000000</Amt>"},
		{minorUnits: 1e18 + 1, decimalPlaces: 2, expected: "exceeds the 18 digits"},
	}
	for _, testCase := range testCases {
		text, err := camtRenderer{}.AppendPart(nil, &pb.AccountStatement{
			Ledger: 3, Currency: "USD", DecimalPlaces: testCase.decimalPlaces, ClosingBalance: testCase.minorUnits,
		})
		if err != nil {
			text = []byte(err.Message)
		}
		if !strings.Contains(string(text), testCase.expected) {
			t.Errorf("minor_units=%d gives %q, expected %q", testCase.minorUnits, text, testCase.expected)
		}
	}
}
