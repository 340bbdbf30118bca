package finder

// A debt that waits for its search makes the graph denser, and so every other search dearer. An overloaded finder
// therefore leaves new postings in the netting window, where they cost nothing. Only the quiet queue counts,
// so that one participant's import holds nobody back. See journal/decisions/search-backlog.md.
const (
	// maxQuietBacklogCount searches take about a fifth of a second.
	maxQuietBacklogCount = 20_000
	// Each step below that count releases the postings of holdReleaseMS.
	holdReleaseMS = 100
)

// holdState lengthens the netting window by durationMS.
type holdState struct {
	durationMS, updatedAtMS int64
}

// updateHold stops the netting window's end while the searches are behind.
func (f *Finder) updateHold() {
	state := &f.hold
	switch {
	case !f.isActive || f.window.postings.GetCount() == 0:
		state.durationMS = 0
	case f.schedule.quiet.GetLength() > maxQuietBacklogCount && !f.exceedsOpenCount(f.window.postings.GetCount()):
		state.durationMS += f.nowMS - state.updatedAtMS
	default:
		state.durationMS = max(state.durationMS-holdReleaseMS, 0)
	}
	state.updatedAtMS = f.nowMS
}

// exceedsOpenCount reports whether postingCount is above the number of open obligations of all ledgers. The postings
// of closed debts and of amendments count toward no ledger's limit, so holding them would take unbounded memory.
func (f *Finder) exceedsOpenCount(postingCount int) bool {
	var openCount uint64
	for index := range f.ledgers {
		openCount += f.ledgers[index].openObligationCount
	}
	return uint64(postingCount) > openCount
}

// getWindowLagMS returns the time that postings wait beyond the netting window.
func (f *Finder) getWindowLagMS() int64 { return f.takeover.lagMS + f.hold.durationMS }
