package machine

// minTimeGapMS is the least interval between two entries that is a gap.
const minTimeGapMS = 3_600_000

// GetTimeGapMS returns the interval between the times of two consecutive entries if that is a gap, and else 0. A gap is
// an outage or a start with wrong clocks, so nothing may expire by it. previousMS is 0 before the first entry.
func GetTimeGapMS(previousMS, timeMS int64) int64 {
	if previousMS == 0 || timeMS-previousMS < minTimeGapMS {
		return 0
	}
	return timeMS - previousMS
}
