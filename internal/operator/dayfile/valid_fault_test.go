package dayfile

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/test/knownissue"
)

// Each content is also a valid file with another meaning. See journal/bug-import-misreads-files.md.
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
