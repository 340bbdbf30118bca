package cli

import (
	"strings"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestEveryErrorExceptAVerdictNamesTheRequestID(t *testing.T) {
	flag := &requestIDFlag{name: "request-id", value: "generated"}
	for code, isIDExpected := range map[pb.ErrorCode]bool{
		pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED:    true,
		pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER:     true,
		pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE:    true,
		pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED: true,
		pb.ErrorCode_ERROR_CODE_RATE_LIMITED:       true,
		pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS: false,
	} {
		err := flag.explainError(pb.NewError(code, "message"))
		if strings.Contains(err.Error(), "--request-id generated") != isIDExpected {
			t.Errorf("error=%q, expected the presence of the request ID to be %t", err, isIDExpected)
		}
	}
}
