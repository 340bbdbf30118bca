package core

import (
	"testing"
	"time"
)

// backupTime is the wall time of a backup, as a duration since 1970.
const backupTime = 1_800_000_000 * time.Second

// getTermAfterLoss returns the first term of a group that has term and accepts a loss at wallTime.
func getTermAfterLoss(term uint64, wallTime time.Duration) uint64 {
	return getAcceptanceTerm(term, wallTime) + 1
}

func TestAcceptedLossIsRecognisedWithAClockBehindTheBackup(t *testing.T) {
	for _, backupTerm := range []uint64{0, 7, getTermAfterLoss(7, backupTime-30*24*time.Hour)} {
		for _, clockOffset := range []time.Duration{time.Second, -time.Minute, -7 * 24 * time.Hour} {
			term := getTermAfterLoss(backupTerm, backupTime+clockOffset)
			if !hasLaterLossEpoch(term, backupTerm) {
				t.Errorf("backup_term=%d clock_offset=%s: no loss is recognised, expected one", backupTerm, clockOffset)
			}
		}
		if hasLaterLossEpoch(backupTerm+10_000, backupTerm) {
			t.Errorf("backup_term=%d: 10000 elections are recognised as a loss, expected none", backupTerm)
		}
	}
}

func TestSecondLossIsRecognisedWithAClockBehindTheBackup(t *testing.T) {
	backupTerm := getTermAfterLoss(7, backupTime-time.Hour)
	for _, wallTime := range []time.Duration{backupTime - time.Minute, backupTime - time.Hour, 0, -time.Hour} {
		if !hasLaterLossEpoch(getTermAfterLoss(backupTerm, wallTime), backupTerm) {
			t.Errorf("wall_time=%s: no loss is recognised, expected one", wallTime)
		}
	}
}

func TestElectionsAfterALossBeforeTheBackupAreNoFurtherLoss(t *testing.T) {
	backupTerm := getTermAfterLoss(7, backupTime-2*time.Second)
	for _, electionCount := range []uint64{3, 900_000} {
		if hasLaterLossEpoch(backupTerm+electionCount, backupTerm) {
			t.Errorf("election_count=%d is recognised as a loss, expected none", electionCount)
		}
	}
}

// getFormat4TermAfterLoss is getTermAfterLoss for a build of format 4.
func getFormat4TermAfterLoss(wallTime time.Duration) uint64 { return uint64(wallTime/time.Second) + 1 }

func TestLossThatFormat4AcceptedIsRecognised(t *testing.T) {
	before, after := getFormat4TermAfterLoss(backupTime-time.Minute), getFormat4TermAfterLoss(backupTime+time.Minute)
	for _, terms := range [][2]uint64{{7, before}, {after, getTermAfterLoss(after, 0)}} {
		if !hasLaterLossEpoch(terms[1], terms[0]) || terms[1] <= terms[0] {
			t.Errorf("backup_term=%d term=%d: expected a higher term and a recognised loss", terms[0], terms[1])
		}
	}
	expectedMS := (backupTime + time.Minute + time.Second).Milliseconds()
	for _, term := range []uint64{after, getTermAfterLoss(before, backupTime+time.Minute) + 500} {
		if timeMS := getLossAcceptedBeforeMS(term); timeMS != expectedMS {
			t.Errorf("term=%d has loss_accepted_before_ms=%d, expected %d", term, timeMS, expectedMS)
		}
	}
}
