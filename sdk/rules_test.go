package sdk_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

type ruleTests map[string]func(*testing.T, startDriverFunc)

// sharedRules holds for all three SDKs.
var sharedRules = ruleTests{
	"answers after an uncertain attempt": checkAnswersAfterUncertainty,
	"expiry during an attempt":           checkExpiryDuringAnAttempt,
	"oversized request":                  checkOversizedRequest,
	"frozen gateway":                     checkFrozenGateway,
	"untrusted gateway":                  checkUntrustedGateway,
	"closed connection":                  checkClosedConnection,
	"new authority":                      checkNewAuthority,
	"failed renewal":                     checkFailedRenewal,
	"silent ledger":                      func(t *testing.T, start startDriverFunc) { checkSilentLedger(t, start, 2) },
	"silent ledger behind a balancer":    func(t *testing.T, start startDriverFunc) { checkSilentLedger(t, start, 1) },
}

// packageRules covers what only Python and TypeScript do for their caller.
var packageRules = ruleTests{"divided posts": checkDividedPosts, "stored position": checkStoredPosition, "daily follower": checkDailyFollower}

func (r ruleTests) runAll(t *testing.T, start startDriverFunc) {
	for name, check := range r {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, start)
		})
	}
}

func TestGoSDKFollowsTheSharedRules(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	sharedRules.runAll(t, startGoDriver)
}

func checkAnswersAfterUncertainty(t *testing.T, start startDriverFunc) {
	var attemptCount atomic.Int64
	gateway := &mockGateway{write: func([]string) (*pb.WriteBatchResponse, error) {
		result := &pb.WriteResult{Duplicate: true}
		switch attemptCount.Add(1) {
		case 2:
			return nil, newRejection(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the token has expired")
		case 4:
			return nil, newRejection(pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "ledger=3, expected 1 to 2")
		case 6:
			return nil, newRejection(pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "ledger=1 is retired")
		case 8:
			result = &pb.WriteResult{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "the quota is spent")}
		case 10:
		default:
			panic(http.ErrAbortHandler)
		}
		return &pb.WriteBatchResponse{Results: []*pb.WriteResult{result}}, nil
	}}
	expectAnswer := gateway.startClient(t, start, 1)
	expectAnswer("post", "UNAVAILABLE", "is_verdict=false")
	expectAnswer("post", "UNAVAILABLE", "is_verdict=false")
	expectAnswer("post", "UNKNOWN_LEDGER", "is_verdict=true")
	expectAnswer("batch", "UNAVAILABLE")
	expectAnswer("batch", "resent=true")
}

// A proxy may have resent the first post. The second has begun with an expired token.
func checkExpiryDuringAnAttempt(t *testing.T, start startDriverFunc) {
	var attemptCount atomic.Int64
	gateway := &mockGateway{write: func([]string) (*pb.WriteBatchResponse, error) {
		rejection := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the token has expired")
		if rejection.ExpiredForMs = time.Hour.Milliseconds(); attemptCount.Add(1) == 1 {
			rejection.ExpiredForMs = 20
			time.Sleep(30 * time.Millisecond)
		}
		return nil, contract.EncodeError(rejection)
	}}
	expectAnswer := gateway.startClient(t, start, 1)
	expectAnswer("post", "UNAVAILABLE")
	expectAnswer("post", "UNAUTHENTICATED")
}

func checkOversizedRequest(t *testing.T, start startDriverFunc) {
	gateway := &mockGateway{intercept: func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.WriteHeader(http.StatusRequestEntityTooLarge)
		return true
	}}
	gateway.startClient(t, start, 1)("post", "BATCH_TOO_LARGE")
}

func getLocalAddress(request *http.Request) string {
	return request.Context().Value(http.LocalAddrContextKey).(net.Addr).String()
}

