package tokens

import (
	"context"
	"errors"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// announceRevocation follows a revocation that every ledger but unreachableLedgers has stored. It returns when each
// other gateway has read it, or after revocationDelay, from when a gateway trusts no earlier poll.
func (s *Service) announceRevocation(unreachableLedgers []uint32) {
	request := &pb.ReadRevocationsRequest{}
	for _, ledger := range s.replicator.groups.Ledgers {
		if !slices.Contains(unreachableLedgers, ledger.Number) {
			request.Ledgers = append(request.Ledgers, ledger.Number)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), revocationDelay)
	defer cancel()
	var calls sync.WaitGroup
	for _, peer := range s.config.ListOtherGateways() {
		calls.Go(func() {
			// A refused connection does not prove that the gateway has stopped.
			if _, err := peer.ReadRevocations(ctx, request); err != nil {
				<-ctx.Done()
			}
		})
	}
	calls.Wait()
}

// FetchRevocations returns nil once the service has read one of ledgers. It takes the entries from there rather than
// from the announcing gateway, because they must arrive in a ledger's order.
func (s *Service) FetchRevocations(ctx context.Context, ledgers []uint32) *pb.Error {
	selected, err := s.replicator.groups.SelectLedgers(ledgers)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readLedger := func(ledger *groupclient.Ledger) *pb.Error {
		return s.replicator.readLedger(ctx, ledger, revocationDelay)
	}
	_, err = callLedgers(selected, readLedger, ledgerSet.hasAnyLedger, 0)
	return err
}

// checkOtherGateways reports whether every other gateway accepts token. A gateway knows a revocation before it confirms it,
// so none of them has confirmed one of token since its start, at which it has read a ledger.
func (s *Service) checkOtherGateways(ctx context.Context, token string) bool {
	ctx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer cancel()
	errs := concurrent.MapItems(s.config.ListOtherGateways(), func(peer pb.RevocationServiceClient) error {
		_, err := peer.CheckToken(ctx, &pb.CheckTokenRequest{Token: token})
		return err
	})
	return errors.Join(errs...) == nil
}

// AcceptsToken reports whether the service has read a ledger since its start, and knows of no end of token.
func (s *Service) AcceptsToken(token string) bool {
	return s.replicator.isLoaded.Load() && s.PeekCaller(token) != nil
}

// RevocationServer implements pb.RevocationServiceServer.
type RevocationServer struct {
	pb.UnimplementedRevocationServiceServer
	// Fetch is Service.FetchRevocations.
	Fetch func(ctx context.Context, ledgers []uint32) *pb.Error
	// AcceptsToken is Service.AcceptsToken.
	AcceptsToken func(token string) bool
}

// ReadRevocations implements pb.RevocationServiceServer.
func (s RevocationServer) ReadRevocations(ctx context.Context, request *pb.ReadRevocationsRequest) (*pb.ReadRevocationsResponse, error) {
	if err := auth.RequireRole(ctx, config.RoleGateway); err != nil {
		return nil, err
	}
	if err := s.Fetch(ctx, request.Ledgers); err != nil {
		return nil, status.Error(codes.Unavailable, err.Message)
	}
	return &pb.ReadRevocationsResponse{}, nil
}

// CheckToken implements pb.RevocationServiceServer.
func (s RevocationServer) CheckToken(ctx context.Context, request *pb.CheckTokenRequest) (*pb.CheckTokenResponse, error) {
	if err := auth.RequireRole(ctx, config.RoleGateway); err != nil {
		return nil, err
	}
	if !s.AcceptsToken(request.Token) {
		return nil, status.Error(codes.FailedPrecondition, "the token has ended, or the gateway has read no ledger")
	}
	return &pb.CheckTokenResponse{}, nil
}
