package dayfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/test/knownissue"
)

// buildHeaderCase returns a case whose unused column has header and one row for each of cells.
func buildHeaderCase(header, expectedError string, cells ...string) fileCase {
	content := strings.Replace(buildUnusedColumnFile(cells...), "Other", header, 1)
	return fileCase{name: header + "=" + cells[0], content: content, expectedError: expectedError}
}

func TestUnusedTextWithoutADueDateLoads(t *testing.T) {
	var testCases []fileCase
	for _, header := range []string{"Other", "Payment terms", "Mandate", "Updated by"} {
		for _, cell := range []string{
			"2/10 net 30", "2/10, n/30", "100231", "2/3", "11/12", "Rent Q1 2027", "Week 12 2027", "10 x 20 x 30",
			"Invoice 12 of 2027", "10 boxes 28 kg", "Part 10-12-30", "INV-2027-11-20", "PO 20270915", "10 set",
			"Delivered 15 December", "Delivered 03.04.2026", "Delivered 09.03.2027", "5. Februar 2027", "Rent April 2027",
			"paid by cheque 100231", "due in 30 days", "due 1 March 2027", "1% net 30", "9/10", "12/12",
		} {
			testCases = append(testCases, buildHeaderCase(header, "", cell))
		}
	}
	testCases = append(testCases, buildHeaderCase("Amount due", "", "100231", "12.50", "4000"))
	runFileCases(t, testCases)
}

func TestDueDateInUnusedTextIsRefused(t *testing.T) {
	const future = "has the future date"
	var testCases []fileCase
	for _, cell := range []string{
		"15 März", "15 septembre", "due 20270915", "due by 15 September", "Order 7, pay by Sept 15th", "Due: 15/09",
		"due on the 15th of May", "fällig am 15.09.", "Order 7 (due 15/09/27)", "Order 7, betala 2027-09-15 tack",
		"Invoiced 01.02.2027, settle on 15 September 2027", "due Friday 17 Sept", "15 wrzesnia 2027",
	} {
		testCases = append(testCases, buildHeaderCase("Other", future, cell, "Order 1", "Order 2"))
	}
	for _, header := range []string{"Payment due", "DueOn", "Fälligkeit", "Zahldatum", "Pay by"} {
		for _, cell := range []string{"15/09", "2/3", "270915", "150927", "Mi 15.09.27", "15EYL27", "Eyl 15, 2027"} {
			testCases = append(testCases, buildHeaderCase(header, future, cell))
		}
	}
	runFileCases(t, testCases)
}

func TestCompleteDateWithAnyAdjacentCharacterIsRefused(t *testing.T) {
	const future = "has the future date"
	var testCases []fileCase
	for _, cell := range []string{
		"2028-08-15Z", "'15/08/2028", "2028\u201308\u201315", "15/08/2028*", "15.08.2028-30.08.2028", "Ago 15, 2028",
		"15/ago/28", "15 Set 28", "2028\u5e748\u670815\u65e5\u307e\u3067", "Mi, 15.09.27", "15/09/27 EOD",
		"15-Sep-27 (30 days)", "15 wrze\u015bnia 2027 r.", "#15/09/2027#", "2027_09_15", "15/out/27",
		"2027-09-15/2027-09-30", "due-2027-09-15", "due15/09/2027", "Zahlungsziel 15.09.27", "27\u5e749\u670815\u65e5",
	} {
		testCases = append(testCases, buildHeaderCase("Other", future, cell), buildHeaderCase("Payment due", future, cell))
	}
	for _, header := range []string{
		"PAYDATE", "paydate", "Zahlungsziel", "Valuta", "Pay on", "Payment day", "Settle by", "Data pagamento", "Termin",
	} {
		testCases = append(testCases, buildHeaderCase(header, future, "270915"), buildHeaderCase(header, future, "15 Eyl 27"))
	}
	runFileCases(t, testCases)
}

func TestDueDateWithAnAffixIsRefused(t *testing.T) {
	for cell, isRefusalExpected := range map[string]bool{
		"1ro de septiembre de 2027": true, "Vence el 1ero de septiembre del 2027": true, "15e september 2027": true,
		"1ste september 2027": true, "Mer 15/09/27": true, "miércoles, 15.09.27": true, "15 tháng 11, 2027": true,
		"ngày 15 tháng 11 năm 2027": true, "15e september 2024": false, "Mer 13/09/23": false,
		"15 tháng 11, 2024": false, "10GB September 2027": false, "Part 10/12/30": false, "Dim 10-12-30": false,
	} {
		options := ReadOptions{Now: testNow, HasAttributes: true}
		_, err := mixedFormat.NewReader(options).LoadObligations(writeFile(t, buildUnusedColumnFile(cell)))
		if (err != nil) != isRefusalExpected || err != nil && !strings.Contains(err.Error(), "has the future date") {
			t.Errorf("cell=%q has error=%v, expected refusal=%t", cell, err, isRefusalExpected)
		}
	}
}

