package days

import (
	"cmp"
	"context"
	"time"

	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// No write applies during a round of a close's payments. A full round takes 100 ms of CPU time, which lasts seconds if every
// ledger of a busy machine has one. See journal/bugs/close/rounds-stall-writes.md.
const (
	// minRoundDebtCount bounds the duration of an overloaded close, and the records of debts that it pays in parts.
	minRoundDebtCount = 5000
	// maxRoundDoublings reaches the ledger's own limit.
	maxRoundDoublings = 2
	// A round that takes over maxRoundDelay more than the fastest day command of its ledger halves the next one. One that takes
	// under half of that doubles it.
	maxRoundDelay = 300 * time.Millisecond
)

// roundSizer sets the size of each round that a closer requests. Calls for different ledgers may be concurrent.
type roundSizer struct {
	closing.Environment
	// ledgers is indexed by ledger - 1.
	ledgers [wire.MaxLedgers]roundSize
}

type roundSize struct {
	date          uint32
	doublingCount int
	minDuration   time.Duration
}

func (r *roundSizer) ExecuteOnLedger(ctx context.Context, number uint32, command *pb.LedgerCommand) (*pb.LedgerResult, *pb.Error) {
	round := command.GetDay().GetPayDue()
	date := cmp.Or(round.GetDate(), command.GetDay().GetAdvance().GetDate())
	if date == 0 {
		return r.Environment.ExecuteOnLedger(ctx, number, command)
	}
	size := &r.ledgers[number-1]
	if size.date != date {
		*size = roundSize{date: date}
	}
	if round != nil {
		command = pb.NewDayCommand(&pb.DayCommand{Kind: &pb.DayCommand_PayDue{
			PayDue: &pb.PayDueCommand{Date: date, MaxDebtCount: minRoundDebtCount << size.doublingCount},
		}})
	}
	start := time.Now()
	result, err := r.Environment.ExecuteOnLedger(ctx, number, command)
	duration := time.Since(start)
	if err == nil {
		size.minDuration = min(cmp.Or(size.minDuration, duration), duration)
	}
	switch delay := duration - size.minDuration; {
	case round == nil:
	case err != nil || delay > maxRoundDelay:
		size.doublingCount = max(size.doublingCount-1, 0)
	case delay < maxRoundDelay/2 && result.GetDay().GetHasPaymentsLeft():
		size.doublingCount = min(size.doublingCount+1, maxRoundDoublings)
	}
	return result, err
}
