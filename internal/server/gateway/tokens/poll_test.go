package tokens

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// runOnSlowLink calls run in virtual time, with a service whose one ledger is behind link.
func runOnSlowLink(t *testing.T, link grpc.ClientConnInterface, run func(context.Context, *Service) *pb.Error) error {
	issuer, verifier := CreateTokenKeys(t)
	getSettings := func() *config.Settings { return &config.Settings{LedgerCount: 1} }
	return grouptest.RunWithLedger(t, link, func(ctx context.Context, groups *groupclient.Cluster) *pb.Error {
		return run(ctx, NewService(Config{Issuer: issuer, Verifier: verifier, GetSettings: getSettings}, groups, nil, nil))
	})
}

// admitWritesForAMinute returns the first refusal of one write in every 100 ms.
func admitWritesForAMinute(ctx context.Context, s *Service) *pb.Error {
	go s.replicator.pollPeriodically(ctx)
	// The first answer follows a poll that has timed out.
	time.Sleep(2 * revocationDelay)
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if err := (&session{replicator: s.replicator}).AdmitWrites(ctx); err != nil {
			return err
		}
	}
	return nil
}

func TestWritesAreAdmittedWithARoundTripAboveTheProbeTimeout(t *testing.T) {
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 2 * time.Second, 2400 * time.Millisecond} {
		if err := runOnSlowLink(t, grouptest.SlowLink{RoundTrip: roundTrip}, admitWritesForAMinute); err != nil {
			t.Errorf("AdmitWrites returned %v with round_trip=%s, expected no error", err, roundTrip)
		}
	}
}

func TestKnownIssueWritesAreAdmittedWithARoundTripAboveTheRevocationDelay(t *testing.T) {
	knownissue.ExpectFailure(t, errRevocationsUnknown.Message,
		runOnSlowLink(t, grouptest.SlowLink{RoundTrip: revocationDelay + 100*time.Millisecond}, admitWritesForAMinute))
}

func TestRevocationsAreLoadedWithARoundTripAboveTheProbeTimeout(t *testing.T) {
	waitUntilLoaded := func(ctx context.Context, s *Service) *pb.Error {
		go s.replicator.pollPeriodically(ctx)
		time.Sleep(groupclient.ProbeTimeout + revocationDelay)
		if s.CheckLoaded() != nil {
			return errRevocationsUnknown
		}
		return nil
	}
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 2400 * time.Millisecond} {
		if err := runOnSlowLink(t, grouptest.SlowLink{RoundTrip: roundTrip}, waitUntilLoaded); err != nil {
			t.Errorf("a new gateway with round_trip=%s has error=%v, expected none", roundTrip, err)
		}
	}
}

func TestPollStaysRecentWithARoundTripAboveTheProbeTimeout(t *testing.T) {
	checkPollAge := func(ctx context.Context, s *Service) *pb.Error {
		go s.replicator.pollPeriodically(ctx)
		time.Sleep(2 * revocationDelay)
		for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(30 * time.Millisecond) {
			if !s.replicator.lastAnswer.isRecent() {
				return errRevocationsUnknown
			}
		}
		return nil
	}
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 1400 * time.Millisecond, 1900 * time.Millisecond} {
		if runOnSlowLink(t, grouptest.SlowLink{RoundTrip: roundTrip}, checkPollAge) != nil {
			t.Errorf("isRecent returned false with round_trip=%s, expected true", roundTrip)
		}
	}
}

// queryCountingLink counts the queries of a SlowLink.
type queryCountingLink struct {
	grouptest.SlowLink
	queryCount atomic.Int64
}

func (l *queryCountingLink) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if description.StreamName == "Query" {
		l.queryCount.Add(1)
	}
	return l.SlowLink.NewStream(ctx, description, method, options...)
}

