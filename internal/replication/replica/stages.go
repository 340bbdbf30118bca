package replica

import (
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/stage"
)

// stageMeters measures the serial stages of a replica. A ledger's workers count as apply, which waits for them.
type stageMeters struct {
	raft, log, apply, snapshot stage.Meter
	// takenTaskCount is the number of unfinished tasks that have left Node.tasks.
	takenTaskCount atomic.Int64
}

// ListStages returns the load of each stage of the replica and its store.
func (n *Node) ListStages() []stage.Load {
	m := &n.stages
	log := m.log.GetLoad("log", n.writes.getLength())
	log.WrittenBytes = n.store.Log.GetWrittenBytes()
	return append(n.store.ListStages(), log, m.raft.GetLoad("raft", 0), m.snapshot.GetLoad("snapshot", 0),
		m.apply.GetLoad("apply", n.tasks.getLength()+int(m.takenTaskCount.Load())))
}