// The gateway that gets the post answers nothing for 15 s, and then refuses everything.
func checkFrozenGateway(t *testing.T, start startDriverFunc) {
	var frozenAddress atomic.Value
	gateway := &mockGateway{intercept: func(writer http.ResponseWriter, request *http.Request) bool {
		if path.Base(request.URL.Path) == "PostObligations" {
			frozenAddress.CompareAndSwap(nil, getLocalAddress(request))
		}
		if frozenAddress.Load() != getLocalAddress(request) {
			return false
		}
		wait.SleepUnlessDone(t.Context(), 15*time.Second)
		writer.WriteHeader(http.StatusNotFound)
		return true
	}}
	gateway.startClient(t, start, 2)("post", "OK")
}

func checkUntrustedGateway(t *testing.T, start startDriverFunc) {
	trusted, untrustedAddresses := &mockGateway{}, (&mockGateway{}).startServers(t, 20)
	addresses := slices.Concat(untrustedAddresses, trusted.startServers(t, 1))
	if answer := start(t, addresses, trusted.caFile)("remove"); !strings.HasPrefix(answer, "OK") {
		t.Errorf("answer=%q, expected OK from the trusted gateway", answer)
	}
	if answer := start(t, untrustedAddresses[:2], trusted.caFile)("post"); !strings.HasPrefix(answer, "UN") || strings.HasPrefix(answer, "UNAVAILABLE") {
		t.Errorf("answer=%q without a trusted gateway, expected an error that is not retried", answer)
	}
}

// Python and TypeScript do not repeat RemoveMember.
func checkClosedConnection(t *testing.T, start startDriverFunc) {
	gateway := &mockGateway{}
	expectAnswer := gateway.startClient(t, start, 1)
	expectAnswer("post", "OK")
	gateway.servers[0].CloseClientConnections()
	time.Sleep(time.Second)
	expectAnswer("remove", "OK")
}

func checkNewAuthority(t *testing.T, start startDriverFunc) {
	gateway := &mockGateway{}
	expectAnswer := gateway.startClient(t, start, 1)
	expectAnswer("post", "OK")
	gateway.replaceAuthority(t)
	gateway.servers[0].CloseClientConnections()
	expectAnswer("post", "OK")
}

// newRenewingGateway renews each token with another one, which expires soon.
func newRenewingGateway(renewalCount *atomic.Int64) *mockGateway {
	return &mockGateway{renew: func() *pb.IssueTokenResponse {
		expiresAtMS := time.Now().UnixMilli() + 400
		identity := &pb.Identity{ExpiresAtMs: expiresAtMS, RenewableUntilMs: expiresAtMS + 1}
		return &pb.IssueTokenResponse{Token: fmt.Sprint("token-", renewalCount.Add(1)), Identity: identity}
	}}
}

func waitForRenewals(t *testing.T, renewalCount *atomic.Int64, expectedCount int64) {
	clustertest.WaitUntil(t, func() error {
		if count := renewalCount.Load(); count < expectedCount {
			return fmt.Errorf("renewal_count=%d, expected %d", count, expectedCount)
		}
		return nil
	})
}

// A proxy answers the first renewal, and the drivers of Python and TypeScript fail to save each token.
func checkFailedRenewal(t *testing.T, start startDriverFunc) {
	var renewalCount, requestCount atomic.Int64
	gateway := newRenewingGateway(&renewalCount)
	gateway.intercept = func(writer http.ResponseWriter, request *http.Request) bool {
		isRefused := path.Base(request.URL.Path) == "RenewToken" && requestCount.Add(1) == 1
		if isRefused {
			writer.WriteHeader(http.StatusNotFound)
		}
		return isRefused
	}
	expectAnswer := gateway.startClient(t, start, 1)
	waitForRenewals(t, &renewalCount, 3)
	expectAnswer("post", "OK")
}

type flatStream = *connect.ServerStream[pb.FlatEventBatch]

// The connection of the first stream never brings a message of ledger 2.
func checkSilentLedger(t *testing.T, start startDriverFunc, serverCount int) {
	var firstPeer atomic.Value
	gateway := &mockGateway{stream: func(ctx context.Context, _ *pb.StreamParticipantEventsRequest, stream flatStream) (err error) {
		peer := stream.Conn().Peer().Addr
		if firstPeer.CompareAndSwap(nil, peer); firstPeer.Load() != peer {
			return stream.Send(&pb.FlatEventBatch{Ledger: 2, Cursor: 1, Events: []*pb.FlatEvent{{Id: "deposit", Cursor: 1}}})
		}
		for err == nil && wait.SleepUnlessDone(ctx, 200*time.Millisecond) {
			err = stream.Send(&pb.FlatEventBatch{Ledger: 1, Cursor: 1, TimeMs: time.Now().UnixMilli()})
		}
		return err
	}}
	gateway.startClient(t, start, serverCount)("follow", "deposit")
}

