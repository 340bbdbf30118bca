package node

import (
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// minEntryTimeSpacingMS is the minimum distance between two samples of entryTimes.
	minEntryTimeSpacingMS = 20
	// maxEntryTimeCount keeps every sample for at least 80 s.
	maxEntryTimeCount = 8192
)

// entryTimes is an ascending sample of the times of the entries that a replica has applied since its start.
type entryTimes []int64

// addTime halves the density of the older half of a full sample, so that the sample covers any lag.
func (e *entryTimes) addTime(timeMS int64) {
	times := *e
	if len(times) > 0 && timeMS-times[len(times)-1] < minEntryTimeSpacingMS {
		return
	}
	if len(times) == maxEntryTimeCount {
		for index := range maxEntryTimeCount / 4 {
			times[index] = times[2*index]
		}
		times = slices.Delete(times, maxEntryTimeCount/4, maxEntryTimeCount/2)
	}
	*e = append(times, timeMS)
}

// roundDownMS returns the latest sample that does not exceed timeMS, or 0.
func (e *entryTimes) roundDownMS(timeMS int64) int64 {
	if index, _ := slices.BinarySearch(*e, timeMS+1); index > 0 {
		return (*e)[index-1]
	}
	return 0
}

// alignLaggingQuery raises min_age_ms of a RevealsQuery in payload, so that its range ends at the time of an entry.
// A watermark between two entries would be evidence of a lost commit. See journal/bugs/replication/lagging-watermark-fence.md.
func (e *entryTimes) alignLaggingQuery(payload []byte, getLedgerTimeMS func() int64) []byte {
	var query pb.LedgerQuery
	if query.UnmarshalVT(payload) != nil || query.GetReveals().GetMinAgeMs() <= 0 {
		return payload
	}
	reveals, timeMS := query.GetReveals(), getLedgerTimeMS()
	reveals.MinAgeMs = timeMS - e.roundDownMS(timeMS-reveals.MinAgeMs)
	return pb.Encode(&query)
}
