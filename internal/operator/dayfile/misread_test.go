package dayfile

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

type fileCase struct {
	name, content string
	// amountHeader, if not empty, is the name of the amount column.
	amountHeader  string
	order         DateOrder
	expectedError string
}

var euroFormat = Format{DecimalPlaces: []int{2, 2}, Currencies: []string{"USD", "EUR"}}

func runFileCases(t *testing.T, testCases []fileCase) {
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			options := ReadOptions{Now: testNow, HasAttributes: true, DateOrder: testCase.order}
			if testCase.amountHeader != "" {
				options.HeaderNames = map[string]string{"amount": testCase.amountHeader}
			}
			_, err := euroFormat.NewReader(options).LoadObligations(writeFile(t, testCase.content))
			if testCase.expectedError == "" {
				require.NoError(t, err)
			} else {
				requireErrorContaining(t, err, testCase.expectedError)
			}
		})
	}
}

func TestRowThatIsNoDebtAsWrittenIsRefused(t *testing.T) {
	const taxHeader = "id,debtor,creditor,ledger,text,vat,amount,note\n"
	const paper, bolts = "1,a,b,1,Paper,19.00,119.00", "2,a,b,1,Bolts,nuts,190.00,1190.00"
	runFileCases(t, []fileCase{
		{name: "shifted", content: taxHeader + paper + ",\n" + bolts + ",\n", expectedError: "row 3: has 9 cells"},
		{name: "only row shifted", content: taxHeader + bolts + ",\n", expectedError: "row 2: has 9 cells"},
		{
			name: "every row shifted", expectedError: "row 2: has 9 cells",
			content: taxHeader + "1,a,b,1,Doe, J,1.90,11.90,\n2,a,b,1,Roe, R,3.80,23.80,\n",
		},
		{name: "shifted among short", content: taxHeader + paper + "\n" + bolts + "\n", expectedError: "row has 8"},
		{name: "equally short", content: taxHeader + paper + "\n2,a,b,1,Ink,1.90,11.90"},
		{name: "equally long", content: taxHeader + paper + ",,\n2,a,b,1,\"Ink, red\",1.90,11.90,x,\n"},
		{name: "omitted note", content: commaHeader + ",note\n1,a,b,1,5.00,rent\n2,a,b,1,7.00\n"},
		{name: "cut off", content: commaHeader + ",due_date\n1,a,b,1,5.00,\n2,a,b,1,12", expectedError: "cut off"},
		{name: "split", content: commaHeader + ",order\n1,a,b,1,900,4711\n2,a,b,1,1,250\n", expectedError: "continue"},
		{name: "subtotal", content: commaHeader + "\nTotal for b,a,b,1,5\n", expectedError: "is a totals row"},
		{name: "subtotal last", content: commaHeader + "\nb Total,a,b,1,5\n", expectedError: "is a totals row"},
		{name: "doubtful total", content: commaHeader + "\nTOTAL 4711,a,b,1,5\n", expectedError: "may be a total"},
		{
			name: "split twice", expectedError: "continue",
			content: commaHeader + ",at_ms\n1,a,b,1,1,250\n2,a,b,1,2,500\n",
		},
		{name: "invoice of Total", content: commaHeader + "\nTOTAL-17,a,Total SA,1,5\n"},
		{name: "credit note", content: commaHeader + ",type\n1,a,b,1,5,Credit note\n", expectedError: "credit note"},
		{name: "shortened ID", content: commaHeader + "\n1.23457E+11,a,b,1,5\n", expectedError: "has shortened"},
	})
	offline := mixedFormat.NewReader(ReadOptions{IsOffline: true})
	_, err := offline.LoadObligations(writeFile(t, "debtor,creditor,invoice,amount\na,b,Subtotal,5\n"))
	requireErrorContaining(t, err, "is a totals row")
	_, err = offline.LoadObligations(
		writeFile(t, "debtor,creditor,note,amount\na,b,Lump sum,5\na,b,Total Energies,5\n"))
	require.NoError(t, err)
}

func TestNoRowIsDropped(t *testing.T) {
	const noteHeader = commaHeader + ",note\n"
	runFileCases(t, []fileCase{
		{name: "sorted", content: "1,a,b,1,5\n" + commaHeader + "\n2,a,b,1,5\n", expectedError: "precedes the header"},
		{
			name: "stray quotes", expectedError: "spans lines",
			content: noteHeader + "1,a,b,1,5,\"Urgent\n2,a,b,1,5,Ink\n3,a,b,1,5,Pipe 12\"\n",
		},
		{
			name: "stray quotes in two columns", expectedError: "spans lines",
			content: noteHeader[:len(noteHeader)-1] + ",memo\n1,a,b,1,5,x,\"Urgent\n2,a,b,1,5,Pipe 12\"\n",
		},
		{
			name: "stray quotes in padded rows", expectedError: "spans lines",
			content: noteHeader + "1, a, b, 1, 5, \"Urgent\n2, a, b, 1, 5, Pipe 12\"\n",
		},
		{name: "ditto marks", content: noteHeader + "1,a,b,1,5,\"\n2,a,b,1,5,\"\n", expectedError: "spans lines"},
		{name: "address", content: noteHeader + "1,a,b,1,5,\"c/o Doe, J, floor 2\nMain St, 5, Leeds, LS1, UK\"\n"},
		{name: "address first", content: "note," + commaHeader + "\n\"Main St\nLeeds\",1,a,b,1,5\n"},
	})
	reader := mixedFormat.NewReader(ReadOptions{})
	_, err := reader.LoadMembers(writeFile(t, "participant,address\nacme,\"12 Main St\nSpringfield, IL\"\n"))
	require.NoError(t, err)
	_, err = reader.LoadObligations(writeFile(t, "Payables,,,,\n,,,,\n"+commaHeader+"\n1,a,b,1,5\n"))
	expected := []SkippedRow{{1, "title row", "Payables"}}
	if err != nil || !slices.Equal(reader.SkippedRows, expected) {
		t.Errorf("error=%v and skipped_rows=%v, expected %v", err, reader.SkippedRows, expected)
	}
}

