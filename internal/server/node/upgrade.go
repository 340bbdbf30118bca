package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (s *adminServer) RaiseVersion(ctx context.Context, _ *pb.RaiseVersionRequest) (*pb.RaiseVersionResponse, error) {
	if err := auth.RequireRole(ctx, config.RoleAdmin); err != nil {
		return nil, err
	}
	if s.environment.replica == nil {
		return nil, status.Errorf(codes.InvalidArgument, "%s is not a replica", s.environment.ID)
	}
	if err := s.environment.replica.RaiseVersion(); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &pb.RaiseVersionResponse{}, nil
}
