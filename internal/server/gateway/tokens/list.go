package tokens

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/members"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxRecordedTokens keeps a command below 4 MB if each token has the maximum of ancestors.
const maxRecordedTokens = 1000

// queueRecord queues a token for the registry. A token can be signed without a
// gateway, so it is also queued at its first use.
func (s *Service) queueRecord(claims auth.Claims) {
	// The command line signs one for each command.
	if claims.Scope == auth.ScopeOperator && claims.Subject == auth.AdminID.String() && claims.Issuer == "" &&
		len(claims.AncestorIDs) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unrecorded) < maxCachedTokens &&
		claims.ExpiresAt.UnixMilli() > s.unrecorded[claims.TokenID].GetExpiresAtMs() {
		s.unrecorded[claims.TokenID] = s.buildTokenRecord(claims)
	}
}

func (s *Service) listUnrecorded() []*pb.TokenRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.unrecorded))
}

func (s *Service) buildTokenRecord(claims auth.Claims) *pb.TokenRecord {
	record := &pb.TokenRecord{
		TokenId: claims.TokenID, Scope: string(claims.Scope), Subject: claims.Subject, Issuer: claims.Issuer,
		IssuedAtMs: claims.IssuedAtMS, ExpiresAtMs: claims.ExpiresAt.UnixMilli(),
		AncestorIds: claims.AncestorIDs, RenewableUntilMs: claims.RenewableUntilMS, Epoch: claims.Epoch,
	}
	// A registry of release 0.4.0 would describe the issue without them, and so get another digest.
	if claims.Permissions != 0 && s.replicator.hasEpochs() {
		record.Permissions = claims.Permissions.ListNames()
	}
	return record
}

func convertTokenRecord(record *pb.TokenRecord) auth.Claims {
	permissions, _ := auth.ParsePermissions(record.Permissions)
	return auth.Claims{
		TokenID: record.TokenId, Scope: auth.Scope(record.Scope), Subject: record.Subject,
		IssuedAtMS: record.IssuedAtMs, ExpiresAt: time.UnixMilli(record.ExpiresAtMs), AncestorIDs: record.AncestorIds,
		Epoch: record.Epoch, Permissions: permissions,
	}
}

// recordIssue lists a new token and the caller's action. Until then, the token must not leave the gateway.
func (s *Service) recordIssue(ctx context.Context, claims auth.Claims) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, members.RegistryTimeout)
	defer cancel()
	records := &pb.TokenRecords{Tokens: []*pb.TokenRecord{s.buildTokenRecord(claims)}, SentAtMs: time.Now().UnixMilli()}
	records.IsByMember = !access.GetCaller(ctx).IsOperator() && s.members.Host.CheckVersion(machine.VersionTokenLimits) == nil
	_, err := s.members.ExecuteCommand(ctx, &pb.RegistryCommand{
		Kind: &pb.RegistryCommand_RecordTokens{RecordTokens: records}, Action: access.NewActionTemplate(ctx),
	})
	return err
}

// recordTokens sends the queued tokens to the registry. They stay queued until it has answered.
func (s *Service) recordTokens(ctx context.Context) *pb.Error {
	records := s.listUnrecorded()
	ctx, cancel := context.WithTimeout(ctx, members.RegistryTimeout)
	defer cancel()
	for batch := range slices.Chunk(records, maxRecordedTokens) {
		sent := &pb.TokenRecords{Tokens: batch, SentAtMs: time.Now().UnixMilli()}
		kind := &pb.RegistryCommand_RecordTokens{RecordTokens: sent}
		if _, err := s.members.ExecuteCommand(ctx, &pb.RegistryCommand{Kind: kind}); err != nil {
			return err
		}
		s.mutex.Lock()
		for _, record := range batch {
			if s.unrecorded[record.TokenId] == record {
				delete(s.unrecorded, record.TokenId)
			}
		}
		s.mutex.Unlock()
	}
	return nil
}

// findTokens includes every token that this gateway has seen.
func (s *Service) findTokens(ctx context.Context, query *pb.TokensQuery) ([]*pb.TokenRecord, *pb.Error) {
	release, admissionError := s.members.Host.Limits.AdmitQuery(ctx, query)
	if admissionError != nil {
		return nil, s.members.Host.ConvertError(admissionError)
	}
	defer release()
	if err := s.recordTokens(ctx); err != nil {
		return nil, err
	}
	result, err := s.members.ExecuteQuery(ctx, &pb.RegistryQuery{Kind: &pb.RegistryQuery_Tokens{Tokens: query}})
	return result.GetTokens(), err
}

// ListTokens implements ClearingService.
func (s *Service) ListTokens(ctx context.Context, request *pb.ListTokensRequest) (*pb.ListTokensResponse, error) {
	if err := access.GetCaller(ctx).ResolveFilter("subject", &request.Subject); err != nil {
		return nil, err
	}
	records, err := s.findTokens(ctx, &pb.TokensQuery{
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
				&pb.ListedToken{Identity: describeClaims(claims), Revoked: s.revocations.isRevoked(claims)})
		}
	}
	if len(records) == pb.GetPageSize(request.Limit) {
		response.NextPageToken = records[len(records)-1].TokenId
	}
	return response, nil
}
