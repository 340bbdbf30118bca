package fault

import (
	"context"
	"fmt"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RegisterSupervisor lets the admin and the gateways inject faults into local.
func RegisterSupervisor(server grpc.ServiceRegistrar, local *cluster.Local) {
	controller := NewController(local.Config.Settings, local, local)
	controller.getSettings = local.GetSupervisedSettings
	pb.RegisterSupervisorServiceServer(server, &supervisorServer{controller: controller})
}

// NewInjector returns the supervisor of a local cluster that has one. Otherwise
// it returns a new Controller, for the faults that act inside a node.
func NewInjector(access *cluster.Access) Injector {
	if connection := access.GetSupervisorConnection(); connection != nil {
		return supervisorClient{client: pb.NewSupervisorServiceClient(connection)}
	}
	return NewController(access.Config.Settings, access, nil)
}

type supervisorServer struct {
	pb.UnimplementedSupervisorServiceServer
	controller *Controller
	// starts holds a memoized func() (Injection, error) for each encoded request with an ID that has not failed.
	starts sync.Map
}

func (s *supervisorServer) StartFault(
	ctx context.Context, request *pb.StartFaultRequest,
) (*pb.StartFaultResponse, error) {
	if err := auth.RequireRole(ctx, config.RoleAdmin, config.RoleGateway); err != nil {
		return nil, err
	}
	fault := Fault{
		Action:     Action(request.Action),
		Target:     request.Target,
		DurationMS: request.DurationMs,
		ValueMS:    request.ValueMs,
		Percent:    request.Percent,
	}
	if err := fault.Validate(s.controller.getSettings()); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	requestKey := request.String()
	startOnce := sync.OnceValues(func() (Injection, error) {
		// A gateway that asks for its own end must not cancel the fault by ending.
		injection, err := s.controller.StartFault(context.WithoutCancel(ctx), fault)
		if err != nil {
			s.starts.Delete(requestKey)
		}
		return injection, err
	})
	if request.RequestId != "" {
		stored, _ := s.starts.LoadOrStore(requestKey, startOnce)
		startOnce = stored.(func() (Injection, error))
	}
	injection, err := startOnce()
	return &pb.StartFaultResponse{FaultId: injection.ID, Nodes: formatNodeIDs(injection.Nodes)}, err
}

func (s *supervisorServer) EndFault(ctx context.Context, request *pb.EndFaultRequest) (*pb.EndFaultResponse, error) {
	if err := auth.RequireRole(ctx, config.RoleAdmin, config.RoleGateway); err != nil {
		return nil, err
	}
	return &pb.EndFaultResponse{}, s.controller.EndFault(ctx, request.FaultId)
}

// supervisorClient is the Injector that a supervisor serves.
type supervisorClient struct {
	client pb.SupervisorServiceClient
}

func (c supervisorClient) StartFault(ctx context.Context, fault Fault) (Injection, error) {
	response, err := c.client.StartFault(ctx, &pb.StartFaultRequest{
		Action:     string(fault.Action),
		Target:     fault.Target,
		DurationMs: fault.DurationMS,
		ValueMs:    fault.ValueMS,
		Percent:    fault.Percent,
	})
	if status.Code(err) == codes.DeadlineExceeded {
		// Callers recognize a target without a leader by this error, which gRPC does not preserve.
		err = fmt.Errorf("%w: %w", context.DeadlineExceeded, err)
	}
	if err != nil {
		return Injection{}, err
	}
	injection := Injection{ID: response.FaultId, Nodes: make([]config.NodeID, len(response.Nodes))}
	for index, name := range response.Nodes {
		injection.Nodes[index], err = config.ParseNodeID(name)
		if err != nil {
			return Injection{}, err
		}
	}
	return injection, nil
}

func (c supervisorClient) EndFault(ctx context.Context, id uint64) error {
	_, err := c.client.EndFault(ctx, &pb.EndFaultRequest{FaultId: id})
	return err
}
