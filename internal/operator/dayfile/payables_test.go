package dayfile

import (
	"slices"
	"testing"
)

func TestSplitAmountIsRefusedInARowOfFullLength(t *testing.T) {
	for _, rows := range []string{
		",note\ns2,a,m,1,1,250.50\n",
		",note\ns2,a,m,1,1,250.50\ns1,a,m,1,7000,rent\n",
		",note\ns2,a,m,1,12,50\ns1,a,m,1,7.25,rent\n",
		",note\ns2,a,m,1,1.250,50\n",
		",note,memo\ns2,a,m,1,1,250,rent\n",
		",reference\ns2,a,m,1,1,250.50\ns1,a,m,1,7,4711\n",
		",tax\ns2,a,m,1,1,250.50\ns1,a,m,1,70.00,13.30\n",
		",at_ms\ns2,a,m,1,1,250.00\n",
		",at_ms\ns2,a,m,1,1,250\ns1,a,m,1,7\n",
	} {
		reader := mixedFormat.NewReader(ReadOptions{HasAttributes: true})
		_, err := reader.LoadObligations(writeFile(t, commaHeader+rows))
		requireErrorContaining(t, err, "row 2, column amount")
		requireErrorContaining(t, err, "the number may continue in the next cell")
	}
	accountsFile := writeFile(t, "participant,ledger,balance,note\na,1,1,250\n")
	_, err := mixedFormat.NewReader(ReadOptions{}).LoadAccounts(accountsFile)
	requireErrorContaining(t, err, "the number may continue in the next cell")
}

func TestCurrencyIsFoundUnderAnyHeaderName(t *testing.T) {
	testCases := []struct {
		content       string
		headerNames   map[string]string
		expectedError string
	}{
		{content: commaHeader + ",Währung\n1,a,b,1,5,JPY\n", expectedError: `the column "Währung" says JPY`},
		{content: commaHeader + ",\n1,a,b,1,5,chf\n2,a,b,1,5,n/a\n", expectedError: `column currency, value "chf"`},
		{content: commaHeader + ",Devise\n1,a,b,1,5,€\n", expectedError: "ledger 1 is in USD"},
		{content: commaHeader + ",From,To\n1,a,b,1,5,USD,JPY\n", expectedError: `"From" and "To" both hold currencies`},
		{
			content:     "id,debtor,creditor,ledger,Amount (JPY)\n1,a,b,1,5\n",
			headerNames: map[string]string{"amount": "Amount (JPY)"}, expectedError: "says JPY",
		},
		{content: commaHeader + ",Währung\n1,a,b,1,5,USD\n2,a,b,2,5,JPY\n"},
		{content: commaHeader + ",Währung\n1,a,b,1,5,JPY\n", headerNames: map[string]string{"currency": ""}},
		{content: commaHeader + ",Invoiced in,ccy\n1,a,b,1,5,JPY,USD\n"},
		{content: commaHeader + ",note\n1,a,b,1,5,all\n2,a,b,1,5,rent\n3,a,b,1,5,fee\n"},
	}
	for _, testCase := range testCases {
		reader := mixedFormat.NewReader(ReadOptions{HeaderNames: testCase.headerNames})
		_, err := reader.LoadObligations(writeFile(t, testCase.content))
		if testCase.expectedError != "" {
			requireErrorContaining(t, err, testCase.expectedError)
		} else if err != nil {
			t.Errorf("content=%q: %v, expected no error", testCase.content, err)
		}
	}
}

func newExportOptions() ReadOptions {
	return ReadOptions{
		Now: testNow, HasAttributes: true, Debtor: "me", CurrencyLedgers: map[string]uint32{"USD": 1, "JPY": 2},
		SkippedCauses: []error{ErrTotalsRow, ErrCreditNote},
	}
}

func TestPayablesExportLoadsUnedited(t *testing.T) {
	reader := mixedFormat.NewReader(newExportOptions())
	book, err := reader.LoadObligations(writeFile(t, "id,creditor,Währung,amount,due date,reference,Type\n"+
		"i1,Total SA,USD,10.50,46456,\"rent\r\nMarch\",Invoice\n"+
		"i2,acme,jpy,700,,,Invoice\n"+
		"c1,acme,USD,-5.00,,,\nc2,acme,USD,\"(1,005.00)\",,,\nc3,acme,USD,5.00-,,,\nc4,acme,USD,5.00,,,Credit note\n"+
		",acme Total,USD,-1020.00,,,\nSubtotal,acme,JPY,700,,,\n,,USD,10.50,,,\nGrand total,,,1.00,,,\n"))
	if err != nil {
		t.Fatal(err)
	}
	expectedAttributes := Attributes{ValueDate: "2027-03-10", Reference: "rent March"}
	if actual := book.Obligations[0].GetAttributes(); actual != expectedAttributes {
		t.Errorf("attributes = %+v, expected %+v", actual, expectedAttributes)
	}
	book.Obligations[0].Attributes = nil
	expected := []Obligation{
		{ID: "i1", Debtor: "me", Creditor: "Total SA", Ledger: 1, Amount: 10_50, Row: 2},
		{ID: "i2", Debtor: "me", Creditor: "acme", Ledger: 2, Amount: 700, Row: 4},
	}
	if !slices.Equal(book.Obligations, expected) {
		t.Errorf("obligations = %+v, expected %+v", book.Obligations, expected)
	}
	var kinds []string
	for _, skipped := range reader.SkippedRows {
		kinds = append(kinds, skipped.Kind)
	}
	expectedKinds := slices.Concat(slices.Repeat([]string{"credit note"}, 4), slices.Repeat([]string{"totals row"}, 4))
	if first := (SkippedRow{5, "credit note", "c1 | acme | USD | -5.00"}); !slices.Equal(kinds, expectedKinds) ||
		reader.SkippedRows[0] != first {
		t.Errorf("skipped rows = %+v, expected 4 credit notes from %+v, then 4 totals rows", reader.SkippedRows, first)
	}
}

func TestPayablesExportKeepsErrorsThatAreNotSkipped(t *testing.T) {
	const header = "id,creditor,currency,amount,note\n"
	for content, expected := range map[string]string{
		header + ",Total SA,USD,5,\n":                    `column id, value "": a value is required`,
		header + "i1,,USD,5,Total due\n":                 `column creditor, value "": a value is required`,
		header + "i1,acme,KWD,5,\n":                      `"KWD": expected a currency that --currency-ledger maps`,
		header + "i1,acme,USD,5,me\ni2,acme,USD,5,you\n": `the column "note" holds "me" and other values`,
		commaHeader + "\ni1,you,acme,1,5\n":              `value "you": the import can post only the debts of "me"`,
	} {
		_, err := mixedFormat.NewReader(newExportOptions()).LoadObligations(writeFile(t, content))
		requireErrorContaining(t, err, expected)
	}
	options := ReadOptions{CurrencyLedgers: map[string]uint32{"JPY": 1}}
	_, err := mixedFormat.NewReader(options).LoadObligations(writeFile(t, header))
	requireErrorContaining(t, err, "--currency-ledger JPY=1: ledger 1 is in USD")
}
