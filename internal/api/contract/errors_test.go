package contract

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestBareResourceExhaustedIsRetryableUnlessItNamesASize(t *testing.T) {
	t.Parallel()
	for message, expected := range map[string]pb.ErrorCode{
		"local_rate_limited": pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"":                   pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"message size 9 is larger than configured max 8":   pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
		"grpc: received message larger than max (9 vs. 8)": pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
	} {
		actual := DecodeError(connect.NewWireError(connect.CodeResourceExhausted, errors.New(message)))
		if actual.Code != expected || actual.Retryable != (expected == pb.ErrorCode_ERROR_CODE_UNAVAILABLE) {
			t.Errorf("message=%q gives {%v}, expected code=%s", message, actual, expected)
		}
	}
}
