package core

import (
	"errors"
	"testing"
	"time"

	"github.com/cervane/cervane/test/knownissue"
)

// backupTime is the wall time of a backup, as a duration since 1970.
const backupTime = 1_800_000_000 * time.Second

// getTermAfterLoss returns the first term of a group that has term and accepts a loss at wallTime.
func getTermAfterLoss(term uint64, wallTime time.Duration) uint64 {
	member := &Core{now: Instant{Wall: wallTime}}
	member.loss.isAccepted = true
	return max(term, member.getLostTermBound()) + 1
}

func TestAcceptedLossIsRecognisedWithAClockBehindTheBackup(t *testing.T) {
	for _, backupTerm := range []uint64{0, 7, getTermAfterLoss(7, backupTime-30*24*time.Hour)} {
		for _, clockOffset := range []time.Duration{time.Second, -time.Minute, -7 * 24 * time.Hour} {
			term := getTermAfterLoss(backupTerm, backupTime+clockOffset)
			if !HasAcceptedLossSince(term, backupTerm, backupTime.Milliseconds()) {
				t.Errorf("backup_term=%d clock_offset=%s: no loss is recognised, expected one", backupTerm, clockOffset)
			}
		}
		if HasAcceptedLossSince(backupTerm+10_000, backupTerm, backupTime.Milliseconds()) {
			t.Errorf("backup_term=%d: 10000 elections are recognised as a loss, expected none", backupTerm)
		}
	}
}

func TestKnownIssueSecondLossIsRecognisedWithAClockBehindTheBackup(t *testing.T) {
	backupTerm := getTermAfterLoss(7, backupTime-time.Hour)
	var err error
	if !HasAcceptedLossSince(getTermAfterLoss(backupTerm, backupTime-time.Minute), backupTerm, backupTime.Milliseconds()) {
		err = errors.New("no loss is recognised, expected one")
	}
	knownissue.ExpectFailure(t, "no loss is recognised", err)
}

func TestKnownIssueElectionsAfterALossBeforeTheBackupAreNoFurtherLoss(t *testing.T) {
	const electionCount = 3
	backupTerm := getTermAfterLoss(7, backupTime-2*time.Second)
	var err error
	if HasAcceptedLossSince(backupTerm+electionCount, backupTerm, backupTime.Milliseconds()) {
		err = errors.New("three elections are recognised as a loss, expected none")
	}
	knownissue.ExpectFailure(t, "recognised as a loss", err)
}
