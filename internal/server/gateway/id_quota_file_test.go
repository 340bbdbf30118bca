package gateway

import (
	"testing"
	"time"
)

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
		table := &quotaTable{idLimit: c.limit, quotas: map[string]*quota{}}
		table.restoreSpentIDs(savedQuotas{
			SavedAt: now.Add(-c.savedAge), SpentCounts: map[string]idCounts{"alice": {idClassRequest: 12}},
		}, now)
		if debt := table.quotas["alice"].idsPaidUntil[idClassRequest].Sub(now); debt != c.expectedDebt {
			t.Errorf("%s: debt=%s, expected %s", name, debt, c.expectedDebt)
		}
	}
}
