package dayfile

import (
	"fmt"
	"strings"
	"testing"
)

// buildUnusedColumnFile returns a file that has one row for each of cells.
func buildUnusedColumnFile(cells ...string) string {
	lines := []string{commaHeader + ",Other"}
	for index, cell := range cells {
		lines = append(lines, fmt.Sprintf("%d,a,b,1,5.00,%q", index, cell))
	}
	return strings.Join(lines, "\n") + "\n"
}

func TestDueDateInAnUnknownSpellingIsNotMissed(t *testing.T) {
	const future = "has the future date"
	testCases := []fileCase{
		{
			name: "after 200 cells of text", expectedError: future,
			content: buildUnusedColumnFile(strings.Split(strings.Repeat("net 30,", 200)+"2027-09-15", ",")...),
		},
		{
			name: "not in the stated order", content: buildUnusedColumnFile("09/15/2027"), order: OrderDayFirst,
			expectedError: future,
		},
	}
	for _, cell := range []string{
		"15 Sept 2027", "15-Sept-27", "Sept. 15, 2027", "Sep 15, 27", "15SEP27", "15. März 2027", "1er août 2027",
		"15 de septiembre de 2027", "15 сентября 2027 г.", "2027. szept. 15.", "2027年9月15日", "Mi, 15.09.2027",
		"15 IX 2027", "by 2027-09-15", "2027-09-15+02:00", "15-Sep", "Sept 15th", "Sept 2027", "09/2027", "2027-09",
		"15/09", "15.09.", "15092027", "20270915T120000Z", "09/15", "1/09", "15/9", "12/11", "15 Eyl 27", "15. Eyl. 27",
		"15 Eylül 2027 Çarşamba", "środa, 15 września 2027", "15-Eyl-2027 Çar", "15 / 09 / 2027",
	} {
		testCases = append(testCases,
			fileCase{name: cell, content: buildUnusedColumnFile("on receipt", "n/a", cell), expectedError: future})
	}
	for _, cells := range [][]string{
		{"15 Sept 2026"}, {"15. Oktober 2026"}, {"Mar 2027"}, {"INV-2027-01"}, {"Net 30"}, {"12 boxes"}, {"19.05"},
		{"Rent 04/2027"}, {"Q2 2027"}, {"30 reams A4"}, {"Pipe 12 x 30 mm"},
		{"Rent April 2027"}, {"Market 5"}, {"1900000001"}, {"Paper A4", "Part 12 of 30", "Order 4711"},
	} {
		testCases = append(testCases, fileCase{name: cells[0], content: buildUnusedColumnFile(cells...)})
	}
	runFileCases(t, testCases)
	for _, cell := range []string{"15 Sept 2027", "15-SEPT-27", "Sept. 15, 2027", "15 September 2027"} {
		if date, err := loadValueDate(t, ReadOptions{Now: testNow, HasAttributes: true}, cell, ""); date != "2027-09-15" {
			t.Errorf("cell=%q: value_date=%q with error=%v, expected 2027-09-15", cell, date, err)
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
