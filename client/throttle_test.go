package client

import (
	"context"
	"slices"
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

// gatewayAttempt is an attempt that has reached the gateway.
type gatewayAttempt struct {
	startTime            time.Time
	isBacklog, isRefused bool
}

// newOverloadedCaller returns a function that calls, through a client's retries, a gateway that refuses every post for
// overloadDuration. The returned attempts may be read once every call has returned.
func newOverloadedCaller(t *testing.T, overloadDuration time.Duration) (call func(procedure string) error, _ *[]gatewayAttempt) {
	api, err := New(Config{Addresses: []string{"127.0.0.1:1"}})
	require.NoError(t, err)
	var mutex sync.Mutex
	var attempts []gatewayAttempt
	overloadEnd := time.Now().Add(overloadDuration)
	send := newRetryInterceptor(api.httpClient, DefaultRetryTimeout)(
		func(_ context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			attempt := gatewayAttempt{startTime: time.Now(), isBacklog: request.Header().Get(contract.BacklogHeader) != ""}
			time.Sleep(100 * time.Millisecond)
			attempt.isRefused = !time.Now().After(overloadEnd) && !isUrgent(request.Spec().Procedure)
			mutex.Lock()
			defer mutex.Unlock()
			attempts = append(attempts, attempt)
			if !attempt.isRefused {
				return connect.NewResponse(&pb.WriteResult{}), nil
			}
			refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the gateway is overloaded")
			refusal.RetryAfterMs = 1000
			return nil, refusal
		})
	return func(procedure string) error {
		_, err := send(t.Context(), procedureRequest{connect.NewRequest(&pb.PostObligationRequest{}), procedure})
		return err
	}, &attempts
}

func TestBacklogOfARefusedClientCostsTheGatewayFewAttempts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const postCount = 100
		call, attempts := newOverloadedCaller(t, 4*time.Second)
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
		// The pauses are random, so the test checks the start of every attempt. That permits the 6 posts that precede the
		// first refusal, and then one refused attempt per limit and pause.
		const answerDelay, minPause = 100 * time.Millisecond, time.Second
		firstStartTime, refusalCount := (*attempts)[0].startTime, 0
		for index, attempt := range *attempts {
			if attempt.isRefused {
				refusalCount++
			}
			if attempt.startTime.Sub(firstStartTime) <= answerDelay {
				continue
			}
			for _, earlier := range (*attempts)[:index] {
				// The first refusal starts the first pause; the other attempts in flight at that time do not extend it.
				if offset := earlier.startTime.Sub(firstStartTime); !earlier.isRefused || offset > 0 && offset <= answerDelay {
					continue
				}
				// A refusal pauses its own limit. That of a current call also pauses the backlog, once it has arrived.
				gap := attempt.startTime.Sub(earlier.startTime)
				isPaused := earlier.isBacklog == attempt.isBacklog || !earlier.isBacklog && gap > answerDelay
				if isPaused && gap < answerDelay+minPause {
					t.Fatalf("attempt %d (isBacklog=%t) started %s after a refused one (isBacklog=%t), expected at least %s",
						index, attempt.isBacklog, gap, earlier.isBacklog, answerDelay+minPause)
				}
			}
		}
		if len(*attempts) != postCount+refusalCount {
			t.Errorf("%d posts took %d attempts, expected only one more for each of %d refusals", postCount, len(*attempts), refusalCount)
		}
	})
}

func TestRetryDelaysSpreadFromOneToTwoTimesRetryAfter(t *testing.T) {
	t.Parallel()
	delays := make([]time.Duration, 1000)
	for index := range delays {
		delays[index] = getRetryDelay(&pb.Error{RetryAfterMs: 1000})
	}
	minDelay, maxDelay := slices.Min(delays), slices.Max(delays)
	if minDelay < time.Second || maxDelay > 2*time.Second || maxDelay-minDelay < 900*time.Millisecond {
		t.Errorf("the delays range from %s to %s, expected 1s to 2s", minDelay, maxDelay)
	}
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
