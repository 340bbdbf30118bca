package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/members"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxRecordedTokens keeps a command below 4 MB if each token has the maximum of ancestors.
const maxRecordedTokens = 1000

// noteToken queues a token for the registry. A token can be signed without a
// gateway, so it is also noted at its first use.
func (r *tokenRegistry) noteToken(claims auth.Claims) {
	// The command line signs one for each command.
	if claims.Scope == auth.ScopeOperator && claims.Subject == auth.AdminID.String() && claims.Issuer == "" &&
		len(claims.AncestorIDs) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.unrecorded) < maxCachedTokens &&
		claims.ExpiresAt.UnixMilli() > r.unrecorded[claims.TokenID].GetExpiresAtMs() {
		r.unrecorded[claims.TokenID] = buildTokenRecord(claims)
	}
}

func (r *tokenRegistry) listUnrecorded() []*pb.TokenRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.unrecorded))
}

func buildTokenRecord(claims auth.Claims) *pb.TokenRecord {
	return &pb.TokenRecord{
		TokenId: claims.TokenID, Scope: string(claims.Scope), Subject: claims.Subject, Issuer: claims.Issuer,
		IssuedAtMs: claims.IssuedAtMS, ExpiresAtMs: claims.ExpiresAt.UnixMilli(),
		AncestorIds: claims.AncestorIDs, RenewableUntilMs: claims.RenewableUntilMS,
	}
}

func convertTokenRecord(record *pb.TokenRecord) auth.Claims {
	return auth.Claims{
		TokenID: record.TokenId, Scope: auth.Scope(record.Scope), Subject: record.Subject,
		IssuedAtMS: record.IssuedAtMs, ExpiresAt: time.UnixMilli(record.ExpiresAtMs), AncestorIDs: record.AncestorIds,
	}
}

// recordIssue lists a new token and the caller's action. Until then, the token must not leave the gateway.
func (g *Gateway) recordIssue(ctx context.Context, claims auth.Claims) *pb.Error {
	observed := g.observeTokens([]*pb.TokenRecord{buildTokenRecord(claims)})
	ctx, cancel := context.WithTimeout(ctx, members.RegistryTimeout)
	defer cancel()
	records := &pb.TokenRecords{Tokens: observed, SentAtMs: time.Now().UnixMilli()}
	_, err := g.members.ExecuteCommand(ctx, &pb.RegistryCommand{
		Kind: &pb.RegistryCommand_RecordTokens{RecordTokens: records}, Action: access.NewActionTemplate(ctx),
	})
	return err
}

// recordTokens sends the noted tokens to the registry. They stay noted until it has answered.
func (g *Gateway) recordTokens(ctx context.Context) *pb.Error {
	records := g.observeTokens(g.tokens.listUnrecorded())
	ctx, cancel := context.WithTimeout(ctx, members.RegistryTimeout)
	defer cancel()
	for batch := range slices.Chunk(records, maxRecordedTokens) {
		sent := &pb.TokenRecords{Tokens: batch, SentAtMs: time.Now().UnixMilli()}
		kind := &pb.RegistryCommand_RecordTokens{RecordTokens: sent}
		if _, err := g.members.ExecuteCommand(ctx, &pb.RegistryCommand{Kind: kind}); err != nil {
			return err
		}
		g.tokens.mutex.Lock()
		for _, record := range batch {
			if g.tokens.unrecorded[record.TokenId] == record {
				delete(g.tokens.unrecorded, record.TokenId)
			}
		}
		g.tokens.mutex.Unlock()
	}
	return nil
}

func (g *Gateway) recordTokensPeriodically(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		// An observation waits neither for the registry nor for an earlier read of an unreachable ledger.
		for wait.SleepUnlessDone(ctx, revocationPollInterval) {
			tasks.Go(func() { g.readObservations(ctx, g.tokens.listUnrecorded()) })
		}
	})
	for wait.SleepUnlessDone(ctx, revocationPollInterval) {
		// The next turn repeats what failed.
		_ = g.recordTokens(ctx)
		g.actions.FlushActions(ctx)
		g.completeRevocations(ctx)
	}
}

// findTokens includes every token that this gateway has seen.
func (g *Gateway) findTokens(ctx context.Context, query *pb.TokensQuery) ([]*pb.TokenRecord, *pb.Error) {
	release, admissionError := g.members.Host.Limits.AdmitQuery(ctx, query)
	if admissionError != nil {
		return nil, g.members.Host.ConvertError(admissionError)
	}
	defer release()
	if err := g.recordTokens(ctx); err != nil {
		return nil, err
	}
	result, err := g.members.ExecuteQuery(ctx, &pb.RegistryQuery{Kind: &pb.RegistryQuery_Tokens{Tokens: query}})
	return result.GetTokens(), err
}

// visitTokenRecords calls visit for each record of every page of query, which it modifies.
func (g *Gateway) visitTokenRecords(ctx context.Context, query *pb.TokensQuery, visit func(*pb.TokenRecord)) *pb.Error {
	for query.Limit = maxRecordedTokens; ; {
		records, err := g.findTokens(ctx, query)
		for _, record := range records {
			visit(record)
			query.AfterTokenId = record.TokenId
		}
		if len(records) < maxRecordedTokens {
			return err
		}
	}
}

// ListTokens implements ClearingService.
func (g *Gateway) ListTokens(ctx context.Context, request *pb.ListTokensRequest) (*pb.ListTokensResponse, error) {
	if err := access.GetCaller(ctx).ResolveFilter("subject", &request.Subject); err != nil {
		return nil, err
	}
	records, err := g.findTokens(ctx, &pb.TokensQuery{
		Subject: request.Subject, AfterTokenId: request.PageToken, Limit: request.Limit,
		ValidAtMs: time.Now().UnixMilli(),
	})
	if err != nil {
		return nil, err
	}
	response := &pb.ListTokensResponse{}
	for _, record := range records {
		claims := convertTokenRecord(record)
		// An operator may have the name of a participant.
		if access.GetCaller(ctx).SeesEverything() || claims.Scope == auth.ScopeParticipant {
			response.Tokens = append(response.Tokens,
				&pb.ListedToken{Identity: describeClaims(claims), Revoked: g.tokens.isRevoked(claims)})
		}
	}
	if len(records) == pb.GetPageSize(request.Limit) {
		response.NextPageToken = records[len(records)-1].TokenId
	}
	return response, nil
}
