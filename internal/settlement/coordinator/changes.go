package coordinator

import (
	"cmp"
	"maps"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Changes is the committed state that a Driver follows.
type Changes struct {
	Shard, ShardCount int
	// TimeMS is the shard's clock at the last applied entry.
	TimeMS int64
	// Policy and Admission are nil until the first leader has logged them.
	Policy    *pb.CoordinatorPolicy
	Admission *pb.AdmissionConditions
	// Records holds each new version of a record, in commit order.
	Records []*pb.CycleRecord
}

// BeginChanges starts collecting changes for a new Driver, and returns the
// current state as its first input. Until EndChanges, queries call inspect, if
// it is not nil, for each cycle in flight; see Driver.Inspect. They do so
// concurrently with Apply.
//
// The collection is bounded: without the Driver, no cycle finishes, and
// admission stops at the limit of cycles in flight.
func (m *Machine) BeginChanges(inspect func(cycle *pb.Cycle)) Changes {
	m.isFollowed, m.inspect = true, inspect
	m.changes = sortRecords(m.listRecords())
	return m.TakeChanges()
}

// TakeChanges returns what was committed since the previous call.
func (m *Machine) TakeChanges() Changes {
	changes := Changes{
		Shard: m.shard, ShardCount: m.shardCount,
		TimeMS: m.timeMS, Policy: m.policy, Admission: m.admission, Records: m.changes,
	}
	m.changes = nil
	return changes
}

// EndChanges stops the collection when the replica ceases to be the leader.
func (m *Machine) EndChanges() {
	m.isFollowed, m.inspect, m.changes = false, nil, nil
}

// listRecords returns the records in no particular order.
func (m *Machine) listRecords() []*pb.CycleRecord {
	return slices.AppendSeq(make([]*pb.CycleRecord, 0, len(m.records)), maps.Values(m.records))
}

func sortRecords(records []*pb.CycleRecord) []*pb.CycleRecord {
	slices.SortFunc(records, func(left, right *pb.CycleRecord) int {
		return cmp.Compare(left.Sequence, right.Sequence)
	})
	return records
}
