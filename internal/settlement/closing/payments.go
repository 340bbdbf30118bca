package closing

import (
	"context"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// AwaitsUpgrade is true while a ledger applies the rules of version 6 or earlier, by which it computes no payments.
func (c *Calendar) AwaitsUpgrade() bool { return c.minVersion < machine.VersionClosePaymentRounds }

func (c *Calendar) checkPaymentsSupported(date uint32) *pb.Error {
	if c.AwaitsUpgrade() {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "pay_due=true for date=%s needs every ledger at "+
			"version %d; run \"cervane cluster finish-upgrade\"", swap.FormatDate(date), machine.VersionClosePaymentRounds)
	}
	return nil
}

// payDueDebts requests rounds of payments until one has left nothing to pay. Every ledger does so before the first
// cut-off, so that the cut-offs are close together.
func (c *Closer) payDueDebts(ctx context.Context, ledger, date uint32) *pb.Error {
	command := pb.NewDayCommand(&pb.DayCommand{Kind: &pb.DayCommand_PayDue{PayDue: &pb.PayDueCommand{Date: date}}})
	for {
		result, err := c.environment.ExecuteOnLedger(ctx, ledger, command)
		if err != nil || !result.GetDay().GetHasPaymentsLeft() {
			return err
		}
	}
}

// advanceToPhase repeats its command until the ledger has reached its phase, because payments may precede a cut-off.
// It also returns once the ledger waits for its legs.
func (c *Closer) advanceToPhase(ctx context.Context, calendar *Calendar, ledger uint32, command *pb.LedgerDay) *pb.Error {
	for {
		own, err := advanceDay(ctx, c.environment, ledger, command)
		if err != nil {
			return err
		}
		if calendar.storeDay(ledger, own); own.Phase >= command.Phase || own.Drain.AwaitsLegs() {
			return nil
		}
	}
}
