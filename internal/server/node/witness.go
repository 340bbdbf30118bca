package node

import (
	"context"
	"sync"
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
	// watermarks is nil unless the node is a ledger's replica. It is set before the node serves.
	watermarks watermarkReader

	mutex sync.Mutex
	clock core.SteadyClock
	// commits holds, by group, the bound that has come with the replies to this process.
	commits map[config.NodeID]core.CommitBound
}

func newWitnessServer(environment *Environment) *witnessServer {
	server := &witnessServer{environment: environment, commits: map[config.NodeID]core.CommitBound{}}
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

func (s *witnessServer) observeCommit(group config.NodeID, committed core.CommitBound) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.commits[group] = s.commits[group].Merge(committed)
}

// GetWitnessReport implements the witness service.
func (s *witnessServer) GetWitnessReport(ctx context.Context, _ *pb.GroupEmpty) (*pb.WitnessReport, error) {
	caller, err := auth.GetPeerIdentity(ctx)
	if err != nil {
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
	var watermark core.CommitBound
	member, isReplaying := s.environment.replica, false
	if s.watermarks != nil && caller.Role == config.RoleLedger && caller.Group <= config.MaxLedgerCount {
		// The fence does not matter: what the replica applies was committed.
		progress := member.GetStatus()
		isReplaying = progress.Fenced && progress.AppliedIndex < progress.CommitIndex
		member.WithState(func() { watermark.TimeMS = s.watermarks.GetWatermarkMS(caller.Group) })
	}
	s.mutex.Lock()
	report := watermark.Merge(s.commits[config.NodeID{Role: caller.Role, Group: caller.Group}]).BuildReport()
	s.mutex.Unlock()
	report.SteadyTimeNs, report.IsReplaying = int64(s.readSteadyTime()), isReplaying
	if member != nil {
		if median := member.GetMedianTime(); median != 0 {
			report.SteadyTimeNs, report.IsGroupTime = int64(median), true
		}
	}
	return report, nil
}
