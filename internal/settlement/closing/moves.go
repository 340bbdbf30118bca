package closing

import (
	"context"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Mover moves the cash of the members that allow it between ledgers, which have paid what they can for the close of date.
// It calls payDebts after each round of moves. isFinished is false while another gateway does this.
type Mover func(
	ctx context.Context, date uint32, ledgers []uint32, payDebts func(ledgers []uint32) *pb.Error,
) (isFinished bool, err *pb.Error)

// SetMover makes the closes of c move cash before their cut-offs.
func (c *Closer) SetMover(mover Mover) { c.mover = mover }

// payAcrossLedgers reports whether the active ledgers, which have all begun the close of day, may be cut off.
func (c *Closer) payAcrossLedgers(ctx context.Context, calendar *Calendar, day *pb.LedgerDay) (isFinished bool, err *pb.Error) {
	ledgers := calendar.listActiveLedgers(day.Date, day.LedgerCount)
	payDebts := func(ledgers []uint32) *pb.Error {
		return forEachGroup(c.environment, len(ledgers), max(len(ledgers), 1),
			func(number uint32) *pb.Error { return c.payDueDebts(ctx, ledgers[number-1], day.Date) })
	}
	if err := payDebts(ledgers); err != nil || c.mover == nil {
		return err == nil, err
	}
	return c.mover(ctx, day.Date, ledgers, payDebts)
}
