package machine

import "io"

// A version names the commands that the state machines understand and the rules
// by which they apply them. Every change of either needs a new one, and takes
// effect only in entries of that version. rules.go names each rule. See journal/decisions/state-machine-versions.md.
const (
	// OldestVersion is the first version that the state machines implement. A Migration covers the earlier one.
	OldestVersion = 2
	// PreviousVersion is that of the previous release, the only one whose nodes can run beside this build's.
	// A group reaches it by itself, and leaves it only when the operator finishes the upgrade.
	PreviousVersion = 7
	// NewestVersion is the last version that they implement.
	NewestVersion = 8
)

// Rewriter is implemented by the History that Migration.Convert receives.
type Rewriter interface {
	// RewriteRecords replaces each retained record of stream, in order, with a non-empty
	// result of convert, whose ownership it takes. Cursors and times stay.
	RewriteRecords(stream Stream, convert func(cursor uint64, record []byte) ([]byte, error)) error
}

// Migration stands in for a StateMachine until the first entry of OldestVersion.
type Migration interface {
	// Restore replaces the earlier version's state with a snapshot of that version.
	Restore(reader io.Reader) error
	// Apply executes an entry of the earlier version, by that version's rules.
	Apply(entry *Entry, history History)
	// Convert moves the state into the StateMachine, and adds to history what that
	// needs in order to answer for the past. It runs once, at the same entry on every replica.
	Convert(past HistoryReader, history History) error
}
