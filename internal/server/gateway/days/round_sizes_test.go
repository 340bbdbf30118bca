package days

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/settlement/closing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// roundEnvironment answers a command after roundTrip, and timePerDebt for each debt of a round.
type roundEnvironment struct {
	closing.Environment
	roundTrip, timePerDebt time.Duration
	debtCounts             []uint32
}

func (e *roundEnvironment) ExecuteOnLedger(_ context.Context, _ uint32, command *pb.LedgerCommand) (*pb.LedgerResult, *pb.Error) {
	round := command.GetDay().GetPayDue()
	if round != nil {
		e.debtCounts = append(e.debtCounts, round.MaxDebtCount)
	}
	time.Sleep(e.roundTrip + e.timePerDebt*time.Duration(round.GetMaxDebtCount()))
	return &pb.LedgerResult{Day: &pb.DayResult{HasPaymentsLeft: true}}, nil
}

func TestRoundSizeFollowsTheLedgersSpeedAndNotItsDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		environment := &roundEnvironment{roundTrip: time.Second}
		sizer := &roundSizer{Environment: environment}
		requireSizes := func(date uint32, timePerDebt time.Duration, expected ...uint32) {
			t.Helper()
			environment.timePerDebt, environment.debtCounts = timePerDebt, nil
			_, _ = sizer.ExecuteOnLedger(t.Context(), 1, pb.NewAdvanceCommand(&pb.LedgerDay{Date: date, Phase: pb.DayBegun}))
			for range expected {
				_, _ = sizer.ExecuteOnLedger(t.Context(), 1, pb.NewDayCommand(&pb.DayCommand{Kind: &pb.DayCommand_PayDue{PayDue: &pb.PayDueCommand{Date: date}}}))
			}
			if !slices.Equal(environment.debtCounts, expected) {
				t.Errorf("time_per_debt=%s gives debt_counts=%v, expected %v", timePerDebt, environment.debtCounts, expected)
			}
		}
		requireSizes(1, 5*time.Microsecond, 5000, 10_000, 20_000, 20_000)
		requireSizes(1, 25*time.Microsecond, 20_000, 10_000, 10_000)
		requireSizes(2, time.Millisecond, 5000, 5000)
	})
}
