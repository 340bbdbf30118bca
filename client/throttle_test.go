package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// procedureRequest is a request of an idempotent procedure.
type procedureRequest struct {
	*connect.Request[pb.PostObligationRequest]
	procedure string
}

func (r procedureRequest) Spec() connect.Spec {
	return connect.Spec{Procedure: r.procedure, IdempotencyLevel: connect.IdempotencyIdempotent}
}

// newOverloadedCaller returns a function that calls, through a client's retries, a gateway that refuses every post for
// overloadDuration. It also returns the number of attempts that have reached the gateway.
func newOverloadedCaller(t *testing.T, overloadDuration time.Duration) (call func(procedure string) error, _ *atomic.Int64) {
	api, err := New(Config{Addresses: []string{"127.0.0.1:1"}})
	require.NoError(t, err)
	var attemptCount atomic.Int64
	overloadEnd := time.Now().Add(overloadDuration)
	send := newRetryInterceptor(api.httpClient, DefaultRetryTimeout)(
		func(_ context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			attemptCount.Add(1)
			time.Sleep(100 * time.Millisecond)
			if time.Now().After(overloadEnd) || isUrgent(request.Spec().Procedure) {
				return connect.NewResponse(&pb.WriteResult{}), nil
			}
			refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the gateway is overloaded")
			refusal.RetryAfterMs = 1000
			return nil, refusal
		})
	return func(procedure string) error {
		_, err := send(t.Context(), procedureRequest{connect.NewRequest(&pb.PostObligationRequest{}), procedure})
		return err
	}, &attemptCount
}

func TestBacklogOfARefusedClientCostsTheGatewayFewAttempts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const postCount = 100
		call, attemptCount := newOverloadedCaller(t, 4*time.Second)
		var posts sync.WaitGroup
		for range postCount {
			posts.Go(func() {
				if err := call(cervanev1connect.ClearingServicePostObligationProcedure); err != nil {
					t.Errorf("a post has error=%v, expected it to outlast the overload", err)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		posts.Wait()
		if count := attemptCount.Load(); count > postCount+10 {
			t.Errorf("%d posts took %d attempts, expected at most 10 more", postCount, count)
		}
	})
}

func TestThrottledClientLocksAtOnceAndGivesUpAtItsRetryTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		call, _ := newOverloadedCaller(t, time.Hour)
		startTime, postError := time.Now(), make(chan error)
		go func() { postError <- call(cervanev1connect.ClearingServicePostObligationProcedure) }()
		time.Sleep(200 * time.Millisecond)
		if err := call(cervanev1connect.ClearingServiceLockLegProcedure); err != nil || time.Since(startTime) > 300*time.Millisecond {
			t.Errorf("the lock ended with error=%v after %s, expected none and no delay", err, time.Since(startTime))
		}
		err := GetError(<-postError)
		if elapsed := time.Since(startTime); err.Code != pb.ErrorCode_ERROR_CODE_OVERLOADED || elapsed.Truncate(time.Second) != DefaultRetryTimeout {
			t.Errorf("the post ended with error={%v} after %s, expected OVERLOADED after %s", err, elapsed, DefaultRetryTimeout)
		}
	})
}

func TestCallThatIsHeldBackGivesUpAtItsRetryTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		call, _ := newOverloadedCaller(t, time.Hour)
		var posts sync.WaitGroup
		for range 20 {
			posts.Go(func() {
				startTime := time.Now()
				err := call(cervanev1connect.ClearingServicePostObligationProcedure)
				if elapsed := time.Since(startTime); elapsed > DefaultRetryTimeout+time.Second {
					t.Errorf("a post ended with error=%v after %s, expected about %s", err, elapsed, DefaultRetryTimeout)
				}
			})
			time.Sleep(time.Second)
		}
		posts.Wait()
	})
}

// The gateway refuses everything for 3 s, and then has capacity for the new calls but none for the backlog.
func TestNewCallsDoNotWaitBehindTheBacklogOfAnOverload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		api, err := New(Config{Addresses: []string{"127.0.0.1:1"}})
		require.NoError(t, err)
		overloadEnd := time.Now().Add(3 * time.Second)
		var backlogAttemptCount atomic.Int64
		send := newRetryInterceptor(api.httpClient, DefaultRetryTimeout)(
			func(_ context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
				isBacklog := request.Header().Get(contract.BacklogHeader) != ""
				if isBacklog {
					backlogAttemptCount.Add(1)
				}
				time.Sleep(10 * time.Millisecond)
				if !isBacklog && time.Now().After(overloadEnd) {
					return connect.NewResponse(&pb.WriteResult{}), nil
				}
				refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the gateway is overloaded")
				refusal.RetryAfterMs = 1000
				return nil, refusal
			})
		var posts sync.WaitGroup
		for range 100 {
			posts.Go(func() {
				startTime := time.Now()
				request := procedureRequest{connect.NewRequest(&pb.PostObligationRequest{}), "post"}
				_, err := send(t.Context(), request)
				if elapsed := time.Since(startTime); startTime.Sub(overloadEnd) > 2100*time.Millisecond && elapsed > 10*time.Millisecond {
					t.Errorf("a post %s after the overload ended with error=%v after %s, expected no delay",
						startTime.Sub(overloadEnd), err, elapsed)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		posts.Wait()
		if count := backlogAttemptCount.Load(); count < 5 || count > 25 {
			t.Errorf("the backlog had %d attempts, expected one after each of its pauses", count)
		}
	})
}
