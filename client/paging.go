package client

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// IterateAccounts yields the accounts of every page of request. An error is the last element.
func (c *Client) IterateAccounts(ctx context.Context, request *pb.ListAccountsRequest) iter.Seq2[*pb.Account, error] {
	return iterateList(ctx, request, c.ListAccounts, (*pb.ListAccountsResponse).GetAccounts)
}

// IterateObligations yields the obligations of every page of request. An error is the last element.
func (c *Client) IterateObligations(
	ctx context.Context, request *pb.ListObligationsRequest,
) iter.Seq2[*pb.Obligation, error] {
	return iterateList(ctx, request, c.ListObligations, (*pb.ListObligationsResponse).GetObligations)
}

// IterateCycles yields the cycles of every page of request. An error is the last element.
func (c *Client) IterateCycles(ctx context.Context, request *pb.ListCyclesRequest) iter.Seq2[*pb.Cycle, error] {
	return iterateList(ctx, request, c.ListCycles, (*pb.ListCyclesResponse).GetCycles)
}

// IterateMembers yields the members of every page of request. An error is the last element.
func (c *Client) IterateMembers(ctx context.Context, request *pb.ListMembersRequest) iter.Seq2[*pb.Member, error] {
	return iterateList(ctx, request, c.ListMembers, (*pb.ListMembersResponse).GetMembers)
}

// IterateTokens yields the tokens of every page of request. An error is the last element.
func (c *Client) IterateTokens(ctx context.Context, request *pb.ListTokensRequest) iter.Seq2[*pb.ListedToken, error] {
	return iterateList(ctx, request, c.ListTokens, (*pb.ListTokensResponse).GetTokens)
}

// IteratePositions yields the positions of every page of request. An error is the last element.
func (c *Client) IteratePositions(
	ctx context.Context, request *pb.ListPositionsRequest,
) iter.Seq2[*pb.Position, error] {
	return iterateList(ctx, request, c.ListPositions, (*pb.ListPositionsResponse).GetPositions)
}

// IterateOperatorActions yields the actions of every page of request. An error is the last element.
func (c *Client) IterateOperatorActions(
	ctx context.Context, request *pb.ListOperatorActionsRequest,
) iter.Seq2[*pb.OperatorAction, error] {
	return iterateList(ctx, request, c.ListOperatorActions, (*pb.ListOperatorActionsResponse).GetActions)
}

// IterateWithdrawals yields the pending withdrawals of every page of request. An error is the last element.
func (c *Client) IterateWithdrawals(ctx context.Context, request *pb.ListWithdrawalsRequest) iter.Seq2[*pb.Withdrawal, error] {
	return iterateList(ctx, request, c.ListWithdrawals, (*pb.ListWithdrawalsResponse).GetWithdrawals)
}

// IterateApprovals yields the pending approvals of every page of request. An error is the last element.
func (c *Client) IterateApprovals(ctx context.Context, request *pb.ListApprovalsRequest) iter.Seq2[*pb.Approval, error] {
	return iterateList(ctx, request, c.ListApprovals, (*pb.ListApprovalsResponse).GetApprovals)
}

// iterateList follows the page tokens of a List method.
func iterateList[Request proto.Message, Response interface{ GetNextPageToken() string }, Item any](
	ctx context.Context,
	request Request,
	list func(context.Context, Request) (Response, error),
	getItems func(Response) []*Item,
) iter.Seq2[*Item, error] {
	return func(yield func(*Item, error) bool) {
		pageRequest := proto.CloneOf(request)
		for {
			page, err := list(ctx, pageRequest)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, item := range getItems(page) {
				if !yield(item, nil) {
					return
				}
			}
			if page.GetNextPageToken() == "" {
				return
			}
			fields := pageRequest.ProtoReflect()
			fields.Set(fields.Descriptor().Fields().ByName("page_token"),
				protoreflect.ValueOfString(page.GetNextPageToken()))
		}
	}
}
