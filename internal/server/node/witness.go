package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// witnessTimeout bounds the delay that a silent witness adds to the start of a group.
	witnessTimeout = 2 * time.Second
	// witnessLedgerCount bounds the handshakes of a cluster's start. Every ledger has a watermark of every other.
	witnessLedgerCount = 2
	replayPollInterval = 10 * time.Millisecond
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
	if s.watermarks != nil && caller.Role == config.RoleLedger && caller.Group <= config.MaxLedgerCount {
		watermark.TimeMS = s.readWatermarkMS(ctx, caller.Group)
	}
	s.mutex.Lock()
	report := watermark.Merge(s.commits[config.NodeID{Role: caller.Role, Group: caller.Group}]).BuildReport()
	s.mutex.Unlock()
	report.SteadyTimeNs = int64(s.readSteadyTime())
	if member := s.environment.replica; member != nil {
		if median := member.GetMedianTime(); median != 0 {
			report.SteadyTimeNs, report.IsGroupTime = int64(median), true
		}
	}
	return report, nil
}

// readWatermarkMS lets a replica that has just started replay its log, for up to half of witnessTimeout. Its fence does
// not matter: what it applies was committed.
func (s *witnessServer) readWatermarkMS(ctx context.Context, sourceLedger uint32) (watermarkMS int64) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout/2)
	defer cancel()
	member := s.environment.replica
	isReplaying := func() bool {
		progress := member.GetStatus()
		return progress.Fenced && progress.AppliedIndex < progress.CommitIndex
	}
	for isReplaying() {
		if !wait.SleepUnlessDone(ctx, replayPollInterval) {
			break
		}
	}
	member.WithState(func() { watermarkMS = s.watermarks.GetWatermarkMS(sourceLedger) })
	return watermarkMS
}

// listWitnesses returns the replicas of the next ledgers, and every other node outside the group of own.
func listWitnesses(settings config.Settings, own config.NodeID) []config.NodeID {
	return slices.DeleteFunc(settings.ListNodeIDs(), func(id config.NodeID) bool {
		if id.Role == own.Role && id.Group == own.Group {
			return true
		}
		distance := (int(id.Group) - int(own.Group)%settings.LedgerCount + settings.LedgerCount) % settings.LedgerCount
		return id.Role == config.RoleLedger && distance > witnessLedgerCount
	})
}

// queryWitnesses returns the latest commit that a witness knows, and the median of the witnesses' clocks. Those of
// running groups take precedence, because cycles need the groups' clocks to agree.
func (e *Environment) queryWitnesses(ctx context.Context) *pb.WitnessReport {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	var (
		calls                      sync.WaitGroup
		mutex                      sync.Mutex
		committed                  core.CommitBound
		clockOffsets, groupOffsets []time.Duration
	)
	for _, id := range listWitnesses(e.network.GetCluster().Settings, e.ID) {
		calls.Go(func() {
			connection := e.network.NewConnection(id)
			defer connection.Close()
			// Only a ledger knows anything after its own restart, so only a ledger is awaited.
			report, err := pb.NewWitnessServiceClient(connection).GetWitnessReport(ctx, &pb.GroupEmpty{},
				grpc.WaitForReady(id.Role == config.RoleLedger && e.ID.Role == config.RoleLedger))
			if err != nil {
				e.Logger.Debug("witness does not answer", "witness", id, "error", err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			committed = committed.Merge(core.GetCommitBound(report))
			offset := time.Duration(report.SteadyTimeNs) - time.Since(e.startTime)
			clockOffsets = append(clockOffsets, offset)
			if report.IsGroupTime {
				groupOffsets = append(groupOffsets, offset)
			}
		})
	}
	calls.Wait()
	merged := committed.BuildReport()
	if len(groupOffsets) > 0 {
		clockOffsets = groupOffsets
	}
	if len(clockOffsets) > 0 {
		slices.Sort(clockOffsets)
		merged.SteadyTimeNs = int64(clockOffsets[(len(clockOffsets)-1)/2] + time.Since(e.startTime))
	}
	return merged
}
