package finder

import (
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
)

// nameTable numbers the participants of all ledgers in order of first use. It is safe for concurrent use.
type nameTable struct {
	mutex sync.Mutex
	set   compact.StringSet
}

func (t *nameTable) internName(name string) int32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	participant, _ := t.set.AddString(name)
	return participant
}

// findName returns the number of a participant, or compact.None.
func (t *nameTable) findName(name string) int32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.set.FindString(name)
}

// getList returns the names so far.
func (t *nameTable) getList() compact.StringList {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.set.StringList
}

func (f *Finder) getName(participant int32) string {
	return f.names.getList().GetString(participant)
}

// findParticipant returns the number of a participant that the view contains, or compact.None.
func (f *Finder) findParticipant(name string) int32 {
	if participant := f.names.findName(name); int(participant) < f.graph.GetParticipantCount() {
		return participant
	}
	return compact.None
}
