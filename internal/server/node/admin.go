package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cervane/cervane/internal/base/version"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/witness"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	errStopRequested = errors.New("the admin requested a stop")
	errStarting      = errors.New(witness.StartingReason)
)

func (e *Environment) registerAdminServices() {
	pb.RegisterAdminServiceServer(e.Server, &adminServer{environment: e})
	pb.RegisterWitnessServiceServer(e.Server, e.witness)
	if e.options.EnableFaults {
		e.Logger.Warn("this node accepts injected faults")
		pb.RegisterFaultServiceServer(e.Server, &faultServer{faults: e.options.Faults})
	}
}

// getReadiness returns why the node cannot do its job now, or nil.
func (e *Environment) getReadiness() error {
	if e.suspension != nil {
		return e.suspension
	}
	if !e.isStarted.Load() {
		return errStarting
	}
	if e.ctx.Err() != nil {
		return errors.New("stopping")
	}
	if expiry := e.Credentials.GetExpiry(); time.Now().After(expiry) {
		return fmt.Errorf(`its certificate expired at %s, so new connections fail; run "cervane cluster rotate"`,
			expiry.UTC().Format(time.RFC3339))
	}
	if e.replica != nil {
		status := e.replica.GetStatus()
		if err := checkFence(e.ID, status); err != nil {
			return err
		}
		if status.LeaderId == 0 {
			return e.replica.ExplainMissingLeader()
		}
		if err := e.replica.CheckProgress(); err != nil {
			return err
		}
	}
	if err := e.settings.getMismatch(); err != nil {
		return err
	}
	if e.checkReadiness != nil {
		return e.checkReadiness()
	}
	return nil
}

type adminServer struct {
	pb.UnimplementedAdminServiceServer
	environment *Environment
}

func (s *adminServer) GetNodeStatus(ctx context.Context, _ *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	if err := auth.RequireRole(ctx, config.RoleAdmin); err != nil {
		return nil, err
	}
	e := s.environment
	status := &pb.NodeStatus{
		Name:                   e.ID.String(),
		Version:                version.Get(),
		Leader:                 e.isActive != nil && e.isActive(),
		ProcessId:              int64(os.Getpid()),
		StartedAtMs:            e.startTime.UnixMilli(),
		ResidentBytes:          getResidentBytes(),
		CredentialsFingerprint: e.Credentials.GetFingerprint(),
		SupportedVersion:       machine.NewestVersion,
		IsSuspended:            e.suspension != nil,
		Stages:                 e.listStages(),
		FileSettings:           e.settings.listFileValues(),
		Shortages:              e.shortages.GetReasons(),
	}
	if e.isStarted.Load() && e.describeRefusals != nil {
		status.WriteRefusals = e.describeRefusals()
	}
	if err := e.getReadiness(); err != nil {
		status.NotReadyReason = err.Error()
	}
	if e.replica != nil {
		member := e.replica.GetStatus()
		status.Archive = member.Archive
		status.Leader = member.Role == pb.MemberRole_MEMBER_ROLE_LEADER
		status.AppliedVersion = member.Version
		status.Term, status.CommitIndex, status.AppliedIndex = member.Term, member.CommitIndex, member.AppliedIndex
		status.AwaitedMemberIds, status.AcceptedLosses = member.AwaitedMemberIds, member.AcceptedLosses
		status.AwaitsBootstrap, status.UsesArchiveCopy = member.AwaitsBootstrap, member.IsRebuilding || member.DependsOnProvenCopy
		status.AppliedTimeMs, status.AwaitsPredecessor = member.TimeMs, member.AwaitsPredecessor
	}
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return nil, err
	}
	status.CpuSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	return status, nil
}

func (s *adminServer) StopNode(ctx context.Context, _ *pb.StopNodeRequest) (*pb.StopNodeResponse, error) {
	if err := auth.RequireRole(ctx, config.RoleAdmin); err != nil {
		return nil, err
	}
	s.environment.cancel(errStopRequested)
	return &pb.StopNodeResponse{}, nil
}

// getResidentBytes returns 0 on a system without /proc.
func getResidentBytes() int64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	statistics, err := process.Stat()
	if err != nil {
		return 0
	}
	return int64(statistics.ResidentMemory())
}