func TestDueDatesAreNeverMissed(t *testing.T) {
	const unused, future = commaHeader + ",Payment due\n1,a,b,1,5.00,", "has the future date"
	const dated = commaHeader + ",due_date\n1,a,b,1,5.00,"
	runFileCases(t, []fileCase{
		{name: "short year", content: unused + "15/04/27\n", expectedError: future},
		{name: "stated order", content: unused + "15/04/27\n", order: OrderDayFirst, expectedError: future},
		{name: "points", content: unused + "15.04.27\n", expectedError: future},
		{name: "compact", content: unused + "20270415\n", expectedError: future},
		{name: "serial", content: unused + "46492\n", expectedError: future},
		{
			name: "compact beside none", expectedError: future,
			content: unused + "20270415\n2,a,b,1,5.00,00000000\n3,a,b,1,5.00,00000000\n",
		},
		{name: "beside text", content: unused + "2027-04-15\n2,a,b,1,5.00,on receipt\n", expectedError: future},
		{name: "past by its stated order", content: unused + "31/01/27\n", order: OrderDayFirst},
		{name: "past by another row", content: unused + "01/06/2027\n2,a,b,1,5.00,12/25/2026\n"},
		{name: "order numbers", content: unused + "46492\n2,a,b,1,5.00,91000\n"},
		{name: "taxes", content: unused + "0\n2,a,b,1,5.00,48000\n"},
		{name: "both orders", content: dated + "10.25.2028\n2,a,b,1,5.00,11.01.2028\n", expectedError: "ambiguous"},
	})
	options := ReadOptions{Now: testNow, HasAttributes: true, DateOrder: OrderYearFirst}
	if date, err := loadValueDate(t, options, "28-Mar-15", ""); date != "2028-03-15" {
		t.Errorf("value_date=%q with error=%v, expected 2028-03-15", date, err)
	}
}

func TestCurrencyOfTheAmountColumnMustBeTheLedgers(t *testing.T) {
	var testCases []fileCase
	for _, name := range []string{"NET EUR", "Amount (€)", "amount_eur", "AmountEUR", "EURAmount", "Betrag in Euro"} {
		header := "id,debtor,creditor,ledger," + name
		testCases = append(testCases,
			fileCase{name: name, amountHeader: name, content: header + "\n1,a,b,1,5\n", expectedError: "is in USD"},
			fileCase{name: name + " in euros", amountHeader: name, content: header + "\n1,a,b,2,5\n"})
	}
	for name, expectedError := range map[string]string{"C$": "is in USD", "RMB": "is in USD", "US$": ""} {
		content := "id,debtor,creditor,ledger," + name + "\n1,a,b,1,5\n"
		testCases = append(testCases,
			fileCase{name: name, amountHeader: name, content: content, expectedError: expectedError})
	}
	runFileCases(t, append(testCases,
		fileCase{
			name: "beside a currency column", amountHeader: "Amount (USD)", expectedError: "is in EUR",
			content: "id,debtor,creditor,ledger,currency,Amount (USD)\n1,a,b,2,EUR,5\n",
		},
		fileCase{
			name: "among dollars", expectedError: "is in USD",
			content: commaHeader + ",Cur\n1,a,b,1,5,$\n2,a,b,1,5,$\n3,a,b,1,5,€\n",
		},
		fileCase{name: "symbols", content: commaHeader + ",Cur\n1,a,b,1,5,$\n2,a,b,2,5,€\n"}))
}

func TestSymbolOfSeveralLedgersSelectsNone(t *testing.T) {
	format := Format{DecimalPlaces: []int{2, 2}, Currencies: []string{"CAD", "USD"}}
	_, err := format.NewReader(ReadOptions{IsOffline: true}).
		LoadObligations(writeFile(t, "debtor,creditor,amount,currency\na,b,5,$\n"))
	requireErrorContaining(t, err, "several ledgers")
}

func TestFenceAndFooterAreNoMembers(t *testing.T) {
	for _, name := range []string{"acme```", "Page 1 of 2"} {
		_, err := mixedFormat.NewReader(ReadOptions{}).LoadMembers(writeFile(t, "participant\n"+name+"\n"))
		requireErrorContaining(t, err, "code fence or is a page footer")
	}
}