func checkDividedPosts(t *testing.T, start startDriverFunc) {
	gateway := &mockGateway{write: func(ids []string) (*pb.WriteBatchResponse, error) {
		if len(ids) > 600 {
			return nil, newRejection(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE, "the request is too large")
		}
		if index := slices.Index(ids, "4321"); index >= 0 {
			return nil, newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, fmt.Sprintf("obligations[%d]: malformed", index))
		}
		return nil, nil
	}}
	expectAnswer := gateway.startClient(t, start, 1)
	expectAnswer("post 3000", "OK")
	expectAnswer("post 5000", "obligations[4321]")
}

// delayRequest simulates a network delay of up to 1.5 s that moves the start of request past startTimeMS. It reports
// false, without a delay, if start_age_ms covers 1.5 s more than the start's age.
// The first request, for which it sets hasRequested, must have a small margin. A real delay only lowers the measured one.
func delayRequest(t *testing.T, hasRequested *atomic.Bool, request *pb.StreamParticipantEventsRequest, startTimeMS int64) bool {
	const maxFirstMarginMS = 100
	marginMS := startTimeMS - (time.Now().UnixMilli() - request.StartAgeMs)
	if !hasRequested.Swap(true) && marginMS > maxFirstMarginMS {
		t.Errorf("the first request has margin_ms=%d, expected at most %d", marginMS, maxFirstMarginMS)
	}
	if marginMS >= 1500 {
		return false
	}
	time.Sleep(time.Duration(marginMS+10) * time.Millisecond)
	return true
}

// The consumer stops inside the entry at cursor 9, which the ledger then loses.
func checkStoredPosition(t *testing.T, start startDriverFunc) {
	var streamCount atomic.Int64
	var hasRequested atomic.Bool
	gateway := &mockGateway{stream: func(_ context.Context, request *pb.StreamParticipantEventsRequest, stream flatStream) error {
		// The drivers' position has start_time_ms=1.
		if delayRequest(t, &hasRequested, request, 1) {
			return stream.Send(&pb.FlatEventBatch{Ledger: 1, Cursor: 20, Events: []*pb.FlatEvent{{Id: "late start", Cursor: 20}}})
		}
		batch := &pb.FlatEventBatch{Ledger: 1, Cursor: 50_000}
		number := streamCount.Add(1)
		if number == 1 {
			batch.Cursor = 5
		} else if number == 2 {
			batch.Cursor, batch.Events = 9, []*pb.FlatEvent{{Id: "paid", Cursor: 9}, {Id: "settled", Cursor: 9}}
		} else if number > 3 {
			return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the client has passed the lost entry")
		}
		if !request.FromTip || request.StartAgeMs == 0 || number > 1 && request.AfterCursors[1] != 5 {
			t.Errorf("stream %d has request={%v}, expected the start time, and cursor=5 after the first", number, request)
		}
		return stream.Send(batch)
	}}
	expectAnswer := gateway.startClient(t, start, 1)
	expectAnswer("follow", "paid")
	expectAnswer("follow", "CURSOR_EXPIRED", "after cursor=5")
}

// The start time holds until both ledgers of the network have a cursor. Ledger 3 is added later.
func checkDailyFollower(t *testing.T, start startDriverFunc) {
	var hasStartTime [4]atomic.Bool
	gateway := &mockGateway{stream: func(_ context.Context, request *pb.StreamParticipantEventsRequest, stream flatStream) error {
		ledger := request.Ledgers[0]
		hasStartTime[ledger].Store(request.FromTip)
		return stream.Send(&pb.FlatEventBatch{Ledger: ledger, Cursor: 1})
	}}
	expectAnswer := gateway.startClient(t, start, 1)
	for ledger := 1; ledger < len(hasStartTime); ledger++ {
		expectAnswer(fmt.Sprint("follow-until ", ledger), "OK")
		if actual, expected := hasStartTime[ledger].Load(), ledger <= 2; actual != expected {
			t.Errorf("ledger=%d has from_tip=%t, expected %t", ledger, actual, expected)
		}
	}
}