func TestConcurrentListsShareOneRecheckWithItsOwnTimeout(t *testing.T) {
	link := &queryCountingLink{SlowLink: grouptest.SlowLink{RoundTrip: groupclient.QueryTimeout - time.Second}}
	require.NoError(t, runOnSlowLink(t, link, func(ctx context.Context, s *Service) *pb.Error {
		ctx = access.WithCaller(ctx, &access.Caller{RecheckRead: (&session{replicator: s.replicator}).recheckRead})
		sources := paging.NewLedgerSources(s.replicator.groups.Ledgers,
			func([]byte) *pb.LedgerQuery {
				return groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: "alice"})
			},
			(*pb.LedgerQueryResult).GetAccounts)
		return apierror.GetFirst(concurrent.MapItems(make([]paging.Position, groupclient.MaxConcurrentLookups), func(start paging.Position) *pb.Error {
			_, err := paging.ReadPage(ctx, sources, start, 1, false)
			return err
		})...)
	}))
	if queryCount := link.queryCount.Load(); queryCount != groupclient.MaxConcurrentLookups+1 {
		t.Errorf("query_count=%d, expected %d", queryCount, groupclient.MaxConcurrentLookups+1)
	}
}

func TestRecheckNeedsNoSlotAndJoinsNoOldRead(t *testing.T) {
	link := grouptest.SlowLink{RoundTrip: groupclient.QueryTimeout - time.Second}
	require.NoError(t, runOnSlowLink(t, link, func(ctx context.Context, s *Service) *pb.Error {
		ctx, ledger := access.WithCaller(ctx, &access.Caller{RecheckRead: (&session{replicator: s.replicator}).recheckRead}), s.replicator.groups.Ledgers[0]
		for range groupclient.MaxConcurrentLookups {
			if _, err := ledger.Limits.AdmitQuery(ctx, groupclient.NewStatusQuery(0)); err != nil {
				return ledger.ConvertError(err)
			}
		}
		return apierror.GetFirst(concurrent.MapItems([]time.Duration{0, revocationDelay}, func(delay time.Duration) *pb.Error {
			time.Sleep(delay)
			startedAt := time.Now()
			err := ledger.RecheckReader(ctx, groupclient.QueryTimeout)
			if duration := time.Since(startedAt); duration < link.RoundTrip {
				return pb.NewError(apierror.Internal, "RecheckReader has duration=%s, expected %s", duration, link.RoundTrip)
			}
			return err
		})...)
	}))
}

func TestReadOfTheRevocationsCoversABacklogForTheRevocationDelay(t *testing.T) {
	link := &queryCountingLink{}
	require.NoError(t, runOnSlowLink(t, link, func(ctx context.Context, s *Service) *pb.Error {
		reader := &session{replicator: s.replicator}
		// Each read of the revocations ends at cursor 0.
		for _, step := range []struct {
			delay              time.Duration
			cursor             uint64
			expectedQueryCount int64
		}{{0, 0, 1}, {time.Second, 0, 1}, {time.Second, 1, 2}, {revocationDelay, 0, 3}} {
			time.Sleep(step.delay)
			if err := reader.RecheckRecord(ctx, 1, step.cursor); err != nil || link.queryCount.Load() != step.expectedQueryCount {
				t.Errorf("step=%+v has query_count=%d and error=%v", step, link.queryCount.Load(), err)
			}
		}
		return nil
	}))
}

// statusResponseDelay orders the response to a revocation poll after that to a concurrent account query.
const statusResponseDelay = 100 * time.Millisecond

// partitionedLedger is a connection to a ledger with one account. It delivers no response before partition.endsAt.
type partitionedLedger struct {
	grouptest.SlowLink
	partition atomic.Pointer[ledgerPartition]
}

type ledgerPartition struct {
	endsAt time.Time
	// revocations are those that another gateway stores at the start of the partition.
	revocations []*pb.RevokedToken
}

func (l *partitionedLedger) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := l.SlowLink.NewStream(ctx, description, method, options...)
	return &partitionedStream{ClientStream: stream, ledger: l, ctx: ctx}, err
}

