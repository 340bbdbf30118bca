package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// servedFileName, beside the node's file, says that a successor has caught up. Without it, an empty data directory
// would stand for a predecessor's commits that the node has never received.
const servedFileName = "served"

func (e *Environment) describeServedFile() (path, content string) {
	return filepath.Join(filepath.Dir(e.options.ConfigFile), servedFileName),
		fmt.Sprintf("cluster_id=%s node=%s generation=%d\n", e.Cluster.ID, e.ID, e.node.Generation)
}

func (e *Environment) hasServed() bool {
	path, expected := e.describeServedFile()
	actual, _ := os.ReadFile(path)
	return string(actual) == expected
}

func (e *Environment) markServed() {
	if e.node.Generation == 0 || e.hasServed() {
		return
	}
	path, content := e.describeServedFile()
	if err := atomicfile.Write(path, []byte(content)); err != nil {
		e.Logger.Warn("cannot record that the successor has caught up", "path", path, "error", err)
	}
}

// successorTracker implements replica.Successors. It gives the network the cluster file, in which the successors that
// peers have reported replace their predecessors.
type successorTracker struct {
	environment *Environment
	successors  atomic.Pointer[[]*pb.MemberSuccessor]

	mutex sync.Mutex
	file  *config.Cluster
	// adopted holds, by member ID, the latest successor that a peer has reported before the file had it.
	adopted map[uint64]*pb.MemberSuccessor
}

func newSuccessorTracker(environment *Environment) *successorTracker {
	tracker := &successorTracker{environment: environment, adopted: map[uint64]*pb.MemberSuccessor{}}
	tracker.observeFile(environment.Cluster)
	return tracker
}

func (t *successorTracker) observeFile(cluster *config.Cluster) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.file = cluster
	t.publishCluster()
}

// ListSuccessors implements replica.Successors.
func (t *successorTracker) ListSuccessors() []*pb.MemberSuccessor { return *t.successors.Load() }

// AdoptSuccessors implements replica.Successors.
func (t *successorTracker) AdoptSuccessors(reported []*pb.MemberSuccessor) {
	if !slices.ContainsFunc(reported, t.isNew) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, successor := range reported {
		if t.isNew(successor) {
			t.environment.Logger.Warn("a peer reports a replacement that the cluster file lacks",
				"member_id", successor.MemberId, "generation", successor.Generation, "address", successor.Address)
			t.adopted[successor.MemberId] = proto.CloneOf(successor)
		}
	}
	t.publishCluster()
	t.environment.network.CloseRetiredConnections()
}

func (t *successorTracker) isNew(reported *pb.MemberSuccessor) bool {
	return !slices.ContainsFunc(t.ListSuccessors(), func(known *pb.MemberSuccessor) bool {
		return known.MemberId == reported.MemberId && known.Generation >= reported.Generation
	})
}

// publishCluster needs t.mutex.
func (t *successorTracker) publishCluster() {
	own, merged := t.environment.ID, *t.file
	merged.Nodes = slices.Clone(merged.Nodes)
	var successors []*pb.MemberSuccessor
	for index := range merged.Nodes {
		node := &merged.Nodes[index]
		if node.ID.Role != own.Role || node.ID.Group != own.Group {
			continue
		}
		adopted := t.adopted[uint64(node.ID.Member)]
		isAdopted := adopted.GetGeneration() > node.Generation
		if isAdopted {
			node.Generation, node.Address = adopted.Generation, adopted.Address
		}
		if node.Generation > 0 {
			successors = append(successors, &pb.MemberSuccessor{
				MemberId: uint64(node.ID.Member), Generation: node.Generation, Address: node.Address,
				IsAdopted: isAdopted,
			})
		}
	}
	t.successors.Store(&successors)
	t.environment.network.SetCluster(&merged)
}
