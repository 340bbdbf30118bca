package node

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// watermarkReader is the state machine of a ledger.
type watermarkReader interface {
	GetWatermarkMS(sourceLedger uint32) int64
}

// witnessServer tells a restarted group what this node knows of its commits, and of the time.
type witnessServer struct {
	pb.UnimplementedWitnessServiceServer
	environment *Environment
	// watermarks is nil unless the node is a ledger's replica. It is set before the replica starts.
	watermarks watermarkReader
	// watermarkHistories is indexed by ledger. The replica's state lock guards it.
	watermarkHistories [config.MaxLedgerCount + 1]witnessHistory
	// entryTimes has the same lock, and is empty unless the node is a ledger's replica.
	entryTimes    entryTimes
	appliedTimeMS atomic.Int64
	file          *witnessFile

	mutex sync.Mutex
	clock core.SteadyClock
	// commits holds, by group, what has come with its replies, records and commands to this process.
	commits map[string]witnessedCommits
}

type witnessedCommits struct {
	latest  core.CommitBound
	history witnessHistory
}

func newWitnessServer(environment *Environment) *witnessServer {
	server := &witnessServer{environment: environment, commits: map[string]witnessedCommits{}}
	memoryPath := GetRecordPath(witnessFileName+environment.Cluster.ID, environment.ID, environment.node.Generation)
	if !isTmpfs(filepath.Dir(memoryPath)) {
		// A write to a disk would delay each reply.
		memoryPath = ""
	}
	server.file = loadWitnessFile(environment.file.DataDirectory, memoryPath, environment.Cluster.ID, environment.Logger)
	server.clock = core.NewSteadyClock(server.readClocks())
	return server
}

func (s *witnessServer) readClocks() core.Instant {
	now := time.Now()
	instant := core.Instant{Monotonic: now.Sub(s.environment.startTime), Wall: time.Duration(now.UnixNano())}
	if getOffset := s.environment.getReplicaFaults().GetClockOffset; getOffset != nil {
		instant.Wall += getOffset()
	}
	return instant
}

func (s *witnessServer) readSteadyTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.clock.Update(s.readClocks())
}

func (s *witnessServer) observeCommit(group string, committed core.CommitBound) {
	s.file.observeCommit(group, committed)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	commits := s.commits[group]
	commits.latest = commits.latest.Merge(committed)
	commits.history.addTime(witnessedTime{timeMS: committed.TimeMS})
	s.commits[group] = commits
}

// observeEntry runs under the replica's state lock, before the role acts on the entry of timeMS.
func (s *witnessServer) observeEntry(timeMS int64) {
	s.appliedTimeMS.Store(timeMS)
	if s.watermarks == nil {
		return
	}
	s.entryTimes.addTime(timeMS)
	for ledger := uint32(1); ledger <= config.MaxLedgerCount; ledger++ {
		s.watermarkHistories[ledger].addTime(witnessedTime{s.watermarks.GetWatermarkMS(ledger), timeMS})
	}
}

// findEarlierWatermarkMS returns the last time that a watermark of ledger covers, or 0. The watermark itself is 1 ms
// after an entry if its relay was truncated. The caller holds the replica's state lock.
func (s *witnessServer) findEarlierWatermarkMS(ledger uint32, beforeMS, learnedByMS int64) int64 {
	return max(s.watermarkHistories[ledger].findEarlierTimeMS(beforeMS, learnedByMS)-1, 0)
}

// GetWitnessReport implements the witness service.
func (s *witnessServer) GetWitnessReport(ctx context.Context, query *pb.WitnessQuery) (*pb.WitnessReport, error) {
	caller, err := auth.GetPeerIdentity(ctx)
	if err != nil {
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
	var watermark core.CommitBound
	var earlierTimeMS int64
	member, isReplaying := s.environment.replica, false
	if s.watermarks != nil && caller.Role == config.RoleLedger && caller.Group <= config.MaxLedgerCount {
		// The fence does not matter: what the replica applies was committed.
		progress := member.GetStatus()
		isReplaying = progress.Fenced && progress.AppliedIndex < progress.CommitIndex
		// A lagging watermark from a replica of release 0.3.0 need not be the time of an entry.
		restartedAtMS := member.GetTimeMS() - query.GetRestartAgeMs()
		member.WithState(func() {
			watermark.TimeMS = s.watermarks.GetWatermarkMS(caller.Group)
			earlierTimeMS = s.findEarlierWatermarkMS(caller.Group, query.GetRestartTimeMs(), restartedAtMS)
		})
	}
	s.mutex.Lock()
	commits := s.commits[caller.GetGroupName()]
	report := watermark.Merge(commits.latest).BuildReport()
	report.EarlierTimeMs = max(earlierTimeMS, commits.history.findEarlierTimeMS(query.GetRestartTimeMs(), 0))
	s.mutex.Unlock()
	report.SavedCommit, report.Terms = s.file.loaded[caller.GetGroupName()], s.file.listTerms(caller.GetGroupName())
	report.SteadyTimeNs, report.IsReplaying = int64(s.readSteadyTime()), isReplaying
	if member != nil {
		if median := member.GetMedianTime(); median != 0 {
			report.SteadyTimeNs, report.IsGroupTime = int64(median), true
		}
	}
	return report, nil
}
