package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Faults is the one path by which injected faults act inside a node. It must be
// safe for concurrent use.
type Faults interface {
	// Set replaces every active fault.
	Set(state *pb.FaultState)

	GetDialOptions(peer config.NodeID) []grpc.DialOption
	GetServerOptions() []grpc.ServerOption
	// DelayConnection applies to the connections that node id dials in a cluster with simulated sites.
	DelayConnection(id, peer config.NodeID, connection net.Conn) net.Conn
	WrapListener(listener net.Listener) net.Listener
	WrapFileSystem(fileSystem vfs.FS) vfs.FS
	// DrawCopyCount returns how many copies of a message to send.
	DrawCopyCount() int
	GetClockOffset() time.Duration
	GetTimeShift() time.Duration
	GetWatcherLag() time.Duration
}

// loadInitialFaults continues the faults that were active before a restart.
func (o Options) loadInitialFaults() error {
	if !o.EnableFaults {
		return nil
	}
	if o.Faults == nil {
		return errors.New("--enable-faults: this program has no fault injection")
	}
	if encoded := os.Getenv(config.FaultStateVariable); encoded != "" {
		var state pb.FaultState
		if err := protojson.Unmarshal([]byte(encoded), &state); err != nil {
			return fmt.Errorf("parse %s: %w", config.FaultStateVariable, err)
		}
		o.Faults.Set(&state)
	}
	return nil
}

func (e *Environment) getFileSystem() vfs.FS {
	if !e.options.EnableFaults {
		return vfs.Default
	}
	return e.options.Faults.WrapFileSystem(vfs.Default)
}

func (e *Environment) getInjectedWatcherLag() time.Duration {
	if !e.options.EnableFaults {
		return 0
	}
	return e.options.Faults.GetWatcherLag()
}

func (e *Environment) getReplicaFaults() replica.Faults {
	if !e.options.EnableFaults {
		return replica.Faults{}
	}
	faults := e.options.Faults
	return replica.Faults{GetClockOffset: faults.GetClockOffset, GetTimeShift: faults.GetTimeShift, GetCopyCount: faults.DrawCopyCount}
}

type faultServer struct {
	pb.UnimplementedFaultServiceServer
	faults Faults
}

func (s *faultServer) SetFaultState(ctx context.Context, state *pb.FaultState) (*pb.SetFaultStateResponse, error) {
	if err := auth.RequireRole(ctx, config.RoleAdmin); err != nil {
		return nil, err
	}
	s.faults.Set(state)
	return &pb.SetFaultStateResponse{}, nil
}
