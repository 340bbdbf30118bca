package finderrole

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/fairshare"
	"github.com/cervane/cervane/internal/netting/advice"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A book is reused for bookReuseRatio times the time that the planning goroutine spent on copying it. Copies
	// therefore take at most 1/bookReuseRatio of that goroutine's time, however many callers ask.
	bookReuseRatio = 20
	// A computation keeps its slot for advicePauseRatio times its duration. One caller therefore
	// gets at most a quarter of a core, and all of them together a half.
	adviceSlotCount  = 2
	advicePauseRatio = 3
)

// advisor computes funding advice off the planning goroutine.
type advisor struct {
	slots *fairshare.Queue
	// mutex is held while a book is copied or used.
	mutex sync.Mutex
	// book is nil once it has expired.
	book atomic.Pointer[timedBook]
}

// timedBook is a book, the time at which its copy started, and the ledgers that it lacks.
type timedBook struct {
	*advice.Book
	startTime          time.Time
	unreachableLedgers []uint32
}

func newAdvisor() *advisor {
	return &advisor{slots: fairshare.NewQueue(adviceSlotCount)}
}

// GetFundingAdvice implements pb.FinderServiceServer.
func (r *Role) GetFundingAdvice(
	ctx context.Context, request *pb.GetFundingAdviceRequest,
) (*pb.FundingAdvice, error) {
	view, err := r.getStartedView(ctx)
	if err != nil {
		return nil, err
	}
	release, err := view.advisor.slots.AcquireSlot(ctx, fairshare.GetCaller(ctx))
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	// The next caller can use a book whose own caller has left.
	response, duration, err := view.computeAdvice(context.WithoutCancel(ctx), request.Participant)
	time.AfterFunc(advicePauseRatio*duration, release)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return response, nil
}

// computeAdvice also returns the duration of the computation, without that of a copy.
func (v *graphView) computeAdvice(
	ctx context.Context, participant string,
) (response *pb.FundingAdvice, duration time.Duration, err error) {
	v.advisor.mutex.Lock()
	defer v.advisor.mutex.Unlock()
	book := v.advisor.book.Load()
	if book == nil {
		book, err = v.copyBook(ctx)
		if err != nil {
			return nil, 0, err
		}
	}
	var request *advice.Request
	err = v.executeInput(ctx, func() { request = v.core.BuildAdviceRequest(participant) })
	if err != nil || request == nil {
		return &pb.FundingAdvice{UnreachableLedgers: book.unreachableLedgers}, 0, err
	}
	startTime := time.Now()
	result := book.ComputeAdvice(request)
	response = &pb.FundingAdvice{
		Truncated: result.IsTruncated, AgeMs: time.Since(book.startTime).Milliseconds(),
		UnreachableLedgers: book.unreachableLedgers,
	}
	for _, option := range result.Options {
		response.Options = append(response.Options, &pb.FundingOption{
			Ledger: uint32(option.Ledger) + 1, Deposit: option.Deposit, Cleared: option.Cleared,
			EstimatedCleared: option.Estimated,
		})
	}
	return response, time.Since(startTime), nil
}

// copyBook copies one part of the graph in each step of planning, and stores the book until it expires.
func (v *graphView) copyBook(ctx context.Context) (*timedBook, error) {
	var participantCount, debtCount int
	if err := v.executeInput(ctx, func() { participantCount, debtCount = v.core.GetGraphSize() }); err != nil {
		return nil, err
	}
	copier, book := v.core.NewCopier(participantCount, debtCount), &timedBook{startTime: time.Now()}
	var copyTime time.Duration
	for isComplete := false; !isComplete; {
		err := v.executeInput(ctx, func() {
			startTime := time.Now()
			isComplete = copier.CopyPart()
			copyTime += time.Since(startTime)
		})
		if err != nil {
			return nil, err
		}
	}
	book.Book, book.unreachableLedgers = advice.NewBook(&copier.Snapshot), copier.ListUnreachableLedgers()
	v.advisor.book.Store(book)
	time.AfterFunc(bookReuseRatio*copyTime, func() { v.advisor.book.Store(nil) })
	return book, nil
}
