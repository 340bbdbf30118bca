package client

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/api/contract"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond

	untrustedGatewayMessage = "verify the gateway against CAFile"
)

// backoff yields exponentially growing delays with jitter.
type backoff struct{ delay time.Duration }

// waitForRetry sleeps for the next delay, or until ctx ends.
func (b *backoff) waitForRetry(ctx context.Context) error {
	b.delay = min(max(2*b.delay, minRetryDelay), maxRetryDelay)
	select {
	case <-time.After(b.delay/2 + rand.N(b.delay/2)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// classifyError is GetError, except that an untrusted certificate, which no
// retry can cure, is not retryable.
func classifyError(err error) *pb.Error {
	if _, found := errors.AsType[*tls.CertificateVerificationError](err); found {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "%s: %v", untrustedGatewayMessage, err)
	}
	return GetError(err)
}

// classifyUnaryError is classifyError, except for a batch that is too large for a gateway to decode.
// That rejection has only an RPC status, but request shows that it cannot have applied.
func classifyUnaryError(request connect.AnyRequest, err error) *pb.Error {
	apiError := classifyError(err)
	message, isMessage := request.Any().(proto.Message)
	if !isMessage || !isUncertain(apiError) || connect.CodeOf(err) != connect.CodeInvalidArgument {
		return apiError
	}
	for field, value := range message.ProtoReflect().Range {
		if field.IsList() && !field.IsPacked() && value.List().Len() > MaxBatchItems {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
				"%s has %d items, expected at most %d", field.Name(), value.List().Len(), MaxBatchItems)
		}
	}
	return apiError
}

// isUrgent reports whether a delay of procedure could cost the participant its funds. No gateway refuses it for overload.
func isUrgent(procedure string) bool {
	return procedure == cervanev1connect.ClearingServiceLockLegProcedure ||
		procedure == cervanev1connect.ClearingServiceClaimLegProcedure
}

// explainUnsentAttempt returns the error of a call whose next attempt throttledCall.beginAttempt has failed with err.
func explainUnsentAttempt(err error, mayHaveApplied bool) error {
	if refusal, isRefusal := errors.AsType[*pb.Error](err); isRefusal && mayHaveApplied {
		return keepUncertainty(refusal)
	}
	return err
}

// newRetryInterceptor repeats the unary calls that the schema marks as idempotent.
func newRetryInterceptor(httpClient *authorizingClient, retryTimeout time.Duration) connect.UnaryInterceptorFunc {
	throttle := &callThrottle{}
	return func(call connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			isIdempotent := request.Spec().IdempotencyLevel != connect.IdempotencyUnknown
			state := throttledCall{throttle: throttle}
			var delays backoff
			mayHaveApplied := false
			isThrottled := retryTimeout > 0 && !isUrgent(request.Spec().Procedure)
			if isThrottled {
				state.number = throttle.callCount.Add(1)
			}
			for {
				if isThrottled {
					if err := state.beginAttempt(ctx, retryTimeout); err != nil {
						return nil, explainUnsentAttempt(err, mayHaveApplied)
					}
					if state.isBacklog {
						request.Header().Set(contract.BacklogHeader, "true")
					}
				}
				usedToken, gatewayIndex := httpClient.getToken(), httpClient.transport.currentIndex.Load()
				startedAt := time.Now()
				response, err := call(ctx, request)
				if isThrottled {
					state.endAttempt(GetError(err))
				}
				if err == nil {
					if mayHaveApplied {
						markResent(response.Any())
					}
					return response, nil
				}
				if ctx.Err() != nil {
					return nil, ctx.Err()
				}
				state.startDeadline(retryTimeout)
				apiError := classifyUnaryError(request, err)
				httpClient.transport.leaveIfUnavailable(gatewayIndex, apiError)
				isRetryable := apiError.Retryable || httpClient.isRenewed(apiError, usedToken)
				isWrite := request.Spec().IdempotencyLevel != connect.IdempotencyNoSideEffects
				if mayHaveApplied || isWrite && hasExpiredWithin(apiError, time.Since(startedAt)) {
					apiError = keepUncertainty(apiError)
				}
				mayHaveApplied = mayHaveApplied || isUncertain(apiError) && isWrite
				if !isRetryable || !isIdempotent || time.Now().After(state.deadline) {
					return nil, apiError
				}
				if err := delays.waitForRetry(ctx); err != nil {
					return nil, errors.Join(err, apiError)
				}
			}
		}
	}
}
