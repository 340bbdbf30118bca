package backup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/test/knownissue"
)

// See journal/bugs/backup/restore-loses-intact-groups.md.
func TestKnownIssueRestoreKeepsTheWritesBeyondTheHistoryRetention(t *testing.T) {
	var err error
	if indexes := readIndexesAfterDetachment(t, 168*time.Hour); indexes[0] != 20 {
		err = fmt.Errorf("the ledger is restored with last_indexes=%v, expected 20", indexes)
	}
	knownissue.ExpectFailure(t, "last_indexes=[10 10]", err)
}
