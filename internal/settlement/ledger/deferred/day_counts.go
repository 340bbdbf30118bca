package deferred

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
)

// dayCountLength bounds the size of dayCounts. Days that are a multiple of it apart, about 11 years, share a count.
const dayCountLength = 4096

// dayCounts counts the deferred obligations by the UTC day of their due time. It lacks those that were deferred before
// machine.VersionShortages, so the removal of such an obligation stops at a count of 0.
type dayCounts struct {
	// countByDay is nil while peakDayCount is 0.
	countByDay   []uint32
	peakDayCount uint32
	// The totalCount counted obligations have records of recordBytes.
	totalCount, recordBytes int64
}

func getDayIndex(dueAtMS int64) int { return int(uint64(dueAtMS/swap.DayMS) % dayCountLength) }

func (c *dayCounts) addShares(shares []share) {
	if c.countByDay == nil {
		c.countByDay = make([]uint32, dayCountLength)
	}
	for _, added := range shares {
		count := &c.countByDay[getDayIndex(added.dueAtMS)]
		*count++
		c.totalCount, c.recordBytes = c.totalCount+1, c.recordBytes+int64(added.recordBytes)
		c.peakDayCount = max(c.peakDayCount, *count)
	}
}

func (c *dayCounts) removeShares(shares []share) {
	if c.countByDay == nil {
		return
	}
	isPeakChanged := false
	for _, removed := range shares {
		if count := &c.countByDay[getDayIndex(removed.dueAtMS)]; *count > 0 {
			isPeakChanged = isPeakChanged || *count == c.peakDayCount
			*count--
			c.totalCount, c.recordBytes = c.totalCount-1, max(c.recordBytes-int64(removed.recordBytes), 0)
		}
	}
	if isPeakChanged {
		c.updatePeak()
	}
}

func (c *dayCounts) updatePeak() {
	if c.peakDayCount = slices.Max(c.countByDay); c.peakDayCount == 0 {
		*c = dayCounts{}
	}
}

// GetPeakDayCount returns the largest number of obligations that are due on one day.
func (t *Table) GetPeakDayCount() int { return int(t.days.peakDayCount) }

// GetDayCount returns the number of obligations that are due on the day of dueAtMS.
func (t *Table) GetDayCount(dueAtMS int64) int {
	if t.days.countByDay == nil {
		return 0
	}
	return int(t.days.countByDay[getDayIndex(dueAtMS)])
}

// GetRecordBytes returns the size of the obligations in the days' counts.
func (t *Table) GetRecordBytes() int64 { return t.days.recordBytes }

// GetMeanStoredBytes returns the mean size of the obligations in the days' counts, or 0.
func (t *Table) GetMeanStoredBytes() int64 { return t.days.recordBytes / max(t.days.totalCount, 1) }

// EncodeDayCounts returns the counts for LoadDayCounts.
func (t *Table) EncodeDayCounts() []uint32 { return slices.Clone(t.days.countByDay) }

// LoadDayCounts sets the counts of an empty table, and its GetRecordBytes.
func (t *Table) LoadDayCounts(counts []uint32, recordBytes int64) error {
	if len(counts) == 0 {
		return nil
	} else if len(counts) != dayCountLength {
		return fmt.Errorf("deferred_day_counts has length=%d, expected %d", len(counts), dayCountLength)
	}
	t.days = dayCounts{countByDay: slices.Clone(counts), recordBytes: recordBytes}
	for _, count := range counts {
		t.days.totalCount += int64(count)
	}
	t.days.updatePeak()
	return nil
}
