package witness

import (
	"testing"

	"github.com/cervane/cervane/internal/server/config"
)

func TestWitnessKeepsTheLastTimeBeforeAGap(t *testing.T) {
	const lostTimeMS, restartTimeMS = 10_000, 11_000
	var history timeHistory
	for timeMS := int64(4); timeMS <= 100_000; timeMS += 4 {
		if timeMS <= lostTimeMS || timeMS >= restartTimeMS {
			history.addTime(witnessedTime{timeMS: timeMS})
		}
	}
	if actual := history.findEarlierTimeMS(restartTimeMS, 0); actual != lostTimeMS {
		t.Errorf("earlier_time_ms = %d, expected %d", actual, lostTimeMS)
	}
	for index := range int64(2 * maxWitnessedTimeCount) {
		history.addTime(witnessedTime{timeMS: 200_000 + index*minWitnessedGapMS})
	}
	if len(history) != maxWitnessedTimeCount {
		t.Errorf("the history has %d times, expected %d", len(history), maxWitnessedTimeCount)
	}
}

// A lagging watcher gets watermarks from inside the gap after the restart.
func TestWatermarkThatFollowsTheRestartIsNoEvidence(t *testing.T) {
	var history timeHistory
	history.addTime(witnessedTime{timeMS: 10_000, learnedAtMS: 10_100})
	history.addTime(witnessedTime{timeMS: 10_500, learnedAtMS: 15_500})
	if actual := history.findEarlierTimeMS(11_000, 10_900); actual != 10_000 {
		t.Errorf("earlier_time_ms = %d, expected 10000", actual)
	}
}

func TestEveryOtherNodeIsAWitness(t *testing.T) {
	settings, witnessCount := config.NewStandardSettings(), 0
	for _, ids := range listWitnesses(settings, config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1}) {
		witnessCount += len(ids)
	}
	if expected := len(settings.ListNodeIDs()) - settings.ReplicaCount; witnessCount != expected {
		t.Errorf("witness_count = %d, expected %d", witnessCount, expected)
	}
}

type constantWatermark int64

func (w constantWatermark) GetWatermarkMS(uint32) int64 { return int64(w) }

// A relay with too many reveals ends 1 ms after the time of an entry.
func TestWatermarkOfATruncatedRelayIsNoEvidence(t *testing.T) {
	const gapStartMS, gapEndMS = 10_000, 15_000
	witness := &Server{Watermarks: constantWatermark(gapStartMS + 1)}
	witness.ObserveEntry(16_000)
	if actual := witness.findEarlierWatermarkMS(1, gapEndMS, 17_000); actual != gapStartMS {
		t.Errorf("earlier_time_ms = %d, expected %d", actual, gapStartMS)
	}
}
