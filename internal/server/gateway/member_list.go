package gateway

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// AddMembers implements ClearingService.
func (g *Gateway) AddMembers(ctx context.Context, request *pb.AddMembersRequest) (*pb.AddMembersResponse, error) {
	if count := len(request.Participants); count > contract.MaxBatchItems {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
			"participants has %d entries, expected at most %d", count, contract.MaxBatchItems)
	}
	callKey, keyError := buildCallKey("AddMembers", request.RequestId, request.Participants...)
	if keyError != nil {
		return nil, keyError
	}
	references := make([]memberReference, len(request.Participants))
	for index, name := range request.Participants {
		if err := swap.ValidateParticipant(fmt.Sprintf("participants[%d]", index), name); err != nil {
			return nil, err
		}
		references[index] = newMemberAddition(name)
		references[index].callKey = callKey
	}
	checkMember, response := g.members.resolveMembers(ctx, references), &pb.AddMembersResponse{}
	for index, reference := range references {
		if err := checkMember(reference); err.GetCode() == apierror.Unavailable {
			return nil, err
		} else if err != nil {
			response.Rejections = append(response.Rejections, &pb.MemberRejection{Index: uint32(index), Error: err})
		}
	}
	if err := g.members.finishCall(ctx, callKey); err != nil {
		return nil, err
	}
	g.logAction(ctx, "members added", "member_count", len(references)-len(response.Rejections))
	return response, nil
}

// ListMembers implements ClearingService.
func (g *Gateway) ListMembers(ctx context.Context, request *pb.ListMembersRequest) (*pb.ListMembersResponse, error) {
	if request.Participant != "" {
		return g.findMember(ctx, request.Participant)
	}
	firstIndex, parseError := strconv.ParseUint(cmp.Or(request.PageToken, "0"), 10, 32)
	if parseError != nil {
		return nil, pb.NewError(apierror.InvalidArgument, "page_token=%.64q is not from ListMembers", request.PageToken)
	}
	if err := g.members.requireImport(ctx); err != nil {
		return nil, err
	}
	kind := &pb.RegistryQuery_MembersFromIndex{MembersFromIndex: uint32(firstIndex)}
	result, err := g.members.executeQuery(ctx, &pb.RegistryQuery{Kind: kind})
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

func (g *Gateway) findMember(ctx context.Context, name string) (*pb.ListMembersResponse, error) {
	if err := swap.ValidateParticipant("participant", name); err != nil {
		return nil, err
	}
	matches, err := g.members.matchNames(ctx, []string{name}, nil)
	if err != nil {
		return nil, err
	}
	if matches[name].member != name {
		return &pb.ListMembersResponse{}, nil
	}
	return &pb.ListMembersResponse{Members: []*pb.Member{{Participant: name}}, MemberCount: 1}, nil
}
