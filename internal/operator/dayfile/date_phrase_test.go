package dayfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestDatePhraseWithUnknownWordsIsRefused(t *testing.T) {
	var testCases []fileCase
	for _, cell := range []string{
		"15 de setembre del 2027", "15 de septiembre del año 2027", "1º de out. de 2027", "1r de desembre de 2027",
		"15 d'agost de l'any 2027", "15 de xuño do 2027", "15 settembre dell'anno 2027", "15 ta' Settembru 2027",
		"15th September in the year 2027", "1.º out. 2027", "1° de setiembre del 2027", "15 DE SETEMBRE DEL 2027",
		"Factura 7, venç el 15 de setembre del 2027 a les 12", "15 de septiembre del an\u0303o 2027",
		"15 Eyl 27 Çar", "15EYL27", "Eyl 15, 2027", "2027. szept. 15., szerda", "15 desembre del 2027",
	} {
		testCases = append(testCases, buildHeaderCase("Other", "has the future date", cell),
			buildHeaderCase("Other", "", strings.Replace(cell, "27", "24", 1)))
	}
	for _, cell := range []string{
		"12 months to June 2027", "3 licences for 2028", "Factura 12 de alquiler octubre 2027", "Week 12, 2027",
		"2 marketing reports 2027", "Part 2 of annual licence 2027", "Invoice 4711 de alquiler del 2027", "10X27",
		"15 de enero del año 2027", "Lot 12 2027", "Invoice 12 of March 2026 for 2027", "4 d'articles 2030",
		"12 Main St Jan 2027", "12 Market St rent Jan 2027", "1 Maintenance fee Jan 2027", "1 Janitorial Jan 2027",
		"3 junior devs Jan 2027", "5 Marine Pde, NSW 2035", "5 May Ave, NSW 2035", "Period 1 of fiscal year 2027",
		"Qtr 1, 2027", "12 hrs 35 USD", "10 pcs 30 EUR", "10ABC28", "Lot 12, 2027", "2 sets for 2027",
		"Cuota 3 de alquiler del 2027", "Rent for 2027. Unit 12.",
	} {
		testCases = append(testCases, buildHeaderCase("Other", "", cell))
	}
	runFileCases(t, testCases)
}

func TestInvoiceWithinItsPaymentTermIsRefused(t *testing.T) {
	buildCase := func(expectedError string, rows ...string) fileCase {
		content := commaHeader + ",Issued,Terms\n"
		for index, row := range rows {
			content += fmt.Sprintf("%d,a,b,1,5.00,%s\n", index, row)
		}
		return fileCase{name: rows[0], content: content, expectedError: expectedError}
	}
	testCases := []fileCase{
		buildCase("", "2027-02-08,Net 30"), buildCase("", "2027-01-05,Net 60", "2027-03-01,Net 7", "2027-03-10,Cash"),
		buildCase("", "03/01/2027,Net 30", "25/01/2027,Net 30"),
		buildCase("plus 30 days", "1. März 2027,Net 30"),
	}
	for _, terms := range []string{
		"Net 30", "NET30", "2/10 net 30", "2/10 n/30", "Net 30 days", "30 days net", "due in 30 days", "30 Tage netto",
	} {
		testCases = append(testCases, buildCase(`has the future date "2027-02-09" plus 30 days`, "2027-02-09,"+terms))
	}
	runFileCases(t, testCases)
}

// buildRowCase returns a file of one debt with the unused columns of header.
func buildRowCase(header, row, expectedError string) fileCase {
	content := fmt.Sprintf("%s,%s\n1,a,b,1,5.00,%s\n", commaHeader, header, row)
	return fileCase{name: header + "=" + row, content: content, expectedError: expectedError}
}

func TestEveryNumberUnderATermsHeaderIsAPaymentTerm(t *testing.T) {
	var testCases []fileCase
	for _, term := range []string{
		"30 Days", "N30", "30 NET", "Net 30.", "Net\u00a030", "Net 30 days from invoice date", "2%10Net30", "Netto 30",
		"NET_30", "Net: 30", "Net 30 (2% 10)", "30 Tage", "30 gün", "Payment within 30 days", "30", "100% in 30 days",
	} {
		for _, header := range []string{"Invoice Date,Terms", "Other,payment_terms", "Datum,Zahlungsbedingungen"} {
			testCases = append(testCases, buildRowCase(header, "2027-02-09,"+term, "plus 30 days"),
				buildRowCase(header, "2027-02-08,"+term, ""))
		}
	}
	runFileCases(t, append(testCases, buildRowCase("Issued,Terms", "2027-03-01,2027-03-10", "")))
}

