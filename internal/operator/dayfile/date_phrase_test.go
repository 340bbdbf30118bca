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
		"15 Eyl 27 Çar", "15EYL27", "Eyl 15, 2027", "2027. szept. 15., szerda",
	} {
		testCases = append(testCases, buildHeaderCase("Other", "has the future date", cell),
			buildHeaderCase("Other", "", strings.Replace(cell, "27", "24", 1)))
	}
	for _, cell := range []string{
		"12 months to June 2027", "3 licences for 2028", "Factura 12 de alquiler octubre 2027", "Week 12, 2027",
		"2 marketing reports 2027", "Part 2 of annual licence 2027", "Invoice 4711 de alquiler del 2027", "10X27",
		"15 de enero del año 2027", "Lot 12 2027", "Invoice 12 of March 2026 for 2027", "4 d'articles 2030",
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
		buildCase("", "2027-03-01,Net 120.00"), buildCase("", "2027-03-01,net 25 kg"),
		buildCase("", "2027-03-01,Cabinet 30"), buildCase("", "03/01/2027,Net 30", "25/01/2027,Net 30"),
		buildCase("plus 30 days", "1. März 2027,Net 30"),
	}
	for _, terms := range []string{
		"Net 30", "NET30", "2/10 net 30", "2/10 n/30", "Net 30 days", "30 days net", "due in 30 days", "30 Tage netto",
	} {
		testCases = append(testCases, buildCase(`has the future date "2027-02-09" plus 30 days`, "2027-02-09,"+terms))
	}
	runFileCases(t, testCases)
}
