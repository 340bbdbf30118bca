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
		_, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{HasAttributes: true}, commaHeader+rows)
		requireErrorContaining(t, err, "row 2, column amount")
		requireErrorContaining(t, err, "the number may continue in the next cell")
	}
	accountsFile := writeFile(t, "participant,ledger,balance,note\na,1,1,250\n")
	_, err := mixedFormat.NewReader(ReadOptions{IgnoredHeaders: []string{"note"}}).LoadAccounts(accountsFile)
	requireErrorContaining(t, err, "the number may continue in the next cell")
}

func newExportOptions() ReadOptions {
	return ReadOptions{
		Now: testNow, HasAttributes: true, Debtor: "me", CurrencyLedgers: map[string]uint32{"USD": 1, "JPY": 2},
		SkippedCauses: []error{ErrTotalsRow, ErrCreditNote},
	}
}

func TestPayablesExportLoadsUnedited(t *testing.T) {
	options := newExportOptions()
	options.HeaderNames, options.IgnoredHeaders = map[string]string{"currency": "Währung"}, []string{"type"}
	reader := mixedFormat.NewReader(options)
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
		header + ",Total SA,USD,5,\n":       `column id, value "": a value is required`,
		header + "i1,,USD,5,Total due\n":    `column creditor, value "": a value is required`,
		header + "i1,acme,KWD,5,\n":         `"KWD": expected a currency that --currency-ledger maps`,
		commaHeader + "\ni1,you,acme,1,5\n": `value "you": the import can post only the debts of "me"`,
	} {
		_, err := loadIgnoringUnknownColumns(t, mixedFormat, newExportOptions(), content)
		requireErrorContaining(t, err, expected)
	}
	options := ReadOptions{CurrencyLedgers: map[string]uint32{"JPY": 1}}
	_, err := mixedFormat.NewReader(options).LoadObligations(writeFile(t, header))
	requireErrorContaining(t, err, "--currency-ledger JPY=1: ledger 1 is in USD")
}
