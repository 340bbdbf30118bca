package client

import (
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLedgerSilenceExcludesTheTransferOfABacklog(t *testing.T) {
	const startTimeMS = 1_000_000_000
	// Ledger 1 delivers one batch a second, with a time that starts at firstTimeMS and increases by timeStepMS.
	for name, testCase := range map[string]struct {
		hasInitialProgress      bool
		firstTimeMS, timeStepMS int64
		// expectedExpirySecond is 0 if ledger 2 must not expire.
		expectedExpirySecond int64
	}{
		"history after the progress":  {true, 1, 60_000, 0},
		"history before any progress": {false, 1, 60_000, 0},
		"burst of new events":         {true, startTimeMS + 50, 50, 0},
		"events without a backlog":    {true, startTimeMS + 1000, 1000, 13},
		"ledger clock that jumps":     {true, 2 * startTimeMS, 1000, 13},
	} {
		synctest.Test(t, func(t *testing.T) {
			silences := &ledgerSilences{timeout: 12 * time.Second}
			silences.beginStream(&pb.StreamParticipantEventsRequest{}, 2)
			if testCase.hasInitialProgress {
				silences.observeMessage(&pb.LedgerEventBatch{Ledger: 2, TimeMs: startTimeMS})
			}
			var expirySecond int64
			for index := int64(0); index < 100 && expirySecond == 0; index++ {
				silences.resumeWaiting()
				time.Sleep(time.Second)
				timeMS := testCase.firstTimeMS + index*testCase.timeStepMS
				if silences.observeMessage(&pb.LedgerEventBatch{Ledger: 1, TimeMs: timeMS, Events: []*pb.LedgerEvent{{}}}) {
					expirySecond = index + 1
				}
			}
			if expirySecond != testCase.expectedExpirySecond {
				t.Errorf("%s: expiry_second=%d, expected %d", name, expirySecond, testCase.expectedExpirySecond)
			}
		})
	}
}
