package quota

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/server/config"
)

func TestDefaultIDQuotaSustainsTheBusiestFirm(t *testing.T) {
	// The firm posts a sixth of the network's 3,000,000 daily obligations, and pays or cancels each one.
	const dailyWriteCount = 2 * 3_000_000 / 6
	quotas, used := NewTable(new(config.NewStandardSettings())), &Usage{participant: "dealer"}
	for day := range 400 {
		if err := quotas.chargeIDs(used, idCounts{IDClassDebt: dailyWriteCount}); err != nil {
			t.Fatalf("chargeIDs on day %d = %v, expected no error", day+1, err)
		}
		used.idArrivalTimes[IDClassDebt] = used.idArrivalTimes[IDClassDebt].Add(-idLimitPeriod)
	}
}

func TestRestoredQuotaFollowsTheLimitAndTheClock(t *testing.T) {
	now := time.Now()
	for name, c := range map[string]struct {
		limit                  int
		savedAge, expectedDebt time.Duration
	}{
		"same limit":     {limit: 24, savedAge: time.Hour, expectedDebt: 11 * time.Hour},
		"raised limit":   {limit: 48, expectedDebt: 6 * time.Hour},
		"lowered limit":  {limit: 1, expectedDebt: idLimitPeriod},
		"clock set back": {limit: 24, savedAge: -1000 * time.Hour, expectedDebt: 12 * time.Hour},
	} {
		table := &Table{idLimit: c.limit, quotas: map[string]*Usage{}}
		table.restoreSpentIDs(savedQuotas{
			SavedAt: now.Add(-c.savedAge), SpentCounts: map[string]idCounts{"alice": {IDClassRequest: 12}},
		}, now)
		if debt := table.quotas["alice"].idArrivalTimes[IDClassRequest].Sub(now); debt != c.expectedDebt {
			t.Errorf("%s: debt=%s, expected %s", name, debt, c.expectedDebt)
		}
	}
}
