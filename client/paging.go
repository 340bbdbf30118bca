package client

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// IterateAccounts yields the accounts of every page of request. An error is the last element.
func (c *Client) IterateAccounts(ctx context.Context, request *pb.ListAccountsRequest) iter.Seq2[*pb.Account, error] {
	return iteratePages(request.GetPageToken(), func(pageToken string) ([]*pb.Account, string, error) {
		pageRequest := proto.CloneOf(request)
		pageRequest.PageToken = pageToken
		page, err := c.ListAccounts(ctx, pageRequest)
		return page.GetAccounts(), page.GetNextPageToken(), err
	})
}

// IterateObligations yields the obligations of every page of request. An error is the last element.
func (c *Client) IterateObligations(ctx context.Context, request *pb.ListObligationsRequest) iter.Seq2[*pb.Obligation, error] {
	return iteratePages(request.GetPageToken(), func(pageToken string) ([]*pb.Obligation, string, error) {
		pageRequest := proto.CloneOf(request)
		pageRequest.PageToken = pageToken
		page, err := c.ListObligations(ctx, pageRequest)
		return page.GetObligations(), page.GetNextPageToken(), err
	})
}

// IterateCycles yields the cycles of every page of request. An error is the last element.
func (c *Client) IterateCycles(ctx context.Context, request *pb.ListCyclesRequest) iter.Seq2[*pb.Cycle, error] {
	return iteratePages(request.GetPageToken(), func(pageToken string) ([]*pb.Cycle, string, error) {
		pageRequest := proto.CloneOf(request)
		pageRequest.PageToken = pageToken
		page, err := c.ListCycles(ctx, pageRequest)
		return page.GetCycles(), page.GetNextPageToken(), err
	})
}

// IterateMembers yields the members of every page of request. An error is the last element.
func (c *Client) IterateMembers(ctx context.Context, request *pb.ListMembersRequest) iter.Seq2[*pb.Member, error] {
	return iteratePages(request.GetPageToken(), func(pageToken string) ([]*pb.Member, string, error) {
		pageRequest := proto.CloneOf(request)
		pageRequest.PageToken = pageToken
		page, err := c.ListMembers(ctx, pageRequest)
		return page.GetMembers(), page.GetNextPageToken(), err
	})
}

// IterateTokens yields the tokens of every page of request. An error is the last element.
func (c *Client) IterateTokens(ctx context.Context, request *pb.ListTokensRequest) iter.Seq2[*pb.ListedToken, error] {
	return iteratePages(request.GetPageToken(), func(pageToken string) ([]*pb.ListedToken, string, error) {
		pageRequest := proto.CloneOf(request)
		pageRequest.PageToken = pageToken
		page, err := c.ListTokens(ctx, pageRequest)
		return page.GetTokens(), page.GetNextPageToken(), err
	})
}

func iteratePages[Item any](firstPageToken string, getPage func(pageToken string) ([]*Item, string, error)) iter.Seq2[*Item, error] {
	return func(yield func(*Item, error) bool) {
		pageToken := firstPageToken
		for {
			items, nextPageToken, err := getPage(pageToken)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if pageToken = nextPageToken; pageToken == "" {
				return
			}
		}
	}
}
