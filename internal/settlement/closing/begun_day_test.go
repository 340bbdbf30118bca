package closing_test

import (
	"context"
	"testing"

	"github.com/cervane/cervane/internal/settlement/closing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// overloadedEnvironment refuses every query of a ledger.
type overloadedEnvironment struct{ *fixture }

func (overloadedEnvironment) QueryLedger(context.Context, uint32, *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
	return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the ledger is overloaded")
}

func TestFailedReadOfBegunDayIsUnavailable(t *testing.T) {
	_, err := closing.ReadBegunDay(t.Context(), overloadedEnvironment{newFixture(t)}, monday)
	if expected := pb.ErrorCode_ERROR_CODE_UNAVAILABLE; err.GetCode() != expected {
		t.Errorf("error=%v, expected code=%s", err, expected)
	}
}
