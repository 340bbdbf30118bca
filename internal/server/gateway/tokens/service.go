// Package tokens authenticates the gateway's calls, and issues, lists and revokes tokens.
//
// The ledgers store the revocations. Each gateway keeps their union in a revocationSet, and copies each entry to the
// ledgers that lack it. A token is revoked by its ID, or with all tokens of its member: a participant's token is valid
// until its member begins a higher epoch, which the member's revocation does. Issues and revocations read and
// write a quorum of the ledgers, so a confirmed revocation covers every earlier token without any clock.
// It is confirmed only when it acts on every gateway. See journal/decisions/token-epochs.md.
package tokens

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/actions"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Config connects a Service to its cluster.
type Config struct {
	Issuer      *auth.TokenIssuer
	Verifier    *auth.TokenVerifier
	GetSettings func() *config.Settings
	// ListOtherGateways returns a client of each other gateway in the latest cluster file.
	ListOtherGateways func() []pb.RevocationServiceClient
	Logger            *slog.Logger
}

// Service authenticates calls, and implements the methods of ClearingService that concern tokens.
type Service struct {
	config      Config
	members     *members.Directory
	actions     *actions.Service
	revocations *revocationSet
	replicator  *replicator

	mutex sync.Mutex
	// verified caches the tokens whose signature is valid, by their text.
	verified map[string]verifiedToken
	// unrecorded holds the tokens that the registry has yet to confirm, by ID.
	unrecorded map[string]*pb.TokenRecord
}

// NewService returns a service that accepts no token until FollowRevocations has read a ledger, so that a restart does
// not make a revoked token valid.
func NewService(config Config, groups *groupclient.Cluster, directory *members.Directory, actions *actions.Service) *Service {
	s := &Service{
		config: config, members: directory, actions: actions,
		verified: map[string]verifiedToken{}, unrecorded: map[string]*pb.TokenRecord{},
	}
	s.revocations = newRevocationSet(s.applyEntry)
	s.replicator = newReplicator(groups, config.GetSettings().GetInitialLedgerCount(), s.revocations)
	return s
}

// FollowRevocations keeps the revocations and the registry's list of tokens current until ctx ends.
func (s *Service) FollowRevocations(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { s.replicator.pollPeriodically(ctx) })
	tasks.Go(func() {
		for wait.SleepUnlessDone(ctx, pollInterval) {
			if s.replicator.lastAnswer.isRecent() {
				s.revocations.confirmProvisionalRequests()
			}
		}
	})
	for wait.SleepUnlessDone(ctx, pollInterval) {
		// The next iteration repeats what has failed.
		_ = s.recordTokens(ctx)
	}
	tasks.Wait()
}

// CheckLoaded returns nil once the service has read the revocations of a ledger.
func (s *Service) CheckLoaded() error {
	if !s.replicator.isLoaded.Load() {
		return errRevocationsUnknown
	}
	return nil
}

// applyEntry passes a new entry's removal to the member cache, and its action to the registry.
func (s *Service) applyEntry(entry *pb.RevokedToken) {
	if entry.RemovedMember != "" {
		s.members.Cache.AddRemoval(entry.RemovedMember, entry.RemovalSequence)
	}
	if strings.HasPrefix(entry.TokenId, reservationPrefix) {
		return
	}
	if entry.Action != nil && time.Since(time.UnixMilli(entry.Action.TimeMs)) <= s.config.GetSettings().HistoryRetention {
		s.actions.AddBatch(buildActionBatch(entry))
	}
}

// buildActionBatch gives the same result on every gateway, so the registry lists the action of entry once.
func buildActionBatch(entry *pb.RevokedToken) *pb.ActionBatch {
	return &pb.ActionBatch{BatchId: xxhash.Sum64String(entry.TokenId), Actions: []*pb.OperatorAction{entry.Action}}
}