type partitionedStream struct {
	grpc.ClientStream
	ledger *partitionedLedger
	ctx    context.Context
	query  pb.LedgerQuery
}

func (s *partitionedStream) SendMsg(message any) error {
	query, _ := message.(*pb.GroupQuery)
	return s.query.UnmarshalVT(query.GetPayload())
}

func (s *partitionedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	chunk, isChunk := message.(*pb.GroupChunk)
	if err != nil || !isChunk {
		return err
	}
	partition := s.ledger.partition.Load()
	deliveryTime, result := partition.endsAt, &pb.LedgerQueryResult{Accounts: []*pb.Account{{Balance: 5}}}
	if s.query.GetStatus() != nil {
		deliveryTime = deliveryTime.Add(statusResponseDelay)
		result = &pb.LedgerQueryResult{Status: &pb.LedgerStatus{RevokedTokens: partition.revocations}}
	}
	wait.SleepUnlessDone(s.ctx, time.Until(deliveryTime))
	chunk.Data = pb.Encode(result)
	return s.ctx.Err()
}

// readAccount authenticates token and queries the ledger, as GetAccount does.
func readAccount(ctx context.Context, s *Service, token string) *pb.Error {
	ctx, endSession, err := s.StartSession(ctx, token, "GetAccount")
	if err != nil {
		return err
	}
	defer endSession()
	_, err = s.replicator.groups.Ledgers[0].ExecuteQuery(ctx, groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: "alice"}))
	return err
}

func TestRevokedTokenReadsNothingWhenAPartitionEnds(t *testing.T) {
	ledger := &partitionedLedger{}
	ledger.partition.Store(&ledgerPartition{})
	err := runOnSlowLink(t, ledger, func(ctx context.Context, s *Service) *pb.Error {
		token, claims, err := s.config.Issuer.IssueToken(auth.ScopeAuditor, "audrey", time.Hour)
		if err != nil {
			return pb.NewError(apierror.Internal, "issue the token: %v", err)
		}
		go s.replicator.pollPeriodically(ctx)
		time.Sleep(time.Second)
		if err := readAccount(ctx, s, token); err != nil {
			return err
		}
		ledger.partition.Store(&ledgerPartition{
			endsAt:      time.Now().Add(revocationDelay + time.Second),
			revocations: []*pb.RevokedToken{{TokenId: claims.TokenID, ExpiresAtMs: claims.ExpiresAt.UnixMilli()}},
		})
		time.Sleep(revocationDelay + 500*time.Millisecond)
		readError := readAccount(ctx, s, token)

		time.Sleep(revocationDelay)
		if !s.revocations.isRevoked(claims) {
			return pb.NewError(apierror.Internal, "the gateway has not read the revocation of token_id=%s", claims.TokenID)
		}
		if code := readError.GetCode(); code != apierror.Unauthenticated && code != apierror.Unavailable {
			return pb.NewError(apierror.Internal, "the read with a revoked token has error=%v, expected a refusal", readError)
		}
		return nil
	})
	require.NoError(t, err)
}

func TestReadsAreAnsweredWithARoundTripAboveTheRevocationDelay(t *testing.T) {
	link := grouptest.SlowLink{RoundTrip: groupclient.QueryTimeout - time.Second}
	require.NoError(t, runOnSlowLink(t, link, func(ctx context.Context, s *Service) *pb.Error {
		ctx = access.WithCaller(ctx, &access.Caller{RecheckRead: (&session{replicator: s.replicator}).recheckRead})
		_, err := s.replicator.groups.Ledgers[0].ExecuteQuery(ctx, groupclient.NewAccountsQuery(&pb.AccountsQuery{Participant: "alice"}))
		return err
	}))
}

