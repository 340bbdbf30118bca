package core

import "time"

// A term records the group's last accepted loss as its loss epoch: term = epoch * termsPerLossEpoch + election count.
// An acceptance starts the epoch that equals its time in seconds since 1970, or the next one if that is not higher.
// See journal/bugs/replication/loss-guessed-from-terms.md.
const (
	// termsPerLossEpoch keeps a term below 2^53, so that it is exact in a metric and in JSON.
	termsPerLossEpoch = 1_000_000
	// minLossEpoch puts the terms of an epoch above all those of format 4, whatever the clock shows.
	minLossEpoch = 1_000_000

	// A build of format 4 has raised the term itself to the seconds since 1970. All such terms share one epoch.
	minFormat4LossTerm = 1_000_000_000
	format4LossEpoch   = 1
)

// getLossEpoch returns 0 for a term that follows no accepted loss. The result never decreases as term increases.
func getLossEpoch(term uint64) uint64 {
	switch {
	case term >= minLossEpoch*termsPerLossEpoch:
		return term / termsPerLossEpoch
	case term >= minFormat4LossTerm:
		return format4LossEpoch
	default:
		return 0
	}
}

// hasLaterLossEpoch reports whether a loss was accepted between earlierTerm and term.
func hasLaterLossEpoch(term, earlierTerm uint64) bool {
	return getLossEpoch(term) > getLossEpoch(earlierTerm)
}

// getAcceptanceTerm returns the lowest term of the epoch that an acceptance at wallTime starts after knownTerm. The time
// puts it above the epoch of a lost entry that only a silent witness knows.
func getAcceptanceTerm(knownTerm uint64, wallTime time.Duration) uint64 {
	return max(getLossEpoch(knownTerm)+1, uint64(max(wallTime/time.Second, minLossEpoch))) * termsPerLossEpoch
}

// getLossAcceptedBeforeMS returns a wall time that follows every acceptance up to term.
func getLossAcceptedBeforeMS(term uint64) int64 {
	seconds := term
	if epoch := getLossEpoch(term); epoch >= minLossEpoch {
		seconds = epoch + 1
	}
	return int64(seconds) * time.Second.Milliseconds()
}
