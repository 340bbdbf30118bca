// Package calendar converts the dates and local times of the business calendar to ledger time. A gateway resolves the
// calendar's time zone to its offsets once, and the ledgers store those, so that no replica reads time-zone data.
package calendar

import (
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A pb.TimeZone has the transitions from firstYear until endYear. Outside that range, the nearest offset applies.
const (
	firstYear = 2020
	endYear   = 2100
)

// ListOffsets returns the offsets of location in the order of pb.TimeZone.offsets.
func ListOffsets(location *time.Location) (offsets []*pb.ZoneOffset) {
	start := time.Date(firstYear, time.January, 1, 0, 0, 0, 0, time.UTC).In(location)
	for !start.IsZero() && start.Year() < endYear {
		_, offsetSeconds := start.Zone()
		offsetMS := int64(offsetSeconds) * time.Second.Milliseconds()
		if len(offsets) == 0 || offsets[len(offsets)-1].OffsetMs != offsetMS {
			offsets = append(offsets, &pb.ZoneOffset{FromMs: start.UnixMilli(), OffsetMs: offsetMS})
		}
		_, end := start.ZoneBounds()
		if !end.IsZero() && !end.After(start) {
			// Where a rule gives the transitions, ZoneBounds ends each year after 365 days, also a leap year.
			end = start.Add(24 * time.Hour)
		}
		start = end
	}
	return offsets
}

// HasEqualRules ignores the revisions. Either zone may be nil.
func HasEqualRules(left, right *pb.TimeZone) bool {
	return left.GetName() == right.GetName() && left.GetIsPartial() == right.GetIsPartial() &&
		proto.Equal(left.GetPayingSchedule(), right.GetPayingSchedule()) &&
		slices.EqualFunc(left.GetOffsets(), right.GetOffsets(),
			func(a, b *pb.ZoneOffset) bool { return a.FromMs == b.FromMs && a.OffsetMs == b.OffsetMs })
}

// ConvertLocalTime returns the ledger time of timeOfDayMS on date. A nil zone is UTC. A local time that occurs twice
// means its first occurrence. One that a transition skips keeps the earlier offset, so it never precedes the transition.
func ConvertLocalTime(zone *pb.TimeZone, date uint32, timeOfDayMS int64) (timeMS int64) {
	localMS, offsets := int64(date)*swap.DayMS+timeOfDayMS, zone.GetOffsets()
	if len(offsets) == 0 {
		return localMS
	}
	index := sort.Search(len(offsets)-1, func(index int) bool {
		current, next := offsets[index], offsets[index+1]
		return localMS < next.FromMs+max(current.OffsetMs, next.OffsetMs)
	})
	return localMS - offsets[index].OffsetMs
}

// IsDueInClose reports whether the close of date, at timeMS, covers a debt with valueDate that is due from dueAtMS.
// Both are 0 for a debt without a value date.
func IsDueInClose(valueDate uint32, dueAtMS int64, date uint32, timeMS int64) bool {
	return valueDate <= date && dueAtMS <= timeMS
}