func checkFork(t *testing.T, start startDriverFunc) {
	var renewalCount atomic.Int64
	var posters, renewers sync.Map
	gateway := newRenewingGateway(&renewalCount)
	gateway.intercept = func(_ http.ResponseWriter, request *http.Request) bool {
		if path.Base(request.URL.Path) == "RenewToken" {
			renewers.Store(request.RemoteAddr, true)
		} else if _, isReused := posters.LoadOrStore(request.RemoteAddr, true); isReused {
			t.Error("the child has used its parent's connection")
		}
		return false
	}
	expectAnswer := gateway.startClient(t, start, 1)
	expectAnswer("post", "OK")
	expectAnswer("fork", "OK")
	expectAnswer("post", "OK")
	clustertest.WaitUntil(t, func() error {
		connectionCount := 0
		for range renewers.Range {
			connectionCount++
		}
		if connectionCount < 2 {
			return fmt.Errorf("the renewals have connection_count=%d, expected one for each process", connectionCount)
		}
		return nil
	})
}

// Only the proxy knows proxiedHost.
func (e example) checkProxy(t *testing.T) {
	gateway := &mockGateway{}
	upstreamAddress := gateway.startServers(t, 1)[0]
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		const credentials = "Basic dXNlcjpwQHNz"
		upstream, err := net.Dial("tcp", upstreamAddress)
		if err != nil || request.Host != proxiedHost+":443" || request.Header.Get("Proxy-Authorization") != credentials {
			t.Errorf("request=%+v with error=%v, expected a tunnel with the credentials", request, err)
			return
		}
		downstream, _, _ := http.NewResponseController(writer).Hijack()
		fmt.Fprint(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(upstream, downstream); _ = upstream.Close() }()
		go func() { _, _ = io.Copy(downstream, upstream); _ = downstream.Close() }()
	}))
	t.Cleanup(proxy.Close)
	proxyURL := "http://user:p%40ss@" + proxy.Listener.Addr().String()
	e.environment = slices.Concat(e.environment, []string{"HTTPS_PROXY=" + proxyURL, "https_proxy=" + proxyURL, "NO_PROXY=", "no_proxy="})
	if answer := e.startDriver(t, []string{proxiedHost + ":443"}, gateway.caFile)("post"); answer != "OK\n" {
		t.Errorf("answer=%q, expected OK", answer)
	}
}

func TestGoFollowerRepeatsADelayedStart(t *testing.T) {
	t.Parallel()
	var startTimeMS atomic.Int64
	var hasRequested atomic.Bool
	gateway := &mockGateway{stream: func(_ context.Context, request *pb.StreamParticipantEventsRequest, stream flatStream) error {
		event := &pb.FlatEvent{Id: "first", Cursor: 9}
		if delayRequest(t, &hasRequested, request, startTimeMS.Load()) {
			event.Id = "late start"
		}
		return stream.Send(&pb.FlatEventBatch{Ledger: 1, Cursor: 9, Events: []*pb.FlatEvent{event}})
	}}
	addresses := gateway.startServers(t, 1)
	api, err := client.New(client.Config{Addresses: addresses, CAFile: gateway.caFile, Token: "first"})
	require.NoError(t, err)
	t.Cleanup(api.Close)
	startTimeMS.Store(time.Now().UnixMilli())
	err = api.FollowFlatEvents(t.Context(), &pb.StreamParticipantEventsRequest{FromTip: true}, func(batch *pb.FlatEventBatch) error {
		return fmt.Errorf("event=%s", batch.Events[0].Id)
	})
	if actual := err.Error(); actual != "event=first" {
		t.Errorf("the follower ended with %s, expected event=first", actual)
	}
}
