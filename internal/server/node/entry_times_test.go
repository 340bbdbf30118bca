package node

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLaggingWatermarkIsTheTimeOfAnEntry(t *testing.T) {
	state := ledger.New(ledger.Config{ID: 1, LedgerCount: 2})
	environment := &Environment{}
	source := forwardingLedger{state, &ledgerRole{environment: environment}}
	for index, timeMS := range []int64{10_000, 10_100, 15_000, 15_100} {
		source.Apply(&machine.Entry{Index: uint64(index + 1), Version: 1, TimeMS: timeMS}, discardedHistory{})
		environment.entryTimes.addTime(timeMS)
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

func (discardedHistory) GetRows() machine.RowStore { return nil }