func TestRevocationOutlastsAGatewayClockThatIsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, claims := newRevocationSet(func(*pb.RevokedToken) {}), auth.Claims{TokenID: "leaked"}
		set.markAllMissing(2)
		// The gateway's clock is 35 days past the expiry.
		expiresAtMS := time.Now().Add(-35 * 24 * time.Hour).UnixMilli()
		set.addEntries(1, &pb.RevokedToken{TokenId: claims.TokenID, ExpiresAtMs: expiresAtMS})
		time.Sleep(auth.MaxTokenLifetime)
		set.purgeExpiredEntries()
		if !set.isRevoked(claims) {
			t.Error("the token is valid after MaxTokenLifetime, expected revoked")
		}
		if entries := set.listMissing(2, func(*pb.RevokedToken) bool { return true }); len(entries) > 0 {
			t.Errorf("missing_entries=%v, expected none for an expired revocation", entries)
		}
		time.Sleep(2 * expirySlack)
		set.purgeExpiredEntries()
		if count := len(set.entries) + len(set.missing[2]); count > 0 {
			t.Errorf("entry_count=%d after MaxTokenLifetime and expirySlack, expected 0", count)
		}
	})
}

func TestTokenOfReplacedKeyGetsNoNewToken(t *testing.T) {
	oldIssuer, oldVerifier := CreateTokenKeys(t)
	newIssuer, newVerifier := CreateTokenKeys(t)
	_, claims, err := oldIssuer.IssueToken(auth.ScopeOperator, "olga", time.Hour)
	require.NoError(t, err)
	ctx := access.WithCaller(t.Context(), &access.Caller{Claims: claims, KeyContext: oldVerifier.GetKeyContext()})
	for name, verifier := range map[string]*auth.TokenVerifier{"during": oldVerifier, "after": newVerifier} {
		s := &Service{config: Config{Issuer: newIssuer, Verifier: verifier}}
		if _, err := s.RenewToken(ctx, &pb.RenewTokenRequest{}); err == nil {
			t.Fatalf("RenewToken succeeded %s the reload of the keys", name)
		}
		request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "otto"}
		if _, err := s.IssueToken(ctx, request); err == nil {
			t.Fatalf("IssueToken succeeded %s the reload of the keys", name)
		}
	}
}

func TestAnyTwoQuorumsShareALedger(t *testing.T) {
	t.Parallel()
	// The sets also include up to two added ledgers.
	for initialCount := 1; initialCount <= 6; initialCount++ {
		r, allLedgers := &replicator{initialLedgerCount: initialCount}, ledgerSet(1<<(initialCount+2)-1)
		for ledgers := range allLedgers + 1 {
			if r.isQuorum(ledgers) == r.isQuorum(allLedgers&^ledgers) {
				t.Fatalf("initial_ledger_count=%d and ledgers=%b: expected exactly one quorum among them and the rest", initialCount, ledgers)
			}
		}
	}
	if !(&replicator{initialLedgerCount: wire.MaxLedgers}).isQuorum(math.MaxUint32) {
		t.Error("isQuorum = false for the first half of the maximum of ledgers, expected true")
	}
}

func TestKnownIssueAttemptWithoutAQuorumBesideAnotherRevocationEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	s := &Service{revocations: newRevocationSet(func(*pb.RevokedToken) {})}
	buildEntries := func(callKey string, isFinal bool) []*pb.RevokedToken {
		action := &pb.OperatorAction{Participant: "alice", TimeMs: time.Now().UnixMilli()}
		entries, _ := (&memberRevocation{service: s, action: action, callKey: callKey}).buildEntries(isFinal)
		return entries
	}
	succeedingAttempt := buildEntries("repeated", true)
	s.revocations.addEntries(0, buildEntries("other", true)...)
	delayedAttempt := buildEntries("repeated", false)
	s.revocations.addEntries(0, succeedingAttempt...)
	later := auth.Claims{Scope: auth.ScopeParticipant, Subject: "alice", Epoch: s.revocations.getEpoch("alice")}
	s.revocations.addEntries(0, delayedAttempt...)
	var err error
	if s.revocations.isRevoked(later) {
		err = errTokenRevoked
	}
	knownissue.ExpectFailure(t, "revoked", err)
}
