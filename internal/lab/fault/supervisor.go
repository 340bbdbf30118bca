package fault

import (
	"context"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RegisterSupervisor lets the admin and the gateways use injector from other processes.
func RegisterSupervisor(server grpc.ServiceRegistrar, injector Injector) {
	pb.RegisterSupervisorServiceServer(server, &supervisorServer{injector: injector})
}

type supervisorServer struct {
	pb.UnimplementedSupervisorServiceServer
	injector Injector
}

func (s *supervisorServer) StartFault(ctx context.Context, request *pb.StartFaultRequest) (*pb.StartFaultResponse, error) {
	if err := auth.RequireRole(ctx, config.RoleAdmin, config.RoleGateway); err != nil {
		return nil, err
	}
	// A gateway that asks for its own end must not cancel the fault by ending.
	injection, err := s.injector.StartFault(context.WithoutCancel(ctx), Fault{
		Action:     Action(request.Action),
		Target:     request.Target,
		DurationMS: request.DurationMs,
		ValueMS:    request.ValueMs,
		Percent:    request.Percent,
	})
	return &pb.StartFaultResponse{FaultId: injection.ID, Nodes: formatNodeIDs(injection.Nodes)}, err
}

func (s *supervisorServer) EndFault(ctx context.Context, request *pb.EndFaultRequest) (*pb.EndFaultResponse, error) {
	if err := auth.RequireRole(ctx, config.RoleAdmin, config.RoleGateway); err != nil {
		return nil, err
	}
	return &pb.EndFaultResponse{}, s.injector.EndFault(ctx, request.FaultId)
}

// NewSupervisorClient returns the Injector that a supervisor serves.
func NewSupervisorClient(connection grpc.ClientConnInterface) Injector {
	return supervisorClient{client: pb.NewSupervisorServiceClient(connection)}
}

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
	if err != nil {
		return Injection{}, err
	}
	injection := Injection{ID: response.FaultId, Nodes: make([]config.NodeID, len(response.Nodes))}
	for index, name := range response.Nodes {
		if injection.Nodes[index], err = config.ParseNodeID(name); err != nil {
			return Injection{}, err
		}
	}
	return injection, nil
}

func (c supervisorClient) EndFault(ctx context.Context, id uint64) error {
	_, err := c.client.EndFault(ctx, &pb.EndFaultRequest{FaultId: id})
	return err
}
