package coordinator

import (
	"cmp"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Changes is the committed state that a driver.Driver follows.
type Changes struct {
	Shard int
	// TimeMS is the shard's clock at the last applied entry.
	TimeMS int64
	// LossAcceptedBeforeMS and Version are those of the same entry.
	LossAcceptedBeforeMS int64
	Version              uint8
	// Policy and Admission are nil until the first leader has logged them.
	Policy    *pb.CoordinatorPolicy
	Admission *pb.AdmissionConditions
	// Records holds each new version of a record, in commit order. It is valid until the next TakeChanges.
	Records []Record
}

// BeginChanges starts collecting changes for a new Driver, and returns the
// current state as its first input. Until EndChanges, queries call inspect, if
// it is not nil, for each cycle in flight; see Driver.Inspect. They do so
// concurrently with Apply.
//
// The collection is bounded: without the Driver, no cycle finishes, and
// admission stops at the limit of cycles in flight.
func (m *Machine) BeginChanges(inspect func(cycle *pb.Cycle)) Changes {
	view := m.records.captureView()
	defer view.Release()
	m.isFollowed, m.inspect = true, inspect
	m.changes, m.takenChanges = slices.Grow(m.standby[0], m.records.slab.GetCount()), m.standby[1]
	for record := range view.iterateBySequence() {
		m.publishChange(record)
	}
	m.standby = [2][]Record{}
	return m.TakeChanges()
}

// TakeChanges returns what was committed since the previous call.
func (m *Machine) TakeChanges() Changes {
	clear(m.takenChanges)
	m.changes, m.takenChanges = m.takenChanges[:0], m.changes
	return Changes{
		Shard: m.shard, TimeMS: m.timeMS, LossAcceptedBeforeMS: m.lossAcceptedBeforeMS, Version: m.version,
		Policy: m.policy, Admission: m.admission, Records: m.takenChanges,
	}
}

// EndChanges stops the collection when the replica ceases to be the leader.
func (m *Machine) EndChanges() {
	m.isFollowed, m.inspect, m.changes, m.takenChanges = false, nil, nil, nil
}

func (m *Machine) publishChange(record *Record) {
	if m.isFollowed {
		m.changes = append(m.changes, *record)
	}
}

func compareSequences(left, right *Record) int { return cmp.Compare(left.Sequence, right.Sequence) }
