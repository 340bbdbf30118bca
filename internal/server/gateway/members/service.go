// Package members is the gateway's client of the member registry. It caches the members' names, resolves the names in
// writes, and serves the addition, listing and removal of members.
package members

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strconv"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Service implements the methods of ClearingService that add, list and remove members.
type Service struct {
	groups  *groupclient.Cluster
	members *Directory
	revoker Revoker
	logger  *slog.Logger
}

// NewService returns a service without background work.
func NewService(groups *groupclient.Cluster, directory *Directory, revoker Revoker, logger *slog.Logger) *Service {
	return &Service{groups: groups, members: directory, revoker: revoker, logger: logger}
}

// AddMembers implements ClearingService.
func (s *Service) AddMembers(ctx context.Context, request *pb.AddMembersRequest) (*pb.AddMembersResponse, error) {
	if count := len(request.Participants); count > contract.MaxBatchItems {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
			"participants has %d entries, expected at most %d", count, contract.MaxBatchItems)
	}
	callKey, keyError := BuildCallKey("AddMembers", request.RequestId, request.Participants...)
	if keyError != nil {
		return nil, keyError
	}
	references := make([]Reference, len(request.Participants))
	for index, name := range request.Participants {
		if err := swap.ValidateParticipant(fmt.Sprintf("participants[%d]", index), name); err != nil {
			return nil, err
		}
		references[index] = newAddition(name)
		references[index].callKey = callKey
	}
	checkMember, response := s.members.ResolveMembers(ctx, references), &pb.AddMembersResponse{}
	for index, reference := range references {
		if err := checkMember(reference); err.GetCode() == apierror.Unavailable {
			return nil, err
		} else if err != nil {
			response.Rejections = append(response.Rejections, &pb.MemberRejection{Index: uint32(index), Error: err})
		}
	}
	if err := s.members.finishCall(ctx, callKey); err != nil {
		return nil, err
	}
	access.LogAction(ctx, s.logger, "members added", "member_count", len(references)-len(response.Rejections))
	return response, nil
}

// ListMembers implements ClearingService.
func (s *Service) ListMembers(ctx context.Context, request *pb.ListMembersRequest) (*pb.ListMembersResponse, error) {
	if request.Participant != "" {
		return s.findMember(ctx, request.Participant)
	}
	firstIndex, parseError := strconv.ParseUint(cmp.Or(request.PageToken, "0"), 10, 32)
	if parseError != nil {
		return nil, pb.NewError(apierror.InvalidArgument, "page_token=%.64q is not from ListMembers", request.PageToken)
	}
	if err := s.members.requireImport(ctx); err != nil {
		return nil, err
	}
	kind := &pb.RegistryQuery_MembersFromIndex{MembersFromIndex: uint32(firstIndex)}
	result, err := s.members.ExecuteQuery(ctx, &pb.RegistryQuery{Kind: kind})
	if err != nil {
		return nil, err
	}
	response, nextIndex := &pb.ListMembersResponse{MemberCount: result.MemberCount - result.RemovedCount}, firstIndex
	for _, name := range result.Members {
		if name != "" {
			if len(response.Members) == pb.GetPageSize(request.Limit) {
				break
			}
			response.Members = append(response.Members, &pb.Member{Participant: name})
		}
		nextIndex++
	}
	if nextIndex < uint64(result.MemberCount) {
		response.NextPageToken = strconv.FormatUint(nextIndex, 10)
	}
	return response, nil
}

func (s *Service) findMember(ctx context.Context, name string) (*pb.ListMembersResponse, error) {
	if err := swap.ValidateParticipant("participant", name); err != nil {
		return nil, err
	}
	matches, err := s.members.MatchNames(ctx, []string{name}, nil)
	if err != nil {
		return nil, err
	}
	if matches[name].Member != name {
		return &pb.ListMembersResponse{}, nil
	}
	return &pb.ListMembersResponse{Members: []*pb.Member{{Participant: name}}, MemberCount: 1}, nil
}

// AddMember implements ClearingService.
func (s *Service) AddMember(ctx context.Context, request *pb.AddMemberRequest) (*pb.AddMemberResponse, error) {
	callKey, keyError := BuildCallKey("AddMember", request.RequestId, request.Participant)
	if err := apierror.GetFirst(swap.ValidateParticipant("participant", request.Participant), keyError); err != nil {
		return nil, err
	}
	addition := newAddition(request.Participant)
	addition.callKey = callKey
	if err := s.members.ResolveMember(ctx, addition); err != nil {
		return nil, err
	}
	if err := s.members.finishCall(ctx, callKey); err != nil {
		return nil, err
	}
	access.LogAction(ctx, s.logger, "member added", "participant", request.Participant)
	return &pb.AddMemberResponse{}, nil
}
