package dayfile

import (
	"slices"
	"strings"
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
			_, err := loadIgnoringUnknownColumns(t, euroFormat, options, testCase.content)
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
		{
			name: "shifted without its last cell", expectedError: "the text may continue",
			content: taxHeader + paper + ",\n2,a,b,1,Bolts, nuts,190.00,1190.00\n",
		},
		{
			name:    "whole amount before a numeric column",
			content: commaHeader + ",Quantity,Site\n1,a,b,1,1250.75,4,North\n2,a,b,1,640,160,South\n",
		},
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
		{name: "shortened ID", content: commaHeader + "\n1.23457E+11,a,b,1,5\n", expectedError: "formatted or shortened"},
	})
	offline := mixedFormat.NewReader(
		ReadOptions{IsOffline: true, IgnoredHeaders: []string{"invoice", "note"}, DefaultValueDate: DueNow})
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
	reader := mixedFormat.NewReader(ReadOptions{IgnoredHeaders: []string{"address"}})
	_, err := reader.LoadMembers(writeFile(t, "participant,address\nacme,\"12 Main St\nSpringfield, IL\"\n"))
	require.NoError(t, err)
	_, err = reader.LoadObligations(writeFile(t, "Payables,,,,\n,,,,\n"+strings.Repeat(commaHeader+"\n1,a,b,1,5\n", 2)))
	expected := []SkippedRow{
		{1, "title row", "Payables"}, {5, "repeated header", "id | debtor | creditor | ledger | amount"},
		{6, "repetition", "1, as in row 4"},
	}
	if err != nil || !slices.Equal(reader.SkippedRows, expected) {
		t.Errorf("error=%v and skipped_rows=%v, expected %v", err, reader.SkippedRows, expected)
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
			content: commaHeader + ",Ccy\n1,a,b,1,5,$\n2,a,b,1,5,$\n3,a,b,1,5,€\n",
		},
		fileCase{name: "symbols", content: commaHeader + ",Ccy\n1,a,b,1,5,$\n2,a,b,2,5,€\n"}))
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

func TestFormattedNumberIsNoID(t *testing.T) {
	var testCases []fileCase
	for id, expectedError := range map[string]string{
		"70411.0": "has formatted", "70411,00": "has formatted", "70,411": "has formatted", "70.411": "has formatted",
		"1 070 411": "has formatted", "70\u00a0411": "has formatted", "70,411.00": "has formatted",
		"70411": "", "0070411": "", "2027.001": "", "70411.1": "", "70-411": "", "INV 70,411": "",
	} {
		content := commaHeader + "\n\"" + id + "\",a,b,1,5\n"
		testCases = append(testCases, fileCase{name: id, content: content, expectedError: expectedError})
	}
	runFileCases(t, testCases)
}