// See journal/bugs/imports/import-misses-short-dates.md.
func TestKnownIssueDueDateInTheFormOfOtherDataIsRefused(t *testing.T) {
	for _, cell := range []string{"9/15", "270915", "15 Eylül 27 Çar", "Eylül 15, 2027", "15 de payares del 2027"} {
		t.Run(cell, func(t *testing.T) {
			options := ReadOptions{Now: testNow, HasAttributes: true}
			_, err := mixedFormat.NewReader(options).LoadObligations(writeFile(t, buildUnusedColumnFile(cell)))
			if err == nil {
				err = fmt.Errorf("cell=%q loads as due at once, expected a refusal", cell)
			} else if strings.Contains(err.Error(), "has the future date") {
				err = nil
			}
			knownissue.ExpectFailure(t, "loads as due at once", err)
		})
	}
}

func TestNetPaymentTermsAreNoDate(t *testing.T) {
	runFileCases(t, []fileCase{
		buildHeaderCase("Other", "", "10 Net 30"), buildHeaderCase("Payment terms", "", "10 Net 30"),
	})
}

// See journal/bugs/imports/import-takes-words-for-months.md.
func TestKnownIssueOrdinaryWordBetweenNumbersIsNoMonth(t *testing.T) {
	for _, cell := range []string{
		"Flat 12 rent 2027", "Week 2 wages 2027", "Rent 12 months 2027", "10 boxes 28", "Unit 4 gas 2027",
		"10-ABC-28", "2027-INV-15", "2027 week 12", "Wohnung 3 Miete 2027", "Stall 5 market 2027", "12 months 2027 rent",
	} {
		t.Run(cell, func(t *testing.T) {
			reader := mixedFormat.NewReader(ReadOptions{Now: testNow, HasAttributes: true})
			_, err := reader.LoadObligations(writeFile(t, buildUnusedColumnFile(cell)))
			knownissue.ExpectFailure(t, "has the future date", err)
		})
	}
}

func TestDueDateWithAForeignOrMisspeltMonthIsRefused(t *testing.T) {
	const future = "has the future date"
	var testCases []fileCase
	for _, month := range []string{
		"Eyl", "KASIM", "Kasım", "EKİM", "Ağu", "wrz", "wrzesnia", "září", "szept.", "syyskuuta", "rugsėjo", "сентября",
		"МАЙ", "вересня", "Σεπτεμβρίου", "ΜΑΪΟΣ", "Μάιος", "سبتمبر", "בספטמבר", "Agustus", "Des", "set", "out", "VIII",
		"studenog", "Agt", "Nop", "Σεπτ", "בספט׳", "Pebruari", "Feber", "Septbr", "paźdz", "сентяб", "Spt",
		"Eylu\u0308l", "กันยายน", "सितंबर",
	} {
		for _, layout := range []string{"15 %s 27", "Order 7, 15 %s 2027 EOD", "2027 %s 15"} {
			testCases = append(testCases, buildHeaderCase("Other", future, fmt.Sprintf(layout, month)))
		}
	}
	for _, cell := range []string{"15 Setpember 2027 EOD", "15 Spt 27", "2027-Spt-15"} {
		testCases = append(testCases, buildHeaderCase("Due", future, cell), buildHeaderCase("Other", future, "by "+cell))
	}
	runFileCases(t, append(testCases, buildHeaderCase("Other", future, "15 Setpember 2027")))
}

func TestDueDateWithSeveralWordsOrCombiningMarksIsRefused(t *testing.T) {
	var testCases []fileCase
	for _, dayAndMonth := range []string{
		"15 de septiembre del", "1º de setembro de", "1.º de septiembre de", "den 15:e september", "15 d’octubre de",
		"15 Ma\u0308rz", "15 de\u0301c.", "15 تشرين الأول", "15 ก.ย.", "15th day of September,", "15-го сентября",
		"15 días del mes de septiembre de", "15 मई",
	} {
		for _, layout := range []string{"%s %d", "Order 7, %s %d EOD"} {
			testCases = append(testCases,
				buildHeaderCase("Other", "has the future date", fmt.Sprintf(layout, dayAndMonth, 2027)),
				buildHeaderCase("Other", "", fmt.Sprintf(layout, dayAndMonth, 2020)))
		}
	}
	runFileCases(t, append(testCases, buildHeaderCase("Other", "", "3 units for order 4521"),
		buildHeaderCase("Fa\u0308llig", "has the future date", "270915")))
}

func TestSeveralOrdinaryWordsBetweenNumbersAreNoDate(t *testing.T) {
	var testCases []fileCase
	for _, cell := range []string{
		"2 tickets for Expo 2027", "5 pallets order 2031", "3 x toner TN-2030", "1 year licence 2027",
		"10 hours consulting September 2027", "Noorderlaan 12, B-2030 Antwerpen", "3 Anzac Pde Kensington 2033",
		"Consulting 1 day September 2027", "Rent flat 5E September 2027", "1º trimestre de 2027", "1-го полугодия 2027",
	} {
		testCases = append(testCases, buildHeaderCase("Other", "", cell))
	}
	runFileCases(t, append(testCases, buildHeaderCase("Fällig", "has the future date", "15 de setembre del 2027")))
}
