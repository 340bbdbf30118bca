package core

import (
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
)

const (
	// maxFeedBytes bounds the requests that wait in an AdmissionFeed, and so the time of one prediction.
	maxFeedBytes = 128 << 10
	// A leader that has applied no entry for maxFeedStaleness may have been replaced, so that its state lacks commits.
	maxFeedStaleness = idleInterval + 150*time.Millisecond
)

// AdmissionFeed collects the input of a machine.Predictor during one term of a leader. It is used like its Core.
type AdmissionFeed struct {
	core       *Core
	term       uint64
	admissions machine.Admissions
	bytes      int
}

// NewAdmissionFeed returns nil unless the replica leads and has applied an entry of its term, after which cursors do not jump.
func (c *Core) NewAdmissionFeed(now Instant) *AdmissionFeed {
	c.now = now
	if !c.hasCurrentState() {
		return nil
	}
	term, _ := c.GetLeadership()
	return &AdmissionFeed{core: c, term: term, admissions: machine.Admissions{UnlistedCursor: c.getLastAdmittedCursor()}}
}

func (c *Core) hasCurrentState() bool {
	return c.canPropose() && c.getTimeMSAt(c.now.Monotonic)-c.applied.TimeMS <= maxFeedStaleness.Milliseconds()
}

// getLastAdmittedCursor returns the cursor that the newest batch has or will get.
func (c *Core) getLastAdmittedCursor() uint64 {
	return c.GetLastCursor() + uint64(len(c.batcher.unproposed))
}

// AddRequest must directly follow each successful Core.Submit. It reports whether TakeAdmissions will list request.
func (f *AdmissionFeed) AddRequest(request machine.Request) bool {
	if request.Caller != machine.RoleGateway && request.Caller != machine.RoleAdmin {
		return false
	}
	cursor, bytes := f.core.getLastAdmittedCursor(), len(request.Payload)+commandOverheadBytes
	if f.bytes+bytes > maxFeedBytes {
		f.admissions.UnlistedCursor = cursor
		return false
	}
	f.bytes += bytes
	f.admissions.Requests = append(f.admissions.Requests, machine.AdmittedRequest{Request: request, Cursor: cursor})
	return true
}

// TakeAdmissions empties the feed. isOpen is false once its term has ended.
func (f *AdmissionFeed) TakeAdmissions(now Instant) (admissions machine.Admissions, isOpen bool) {
	f.core.now = now
	if term, isLeading := f.core.GetLeadership(); !isLeading || term != f.term {
		return admissions, false
	}
	if !f.core.hasCurrentState() {
		f.admissions = machine.Admissions{UnlistedCursor: f.core.getLastAdmittedCursor()}
	}
	admissions, f.admissions, f.bytes = f.admissions, machine.Admissions{}, 0
	return admissions, true
}
