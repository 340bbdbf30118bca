package node

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestLaggingWatermarkIsTheTimeOfAnEntry(t *testing.T) {
	state := ledger.New(ledger.Config{ID: 1, LedgerCount: 2})
	witness := &witnessServer{watermarks: state}
	source := forwardingLedger{state, &ledgerRole{environment: &Environment{witness: witness}}}
	for index, timeMS := range []int64{10_000, 10_100, 15_000, 15_100} {
		source.Apply(&machine.Entry{Index: uint64(index + 1), Version: 1, TimeMS: timeMS}, discardedHistory{})
		witness.observeEntry(timeMS)
	}
	for minAgeMS, expectedMS := range map[int64]int64{0: 15_100, 50: 15_000, 100: 15_000, 3000: 10_100, 6000: 0} {
		query := &pb.RevealsQuery{DestinationLedger: 2, MinAgeMs: minAgeMS}
		payload := pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Reveals{Reveals: query}})
		answer, err := source.Query(machine.Request{Caller: machine.RoleLedger, Payload: payload})(nil)
		require.NoError(t, err)
		var result pb.LedgerQueryResult
		require.NoError(t, result.UnmarshalVT(answer))
		if result.Relay == nil || result.Relay.ToMs != expectedMS {
			t.Errorf("min_age_ms=%d gives relay=%v, expected to_ms=%d", minAgeMS, result.Relay, expectedMS)
		}
	}
}

// discardedHistory serves entries that emit no record.
type discardedHistory struct{ machine.History }

func TestEntryTimesAreBoundedAndCoverEveryLag(t *testing.T) {
	const firstMS, stepMS, lastMS = 1000, 25, 3_600_000
	var times entryTimes
	for timeMS := int64(firstMS); timeMS <= lastMS; timeMS += stepMS {
		times.addTime(timeMS)
	}
	if len(times) > maxEntryTimeCount || !slices.IsSorted(times) {
		t.Errorf("sample_count=%d, expected at most %d in ascending order", len(times), maxEntryTimeCount)
	}
	for _, expectedMS := range []int64{firstMS, lastMS - 80_000} {
		if actual := times.roundDownMS(expectedMS + 1); actual != expectedMS {
			t.Errorf("roundDownMS(%d) = %d, expected %d", expectedMS+1, actual, expectedMS)
		}
	}
}

type constantWatermark int64

func (w constantWatermark) GetWatermarkMS(uint32) int64 { return int64(w) }

// A relay with too many reveals ends 1 ms after the time of an entry.
func TestWatermarkOfATruncatedRelayIsNoEvidence(t *testing.T) {
	const gapStartMS, gapEndMS = 10_000, 15_000
	witness := &witnessServer{watermarks: constantWatermark(gapStartMS + 1)}
	witness.observeEntry(16_000)
	if actual := witness.findEarlierWatermarkMS(1, gapEndMS, 17_000); actual != gapStartMS {
		t.Errorf("earlier_time_ms = %d, expected %d", actual, gapStartMS)
	}
}

// A source before version 5 does not call alignLaggingQuery. See journal/bugs/replication/lagging-watermark-fence.md.
func TestKnownIssueLaggingWatermarkOfAnEarlierReleaseIsNoEvidence(t *testing.T) {
	const gapStartMS, memberStartMS, gapEndMS, lagMS = 10_000, 14_000, 15_000, 3000
	witness := &witnessServer{watermarks: constantWatermark(gapEndMS - lagMS)}
	witness.observeEntry(gapEndMS + 100)
	checkReport := func(queryDelayMS int64) error {
		if timeMS := witness.findEarlierWatermarkMS(1, gapEndMS, memberStartMS+queryDelayMS); timeMS > gapStartMS {
			return fmt.Errorf("earlier_time_ms=%d is inside the restart gap, expected at most %d", timeMS, gapStartMS)
		}
		return nil
	}
	require.NoError(t, checkReport(0))
	knownissue.ExpectFailure(t, "inside the restart gap", checkReport(1500))
}
