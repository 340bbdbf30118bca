package storage

import "time"

const (
	// cursorInterval is far below the mean interval of log entries, each of which is a synced batch. It keeps cursors
	// below MaxFirstCursor for 22 years from cursorEpoch.
	cursorInterval = 10 * time.Microsecond
	// MaxLogLength is the number of entries that a log is assumed to add to a known cursor: two years of 1,000 a second.
	MaxLogLength = 1 << 36
	// MaxFirstCursor keeps a log below 2^46, the limit of a partial cursor.
	MaxFirstCursor = 1<<46 - MaxLogLength
)

var cursorEpoch = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

// ConvertTimeToCursor returns a cursor that no log has reached at moment, unless it has continued from such a cursor of
// a later time.
func ConvertTimeToCursor(moment time.Time) uint64 {
	return uint64(max(moment.Sub(cursorEpoch), 0) / cursorInterval)
}
