package client

import (
	"context"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const closePollInterval = 200 * time.Millisecond

// CloseDayAndWait begins the close of a day, unless that has been done, and returns once its statements are final.
// With AllowPartial, it waits only for the ledgers that answer.
// The close continues if ctx ends. Once it has begun, any other failure is UNAVAILABLE.
func (c *Client) CloseDayAndWait(ctx context.Context, request *pb.CloseDayRequest) (*pb.BusinessDay, error) {
	for hasBegun := false; ; hasBegun = true {
		day, err := c.CloseDay(ctx, request)
		if err != nil && hasBegun && ctx.Err() == nil {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"the close of date=%s has begun and continues, and a poll of its phase failed with %v", request.Date, err)
		}
		if err != nil || day.Phase == pb.DayClosed {
			return day, err
		}
		if !wait.SleepUnlessDone(ctx, closePollInterval) {
			return nil, ctx.Err()
		}
	}
}

// IterateDays yields the business days from fromDate on, which may be empty. An error is the last element.
func (c *Client) IterateDays(ctx context.Context, fromDate string) iter.Seq2[*pb.BusinessDay, error] {
	return func(yield func(*pb.BusinessDay, error) bool) {
		for request := (&pb.ListDaysRequest{FromDate: fromDate, Limit: MaxBatchItems}); ; {
			page, err := c.ListDays(ctx, request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, day := range page.Days {
				if !yield(day, nil) {
					return
				}
			}
			request.FromDate = page.NextFromDate
			if request.FromDate == "" {
				return
			}
		}
	}
}

// IterateDayStatement yields the parts of every page of a request without a format. An error is the last element.
func (c *Client) IterateDayStatement(
	ctx context.Context, request *pb.GetDayStatementRequest,
) iter.Seq2[*pb.AccountStatement, error] {
	return iterateList(ctx, request, c.GetDayStatement, (*pb.GetDayStatementResponse).GetAccounts)
}

// PartialError ends an answer that has everything but the part of some ledgers.
type PartialError struct{ OmittedLedgers []uint32 }

func (e *PartialError) Error() string {
	return fmt.Sprintf("the answer is partial: it lacks ledgers=%v, which are down, await their lost legs or wait for such a ledger", e.OmittedLedgers)
}

// WriteDayStatement writes the file of a request that has a format. After an error, the file is incomplete. After a
// *PartialError, which needs AllowPartial, it is well-formed.
func (c *Client) WriteDayStatement(ctx context.Context, request *pb.GetDayStatementRequest, writer io.Writer) error {
	if request.Format == pb.StatementFormat_STATEMENT_FORMAT_UNSPECIFIED {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "format is unspecified, expected CSV or CAMT053")
	}
	var omittedLedgers []uint32
	getText := func(page *pb.GetDayStatementResponse) []*string {
		omittedLedgers = page.OmittedLedgers
		return []*string{&page.Text}
	}
	for text, err := range iterateList(ctx, request, c.GetDayStatement, getText) {
		if err == nil {
			_, err = io.WriteString(writer, *text)
		}
		if err != nil {
			return err
		}
	}
	if len(omittedLedgers) > 0 {
		return &PartialError{OmittedLedgers: omittedLedgers}
	}
	return nil
}

// ReadArchive returns the stored bytes of one block of a ledger's closed day, or of its index if blockNumber is -1.
func (c *Client) ReadArchive(ctx context.Context, date string, ledger uint32, blockNumber int) ([]byte, error) {
	request := &pb.GetArchiveBlockRequest{Date: date, Ledger: ledger, Offset: new(uint64(0))}
	if blockNumber >= 0 {
		request.Block = new(uint32(blockNumber))
	}
	var content []byte
	for {
		response, err := c.GetArchiveBlock(ctx, request)
		if err != nil {
			return nil, err
		}
		content = append(content, response.Content...)
		if response.NextOffset == 0 {
			return content, nil
		}
		request.Offset = &response.NextOffset
	}
}