func TestEveryCheckNamesTheOptionThatDisablesIt(t *testing.T) {
	const noteHeader = commaHeader + ",reference\n"
	contents := map[Check][]string{
		CheckCellCount:    {noteHeader + "1,a,b,1,5.00,\n2,a,b,1,12", "reference," + noteHeader[:len(commaHeader)] + ",ccy\nx,1,a,b,1,5,,\n"},
		CheckSplitAmount:  {noteHeader + "1,a,b,1,640,160\n"},
		CheckSplitText:    {"id,ledger,amount,debtor,creditor,reference\n1,1,5,a,Acme,Inc\n"},
		CheckQuotedLines:  {noteHeader + "1,a,b,1,5,\"x\n2,a,b,1,5,y\"\n"},
		CheckTitleRows:    {"1,a,b,1,5\n" + commaHeader + "\n"},
		CheckTotals:       {commaHeader + "\nTOTAL 4711,a,b,1,5\n", commaHeader + "\nSum,a,b,1,5\n", commaHeader + "\n1,a,b,1,2\n2,a,b,1,3\nrent,a,b,1,5\n"},
		CheckCreditNotes:  {noteHeader + "1,a,b,1,5,Credit note\n"},
		CheckIDFormat:     {commaHeader + "\n1.001,a,b,1,5\n", commaHeader + "\n1234567890123450000,a,b,1,5\n"},
		CheckAmountHeader: {"id,debtor,creditor,ledger,Total all items\n1,a,b,1,5\n"},
		CheckSerialDate:   {commaHeader + ",due_date\n1,a,b,1,5,44994\n"},
		CheckPageFooter:   {"participant\nPage 1\n"},
		CheckControlTotal: {commaHeader + "\n1,a,b,1,12"},
		CheckDebits:       {"id,participant,ledger,amount,Kind\n1,a,1,5,Direct debit\n"},
	}
	for _, check := range Checks {
		if len(contents[check]) == 0 {
			t.Errorf("check=%s has no case", check)
		}
		for _, content := range contents[check] {
			loadContent := func(disabledChecks ...Check) (err error) {
				options := ReadOptions{Now: testNow, HasAttributes: true, DisabledChecks: disabledChecks}
				if check == CheckAmountHeader {
					options.HeaderNames = map[string]string{"amount": "Total all items"}
				}
				options.IsImport, options.IgnoredHeaders = check == CheckControlTotal, []string{"Kind"}
				switch reader := mixedFormat.NewReader(options); check {
				case CheckPageFooter:
					_, err = reader.LoadMembers(writeFile(t, content))
				case CheckDebits:
					_, err = reader.LoadDeposits(writeFile(t, content))
				default:
					_, err = reader.LoadObligations(writeFile(t, content))
				}
				return err
			}
			requireErrorContaining(t, loadContent(), "--disable-check "+string(check))
			if err := loadContent(check); err != nil {
				t.Errorf("content=%q without check=%s: %v, expected no error", content, check, err)
			}
		}
	}
}

func TestSubtotalWithAnUnknownLabelIsRefused(t *testing.T) {
	const header, invoices = commaHeader + "\n", "I-1,a,firm-7,1,100\nI-2,a,firm-7,1,200\n"
	const doubtful = "may be the total"
	testCases := []fileCase{
		{name: "above its rows", content: header + "Saldo,a,firm-7,1,300\n" + invoices, expectedError: doubtful},
		{name: "of one row", content: header + "INV 1,a,f7,1,5\nSaldo f7,a,f7,1,5\n", expectedError: doubtful},
		{
			name: "of one currency", expectedError: doubtful,
			content: header + invoices + "I-3,a,firm-7,2,50\nSaldo,a,firm-7,1,300\n",
		},
		{name: "invoice that equals a sum", content: header + invoices + "X/3,a,firm-7,1,300\n"},
		{name: "word with another amount", content: header + invoices + "rent,a,firm-7,1,200\n"},
		{name: "word with another creditor", content: header + invoices + "rent,a,c,1,300\n"},
		{name: "equal rents", content: header + "Rent Jan 2027,a,b,1,5\nRent Feb 2027,a,b,1,5\n"},
		{name: "equal invoices with IDs of different forms", content: header + "I-1,a,b,1,5\nrent,a,b,1,5\nINV 2,a,c,1,5\n3,a,c,1,5\n"},
		{name: "only words", content: header + "rent,a,b,1,5\nfee,a,b,1,5\n"},
	}
	for _, label := range []string{"Sous-total firm-7", "Balance", "Totaal 70001", "小計", "2 invoices"} {
		testCases = append(testCases,
			fileCase{name: label, content: header + invoices + label + ",a,firm-7,1,300\n", expectedError: doubtful})
	}
	runFileCases(t, testCases)
	_, err := mixedFormat.NewReader(newExportOptions()).LoadObligations(
		writeFile(t, "id,creditor,currency,amount\nC-1,b,USD,-30\nI-1,b,USD,100\nSaldo,b,USD,70\n"))
	requireErrorContaining(t, err, doubtful)
}

func TestLongIDsAreAcceptedIfOneIsNotRounded(t *testing.T) {
	content := commaHeader + "\n1234567890123450000,a,b,1,5\n1234567890123450001,a,b,1,7\n"
	if _, err := mixedFormat.NewReader(ReadOptions{Now: testNow}).LoadObligations(writeFile(t, content)); err != nil {
		t.Errorf("error=%v, expected none", err)
	}
}