func TestPaymentTermUnderAnotherHeaderNeedsAKnownPhrase(t *testing.T) {
	var testCases []fileCase
	for _, cell := range []string{
		"Net 30", "NET30", "2/10 net 30", "2/10 n/30", "30 days net", "30 Tage netto", "Net\u00a030.", "2%10Net30",
		"Net 30 (2% 10)", "Net 30 days from invoice date", "Order 500 due in 30 days.",
	} {
		testCases = append(testCases, buildRowCase("Issued,Other", "2027-03-01,"+cell, "plus 30 days"))
	}
	for _, cell := range []string{
		"Net 120.00", "net 25 kg", "Cabinet 30", "Hosting 30 days", "N30", "net $100", "Net 100 €", "net 19%",
		"Gross 119 net 100", "NET-100",
	} {
		testCases = append(testCases, buildRowCase("Issued,Other", "2027-03-01,"+cell, ""))
	}
	runFileCases(t, testCases)
}

func TestPaymentTermWithAMonthCountsFromItsEnd(t *testing.T) {
	var testCases []fileCase
	for term, dates := range map[string]struct{ due, running string }{
		"Net 30 EOM":           {"2027-01-29", "2027-02-01"},
		"30 jours fin de mois": {"2027-01-29", "2027-01-30"},
		"EOM":                  {"2027-02-28", "2027-03-01"},
		"15th of next month":   {"2027-01-31", "2027-02-01"},
		"End of next month":    {"2027-01-15", "2027-02-01"},
		"3 months":             {"2026-11-15", "2026-12-11"},
	} {
		testCases = append(testCases, buildRowCase("Issued,Terms", dates.due+","+term, ""),
			buildRowCase("Issued,Terms", dates.running+","+term, "the rest of a month"))
	}
	runFileCases(t, testCases)
}

func TestPaymentTermIsAddedOnlyToAKnownInvoiceDate(t *testing.T) {
	const header = "Invoice Date,Terms,Other"
	runFileCases(t, []fileCase{
		buildRowCase(header, "2027-01-20,Net 30,Mar 2027", ""),
		buildRowCase(header, "2027-01-30,Net 30,2027-03-01", ""),
		buildRowCase(header, "2027-03-01,Net 30,2027-01-05", "plus 30 days"),
		buildRowCase(header, ",Net 30,2027-03-01", "plus 30 days"),
		buildRowCase(header, "00000000,Net 30,2027-03-01", "plus 30 days"),
		buildRowCase(header, "2027-01-20,Net 30,2027-03-11", "has the future date"),
		buildRowCase("Ordered,Terms,Other", "2027-01-20,Net 30,2027-03-01", "plus 30 days"),
	})
}

func TestOtherQuantityUnderATermsHeaderIsNoPaymentTerm(t *testing.T) {
	var testCases []fileCase
	for _, term := range []string{
		`"Net 30, $100 late fee"`, "Net 30 $100 late fee", `"Net 30, limit $5,500.99"`, "Net 30; 1.5% per month",
		`"Net 30, 1.5% monthly late fee"`, "Net 30 2%/month", "Net 30; 1 year warranty", "Net 30 weekly",
	} {
		testCases = append(testCases, buildRowCase("Issued,Terms", "2027-02-09,"+term, "plus 30 days"),
			buildRowCase("Issued,Terms", "2027-02-08,"+term, ""))
	}
	for _, cell := range []string{"Net 120.00", "net 25 kg", "Warranty 12 months"} {
		testCases = append(testCases, buildRowCase("Issued,Terms", "2027-03-01,"+cell, ""))
	}
	runFileCases(t, testCases)
}

func TestPaymentTermInWeeksOrYearsIsConvertedToDays(t *testing.T) {
	testCases := []fileCase{buildRowCase("Issued,Terms", "2027-02-24,2 weeks", "")}
	for term, dayCount := range map[string]int{"2 weeks": 14, "Net 2 weeks": 14, "4 Wochen": 28, "1 year": 366} {
		testCases = append(testCases, buildRowCase("Issued,Terms", "2026-03-09,"+term, ""),
			buildRowCase("Issued,Terms", "2027-02-25,"+term, fmt.Sprintf("plus %d days", dayCount)))
	}
	runFileCases(t, testCases)
}

func TestTermsHeaderVariantsAreRecognised(t *testing.T) {
	var testCases []fileCase
	for _, header := range []string{"Term", "Billing Terms", "AP Terms", "A/R terms", "Purchase Terms", "customer_terms"} {
		testCases = append(testCases, buildRowCase("Issued,"+header, "2027-02-09,30 Days", "plus 30 days"),
			buildRowCase("Issued,"+header, "2027-02-08,30 Days", ""))
	}
	for _, header := range []string{"Terminal", "Billing Terminal", "Lease Term", "Swap Terms"} {
		testCases = append(testCases, buildRowCase("Issued,"+header, "2027-02-09,30 Days", ""))
	}
	runFileCases(t, testCases)
}
