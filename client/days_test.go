package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/contract"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// closingGateway accepts successCount calls of CloseDay, and fails the later ones with failureCode.
type closingGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	successCount int64
	failureCode  pb.ErrorCode
	callCount    atomic.Int64
}

func (g *closingGateway) CloseDay(context.Context, *pb.CloseDayRequest) (*pb.BusinessDay, error) {
	if g.callCount.Add(1) > g.successCount {
		return nil, contract.EncodeError(pb.NewError(g.failureCode, "scripted failure"))
	}
	return &pb.BusinessDay{Phase: pb.DayBegun}, nil
}

func TestFailedPollIsNoRejectionOfTheClose(t *testing.T) {
	for _, failureCode := range []pb.ErrorCode{codeUnauthenticated, codeOverloaded} {
		for successCount, expectedCode := range []pb.ErrorCode{failureCode, codeUnavailable} {
			_, config := startServer(t, &closingGateway{successCount: int64(successCount), failureCode: failureCode})
			config.RetryTimeout = -1
			_, err := newClient(t, config).CloseDayAndWait(t.Context(), &pb.CloseDayRequest{Date: "2027-01-04"})
			if client.GetError(err).GetCode() != expectedCode || !strings.Contains(err.Error(), "scripted failure") {
				t.Errorf("success_count=%d: error=%v, expected code=%s and the cause", successCount, err, expectedCode)
			}
		}
	}
}
