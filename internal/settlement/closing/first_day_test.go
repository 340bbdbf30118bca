package closing_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// Ledger 1 writes the time index record of second 1 at 1100 ms, and ledger 2 only with its leg of the cycle.
func TestFirstDayHasWholeCyclesAtEveryHorizon(t *testing.T) {
	for _, testCase := range []struct {
		horizonMS, cycleTimeMS int64
		expectedCycleCount     uint64
	}{
		{1000, 1500, 1}, {1101, 1500, 0}, {1500, 1500, 0}, {1101, 1999, 0}, {1501, 1500, 0},
		{1101, 2000, 1}, {2000, 2000, 1},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			f := newFixture(t)
			f.timeMS = startTimeMS + 1100
			f.applyText(1, `transfer {request_id: "c" payer: "$issuer" payee: "alice" amount: 1}`)
			f.timeMS = startTimeMS + testCase.cycleTimeMS
			for number := uint32(1); number <= 2; number++ {
				f.lockLeg(number, "cycle", 0, 30)
				f.claimLeg(number, "cycle")
			}
			f.timeMS += 40_000
			for _, history := range f.histories {
				history.BeginEntry(f.index, f.timeMS, startTimeMS+testCase.horizonMS)
			}
			f.closeDay(monday)
			report, err := days.VerifyDays(t.Context(), f.readArchive, []string{swap.FormatDate(monday)})
			require.NoError(t, err)
			if report.CycleCount != testCase.expectedCycleCount {
				t.Errorf("CycleCount = %d, expected %d", report.CycleCount, testCase.expectedCycleCount)
			}
		})
	}
}
