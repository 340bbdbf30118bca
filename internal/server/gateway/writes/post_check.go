package writes

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// CheckObligations implements ClearingService.
func (s *Service) CheckObligations(
	ctx context.Context, request *pb.PostObligationsRequest,
) (*pb.WriteBatchResponse, error) {
	client, postCount := access.GetCaller(ctx), len(request.Obligations)
	if err := s.admitBatch(ctx, "obligations", postCount); err != nil {
		return nil, err
	}
	response := &pb.WriteBatchResponse{}
	if request.ResolvesIds {
		response.ResolvedIds = make([]string, postCount)
	}
	writes := make([]deferredWrite, 0, postCount)
	for index, post := range request.Obligations {
		var routed routedCommand
		switch err := s.routeWrite(client, &pb.Write{Kind: &pb.Write_Post{Post: post}}, &routed); {
		case err == nil:
			writes = append(writes, deferredWrite{routedCommand: routed, index: uint64(index), references: getMemberReferences(client, &routed)})
		case request.ResolvesIds && !err.Retryable && post.Id != "":
			// Its post gets the same error, and must not hold back the others.
			response.ResolvedIds[index] = lookalike.UnwrapFormula(post.Id)
		default:
			return nil, apierror.AddItemContext(err, "obligations", index)
		}
	}
	// A ledger checks a write against its removals, but not a query. Every ledger stores each removal.
	if len(writes) > 0 {
		if err := client.Session.ReadRemovals(writes[0].ledger); err != nil {
			return nil, err
		}
	}
	checkMember := s.members.PreviewMembers(ctx, listReferences(writes))
	results := make([]*pb.WriteResult, len(writes))
	queries, ledgerResults := make([]pb.PostsQuery, len(s.groups.Ledgers)), make([][]*pb.WriteResult, len(s.groups.Ledgers))
	for index := range writes {
		write, result := &writes[index], &pb.WriteResult{Index: writes[index].index}
		results[index] = result
		post := write.post.BuildMessage()
		rejection := apierror.GetFirst(checkMember(write.references[0]), checkMember(write.references[1]))
		post.Rejection = shortenRejection(rejection, postCount)
		queries[write.ledger-1].Posts = append(queries[write.ledger-1].Posts, post)
		ledgerResults[write.ledger-1] = append(ledgerResults[write.ledger-1], result)
	}
	if !request.ResolvesIds {
		response.Results = results
	}
	errors := concurrent.MapItems(s.groups.Ledgers, func(ledger *groupclient.Ledger) *pb.Error {
		query := &queries[ledger.Number-1]
		query.ResolvesIds, query.IsByOperator, query.IsDelegated = request.ResolvesIds, client.IsOperator(), client.IsDelegated()
		return checkPosts(ctx, ledger, query, ledgerResults[ledger.Number-1], response.ResolvedIds)
	})
	if err := apierror.GetFirst(errors...); err != nil {
		return nil, err
	}
	return response, nil
}

// checkPosts fills results, which has an element for each post of query, and resolvedIDs at their indexes. A ledger of
// release 0.5.0 leaves those empty.
func checkPosts(ctx context.Context, l *groupclient.Ledger, query *pb.PostsQuery, results []*pb.WriteResult, resolvedIDs []string) *pb.Error {
	if len(results) == 0 {
		return nil
	}
	answer, err := l.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Posts{Posts: query}})
	if err != nil {
		return err
	}
	if len(answer.PostResults) != len(results) {
		return pb.NewError(apierror.Internal, "%s returned %d results, expected %d",
			l.Name, len(answer.PostResults), len(results))
	}
	for index, source := range answer.PostResults {
		result := results[index]
		result.Error, result.Duplicate, result.ObligationState = source.Error, source.Duplicate, source.ObligationState
		result.Cursor, result.TimeMs = answer.Cursor, answer.TimeMs
		if index < len(answer.ResolvedIds) {
			resolvedIDs[result.Index] = answer.ResolvedIds[index]
		}
	}
	return nil
}
