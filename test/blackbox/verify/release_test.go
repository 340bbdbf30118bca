package verify

import (
	"slices"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

func TestExcusesOfALateEscrow(t *testing.T) {
	// The first timeout is at second 10 and the bound at second 42. Ledger 1 refunds at second 100.
	const offsetMS, releaseSecond = 1_000_000, 100
	all := []uint32{1, 2, 3}
	testCases := map[string]struct {
		// Between seconds 5 and 100, the streams of silentLedgers have no message, and stoppedLedgers no commit.
		silentLedgers, stoppedLedgers []uint32
		// secondLegEnd is the second of the refund on ledger 2, or 0 if that leg is never locked.
		secondLegEnd           int64
		expectedViolationCount int
	}{
		"ledger down":                  {[]uint32{3}, []uint32{3}, releaseSecond, 0},
		"ledger cut off":               {[]uint32{3}, nil, releaseSecond, 0},
		"every process down":           {all, all, releaseSecond, 0},
		"gateway down":                 {all, nil, releaseSecond, 1},
		"another leg refunded":         {[]uint32{3}, nil, 84, 1},
		"another leg refunded shortly": {[]uint32{3}, nil, 85, 0},
		"another leg never locked":     {[]uint32{3}, nil, 0, 1},
		"informed ledger cut off too":  {[]uint32{2, 3}, nil, 0, 0},
		"own ledger cut off":           {[]uint32{1}, nil, 0, 0},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			v, cursors := newVerifier(), map[uint32]uint64{}
			v.network = &pb.Network{MinStaggerMs: 1000}
			for second := int64(1); second <= releaseSecond; second++ {
				isInOutage := second > 5 && second < releaseSecond
				for _, ledger := range all {
					if !isInOutage || !slices.Contains(testCase.stoppedLedgers, ledger) {
						cursors[ledger] += 5
					}
					if !isInOutage || !slices.Contains(testCase.silentLedgers, ledger) {
						v.applyBatch(&record.Entry{End: time.Duration(second) * time.Second},
							&pb.LedgerEventBatch{Ledger: ledger, Cursor: cursors[ledger], TimeMs: offsetMS + second*1000})
					}
				}
			}
			refundAt := func(second int64) leg {
				return leg{state: pb.LegRefunded, timeMS: offsetMS + second*1000, wasLocked: true, isOverdue: true}
			}
			late := &attempt{
				terms: &pb.SwapTerms{Ledgers: all, FirstTimeoutMs: offsetMS + 10_000, StaggerMs: 1000},
				legs:  []leg{refundAt(releaseSecond), {}, refundAt(releaseSecond)},
			}
			if testCase.secondLegEnd != 0 {
				late.legs[1] = refundAt(testCase.secondLegEnd)
			}
			v.checkRelease(late, 0)
			if actual := v.Verdicts[ReleaseBound].ViolationCount; actual != testCase.expectedViolationCount {
				t.Errorf("violation_count=%d, expected %d", actual, testCase.expectedViolationCount)
			}
		})
	}
}

func TestRelaysWithoutADirectClaimAreAViolation(t *testing.T) {
	report, _ := verifyCorrupted(t, corruptResponses(record.LedgerStream,
		func(_ *record.Entry, batch *pb.LedgerEventBatch) {
			for _, event := range batch.Events {
				if leg := event.GetLeg(); leg.GetStatus().GetState() == claimed {
					leg.Cause = pb.ReleaseCause_RELEASE_CAUSE_RELAY
				}
			}
		}))
	if report.Verdicts[HashTimeLock].ViolationCount == 0 {
		t.Errorf("promise=%s has no violation", HashTimeLock)
	}
}
