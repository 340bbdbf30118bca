package dayfile

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/test/knownissue"
)

// Each content is also a valid file with another meaning. See journal/bugs/imports/import-misreads-files.md.
func TestKnownIssueFaultThatLeavesAValidFileIsRefused(t *testing.T) {
	for name, content := range map[string]string{
		"amount=12500 truncated in the last cell": commaHeader + "\nI-1,a,b,1,100\nI-2,a,b,1,12",
		"subtotal with the ID of an invoice":      commaHeader + "\nI-1,a,b,1,100\nI-2,a,b,1,200\nS-1,a,b,1,300\n",
		"payment term without an invoice date":    buildUnusedColumnFile("Net 30"),
		"N30 under another header":                buildRowCase("Issued,Notes", "2027-03-01,N30", "").content,
		"30 days under another header":            buildRowCase("Issued,Notes", "2027-03-01,30 days", "").content,
		"Net 100 under another header":            buildRowCase("Issued,Notes", "2027-03-01,Net 100", "").content,
		"payment term without digits":             buildRowCase("Issued,Terms", "2027-03-01,Net thirty", "").content,
		"payment term with an unknown unit":       buildRowCase("Issued,Terms", "2027-03-01,2 semaines", "").content,
		"payment term of hyphenated months":       buildRowCase("Issued,Terms", "2027-01-20,2-month", "").content,
		"payment term of four digits":             buildRowCase("Issued,Terms", "2027-03-01,0030", "").content,
		"payment term from a later date": buildRowCase("Issued,Terms,Baseline Date",
			"2027-01-05,Net 30,2027-03-01", "").content,
	} {
		t.Run(name, func(t *testing.T) {
			reader := mixedFormat.NewReader(ReadOptions{Now: testNow, HasAttributes: true})
			var err error
			if _, loadErr := reader.LoadObligations(writeFile(t, content)); loadErr == nil {
				err = fmt.Errorf("content=%q loads, expected a refusal", content)
			}
			knownissue.ExpectFailure(t, "expected a refusal", err)
		})
	}
}

func TestKnownIssueUnrelatedNumberUnderATermsHeaderIsIgnored(t *testing.T) {
	for header, cell := range map[string]string{
		"Terms": `"Net 30, limit 5,500"`, "Payment Terms": "Net 30; 100 € late fee",
		"Terms of Delivery": "DAP Dock 120", "Term": "Lease of 12 months",
	} {
		t.Run(cell, func(t *testing.T) {
			reader := mixedFormat.NewReader(ReadOptions{Now: testNow, HasAttributes: true})
			_, err := reader.LoadObligations(writeFile(t, buildRowCase("Issued,"+header, "2027-01-20,"+cell, "").content))
			knownissue.ExpectFailure(t, "has the future date", err)
		})
	}
}
