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
