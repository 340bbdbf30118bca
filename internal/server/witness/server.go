package witness

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// WatermarkReader is the state machine of a ledger.
type WatermarkReader interface {
	GetWatermarkMS(sourceLedger uint32) int64
}

// Config describes the node of a Server.
type Config struct {
	ClusterID, DataDirectory string
	// MemoryPath, unless empty, is a file on a tmpfs that keeps the commits across a crash of the process.
	MemoryPath string
	// KeepsMemoryFile keeps that file after a stop too, as the proof that the machine has not rebooted.
	KeepsMemoryFile bool
	// GetClockOffset, which may be nil, is added to the wall clock.
	GetClockOffset func() time.Duration
	// IsTimeSourcePending, which may be nil, is replica.IsTimeSourcePending.
	IsTimeSourcePending func() bool
	Logger              *slog.Logger
}

// Server tells a restarted group what this node knows of its commits, and of the time.
type Server struct {
	pb.UnimplementedWitnessServiceServer
	// Replica is nil unless the node has one. It is set before the Server is called.
	Replica *replica.Node
	// Watermarks is nil unless the node is a ledger's replica. It is set before the replica starts.
	Watermarks WatermarkReader

	config    Config
	startTime time.Time
	// watermarkHistories is indexed by ledger. The replica's state lock guards it.
	watermarkHistories [config.MaxLedgerCount + 1]timeHistory
	appliedTimeMS      atomic.Int64
	file               *commitFile

	mutex sync.Mutex
	clock core.SteadyClock
	// wasTimeSourcePending is the result of Config.IsTimeSourcePending before the last reading of the wall clock.
	wasTimeSourcePending bool
	// commits holds, by group, what has come with its replies, records and commands to this process.
	commits map[string]witnessedCommits
}

type witnessedCommits struct {
	latest  core.CommitBound
	history timeHistory
}

// NewServer loads the commits that earlier runs of the node have saved.
func NewServer(serverConfig Config) *Server {
	server := &Server{config: serverConfig, startTime: time.Now(), commits: map[string]witnessedCommits{}}
	server.file = loadCommitFile(serverConfig.DataDirectory, serverConfig.MemoryPath, serverConfig.ClusterID, serverConfig.Logger)
	server.file.keepsMemoryFile = serverConfig.KeepsMemoryFile
	server.restartClock()
	return server
}

// SavePeriodically writes the observed commits to the data directory each second, and when ctx ends.
func (s *Server) SavePeriodically(ctx context.Context) error { return s.file.savePeriodically(ctx) }

// ObserveTermID implements replica.ClientConfig.OnTermID for group.
func (s *Server) ObserveTermID(group string, term, termID uint64) {
	s.file.observeTerm(group, term, termID)
}

// ListCommits implements replica.Config.ListWitnessedCommits.
func (s *Server) ListCommits() []*pb.GroupCommit { return s.file.listCommits() }

// ObserveLoggedCommits implements replica.Config.OnWitnessedCommits.
func (s *Server) ObserveLoggedCommits(commits []*pb.GroupCommit) { s.file.loadCommits(commits) }

// GetAppliedTimeMS returns the last argument of ObserveEntry, or 0.
func (s *Server) GetAppliedTimeMS() int64 { return s.appliedTimeMS.Load() }

func (s *Server) readClocks() core.Instant {
	now := time.Now()
	instant := core.Instant{Monotonic: now.Sub(s.startTime), Wall: time.Duration(now.UnixNano())}
	if getOffset := s.config.GetClockOffset; getOffset != nil {
		instant.Wall += getOffset()
	}
	return instant
}

// UpdateClock returns the node's steady clock. It is called about once a second.
func (s *Server) UpdateClock() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.wasTimeSourcePending {
		s.restartClock()
	}
	return s.clock.Update(s.readClocks())
}

// restartClock adopts the wall clock. It is repeated until the first correction after a boot, because the steady clock
// would otherwise keep the error of the hardware clock.
func (s *Server) restartClock() {
	s.wasTimeSourcePending = s.config.IsTimeSourcePending != nil && s.config.IsTimeSourcePending()
	s.clock = core.NewSteadyClock(s.readClocks())
}

// ObserveCommit records that group has committed an entry, before the node acts on it.
func (s *Server) ObserveCommit(group string, committed core.CommitBound) {
	s.file.observeCommit(group, committed)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	commits := s.commits[group]
	commits.latest = commits.latest.Merge(committed)
	commits.history.addTime(witnessedTime{timeMS: committed.TimeMS})
	s.commits[group] = commits
}

// ObserveEntry runs under the replica's state lock, before the role acts on the entry of timeMS.
func (s *Server) ObserveEntry(timeMS int64) {
	s.appliedTimeMS.Store(timeMS)
	if s.Watermarks == nil {
		return
	}
	for ledger := uint32(1); ledger <= config.MaxLedgerCount; ledger++ {
		s.watermarkHistories[ledger].addTime(witnessedTime{timeMS: s.Watermarks.GetWatermarkMS(ledger), learnedAtMS: timeMS})
	}
}

// findEarlierWatermarkMS returns the last time that a watermark of ledger covers, or 0. The watermark itself is 1 ms
// after an entry if its relay was truncated. The caller holds the replica's state lock.
func (s *Server) findEarlierWatermarkMS(ledger uint32, beforeMS, learnedByMS int64) int64 {
	return max(s.watermarkHistories[ledger].findEarlierTimeMS(beforeMS, learnedByMS)-1, 0)
}

// GetWitnessReport implements the witness service.
func (s *Server) GetWitnessReport(ctx context.Context, query *pb.WitnessQuery) (*pb.WitnessReport, error) {
	caller, err := auth.GetPeerIdentity(ctx)
	if err != nil {
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
	var watermark core.CommitBound
	var earlierTimeMS int64
	member, isReplaying := s.Replica, false
	if s.Watermarks != nil && caller.Role == config.RoleLedger && caller.Group <= config.MaxLedgerCount {
		// The fence does not matter: what the replica applies was committed.
		progress := member.GetStatus()
		isReplaying = progress.Fenced && progress.AppliedIndex < progress.CommitIndex
		// A truncated relay can end at a timeout that the source has fired inside the gap, after its restart.
		restartedAtMS := member.GetTimeMS() - query.GetRestartAgeMs()
		member.WithState(func() {
			watermark.TimeMS = s.Watermarks.GetWatermarkMS(caller.Group)
			earlierTimeMS = s.findEarlierWatermarkMS(caller.Group, query.GetRestartTimeMs(), restartedAtMS)
		})
	}
	s.mutex.Lock()
	commits := s.commits[caller.GetGroupName()]
	report := watermark.Merge(commits.latest).BuildReport()
	report.EarlierTimeMs = max(earlierTimeMS, commits.history.findEarlierTimeMS(query.GetRestartTimeMs(), 0))
	s.mutex.Unlock()
	report.SavedCommit, report.Terms = s.file.getLoadedCommit(caller.GetGroupName()), s.file.listTerms(caller.GetGroupName())
	report.ReplacedCommit = s.file.findReplacedCommit(caller.GetGroupName(), query.GetRestartTimeMs())
	report.SteadyTimeNs, report.IsReplaying = int64(s.UpdateClock()), isReplaying
	report.WallTimeNs = int64(s.readClocks().Wall)
	report.RecordingSinceMs, report.InMemorySinceMs = s.file.recordingSinceMS, s.file.inMemorySinceMS
	if member != nil {
		if median := member.GetMedianTime(); median != 0 {
			report.SteadyTimeNs, report.IsGroupTime = int64(median), true
		}
	}
	return report, nil
}
