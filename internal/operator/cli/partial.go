package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// While a ledger is down, a command prints what the others answer, and then fails with a client.PartialError.

const (
	partialClosePollInterval = 500 * time.Millisecond
	// maxStallWait is how long "day close" waits for a stalled day. It covers the closer's timeouts with a shard that is down.
	maxStallWait = 30 * time.Second
)

// newPartialError returns nil if no ledger is omitted.
func newPartialError(omittedLedgers []uint32) error {
	if len(omittedLedgers) == 0 {
		return nil
	}
	return &client.PartialError{OmittedLedgers: omittedLedgers}
}

func isUnavailable(err error) bool {
	return client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE
}

// listReachableDays joins all pages from fromDate on.
func listReachableDays(s *session, fromDate string) (*pb.ListDaysResponse, error) {
	request, joined := &pb.ListDaysRequest{FromDate: fromDate, Limit: client.MaxBatchItems, AllowPartial: true}, &pb.ListDaysResponse{}
	for {
		page, err := s.api.ListDays(s.ctx, request)
		if err != nil {
			return nil, err
		}
		page.Days = append(joined.Days, page.Days...)
		page.UnreachableLedgers = slices.Compact(slices.Sorted(slices.Values(append(joined.UnreachableLedgers, page.UnreachableLedgers...))))
		if joined, request.FromDate = page, page.NextFromDate; request.FromDate == "" {
			return joined, nil
		}
	}
}

func splitClosedLedgers(day *pb.BusinessDay) (closed, unclosed []uint32) {
	for _, ledger := range day.Ledgers {
		if ledger.Phase == pb.DayClosed {
			closed = append(closed, ledger.Ledger)
		} else {
			unclosed = append(unclosed, ledger.Ledger)
		}
	}
	return closed, unclosed
}

// closeReachableLedgers returns once the day is closed, or once it waits only for a ledger that is down or awaits its
// lost legs. It first lets the SDK's retries outlast a short outage.
func closeReachableLedgers(s *session, request *pb.CloseDayRequest) (*pb.BusinessDay, error) {
	day, completeError := s.api.CloseDayAndWait(s.ctx, request)
	if !isUnavailable(completeError) {
		return day, completeError
	}
	request = proto.CloneOf(request)
	request.AllowPartial = true
	for waitStart := time.Now(); ; {
		day, err := s.api.CloseDay(s.ctx, request)
		if err != nil {
			// completeError says that the close may have begun.
			return nil, errors.Join(completeError, err)
		}
		if !day.IsStalled {
			waitStart = time.Now()
		}
		if day.Phase == pb.DayClosed || time.Since(waitStart) > maxStallWait {
			return day, nil
		}
		if !wait.SleepUnlessDone(s.ctx, partialClosePollInterval) {
			return nil, s.ctx.Err()
		}
	}
}

// findDownLedgers returns the ledgers that answer neither a probe nor a read that can outlast an election.
func findDownLedgers(s *session, participant string) (downLedgers []uint32, err error) {
	probed, err := s.api.ListAccounts(s.ctx, &pb.ListAccountsRequest{Participant: participant, AllowPartial: true})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, groupclient.QueryTimeout)
	defer cancel()
	isDown := concurrent.MapItems(probed.UnreachableLedgers, func(ledger uint32) bool {
		_, err := s.api.ListAccounts(ctx, &pb.ListAccountsRequest{Ledger: ledger, Participant: participant})
		return err != nil
	})
	for index, ledger := range probed.UnreachableLedgers {
		if isDown[index] {
			downLedgers = append(downLedgers, ledger)
		}
	}
	return downLedgers, nil
}
