package gateway

import (
	"testing"

	"github.com/cervane/cervane/internal/server/config"
)

func TestDefaultIDQuotaSustainsTheBusiestFirm(t *testing.T) {
	// The firm posts a sixth of the network's 3,000,000 daily obligations, and pays or cancels each one.
	const dailyWriteCount = 2 * 3_000_000 / 6
	quotas, used := newQuotaTable(new(config.NewStandardSettings())), &quota{participant: "dealer"}
	for day := range 400 {
		if err := quotas.chargeIDs(used, idCounts{idClassDebt: dailyWriteCount}); err != nil {
			t.Fatalf("chargeIDs on day %d = %v, expected no error", day+1, err)
		}
		used.idsPaidUntil[idClassDebt] = used.idsPaidUntil[idClassDebt].Add(-idLimitPeriod)
	}
}
