package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/wait"
)

const (
	quotaFileName = "id-quotas.json"
	// quotaSaveInterval bounds the spending that a crash forgets.
	quotaSaveInterval = time.Second
	// minSavedDebt leaves out the participants whose quota is whole again within that time.
	minSavedDebt = time.Minute
)

// savedQuotas is the content of the quota file. It has counts, so that it holds for another participant_id_limit.
type savedQuotas struct {
	SavedAt time.Time `json:"saved_at"`
	// SpentCounts has the IDs that each participant had spent and not regained.
	SpentCounts map[string]idCounts `json:"spent_counts"`
}

func (t *quotaTable) captureSpentIDs(now time.Time) savedQuotas {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	saved := savedQuotas{SavedAt: now, SpentCounts: map[string]idCounts{}}
	for participant, used := range t.quotas {
		var counts idCounts
		for class, paidUntil := range used.idsPaidUntil {
			if debt := paidUntil.Sub(now); debt > minSavedDebt {
				cost := t.computeIDCost(class, 1)
				counts[class] = int((debt + cost - 1) / cost)
			}
		}
		if counts != (idCounts{}) {
			saved.SpentCounts[participant] = counts
		}
	}
	return saved
}

// restoreSpentIDs charges at most a whole burst, also after the limit was lowered or the clock was set back.
func (t *quotaTable) restoreSpentIDs(saved savedQuotas, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	chargedAt := now.Add(-max(now.Sub(saved.SavedAt), 0))
	for participant, counts := range saved.SpentCounts {
		used := &quota{participant: participant}
		for class, count := range counts {
			burstCount := int(idClasses[class].burst / t.computeIDCost(class, 1))
			used.idsPaidUntil[class] = chargedAt.Add(t.computeIDCost(class, min(count, burstCount)))
		}
		t.quotas[participant] = used
	}
}

func (g *Gateway) getQuotaPath() string { return filepath.Join(g.config.DataDirectory, quotaFileName) }

// loadQuotas logs an error and continues, because whole quotas are better than no gateway.
func (g *Gateway) loadQuotas() {
	var saved savedQuotas
	content, err := os.ReadFile(g.getQuotaPath())
	if g.quotas.idLimit == 0 || errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err != nil {
		g.config.Logger.Warn("the quotas of stored IDs start whole", "path", g.getQuotaPath(), "error", err)
		return
	}
	g.quotas.restoreSpentIDs(saved, time.Now())
}

// saveQuotasPeriodically saves once more when ctx ends.
func (g *Gateway) saveQuotasPeriodically(ctx context.Context) {
	var previous savedQuotas
	for isRunning, hasFailed := true, false; isRunning; {
		isRunning = wait.SleepUnlessDone(ctx, quotaSaveInterval)
		saved := g.quotas.captureSpentIDs(time.Now())
		if len(saved.SpentCounts) == 0 && len(previous.SpentCounts) == 0 {
			continue
		}
		content, err := json.Marshal(saved)
		if err == nil {
			err = atomicfile.Write(g.getQuotaPath(), content)
		}
		if err != nil && !hasFailed {
			g.config.Logger.Warn("a restart would renew the quotas of stored IDs", "error", err)
		}
		previous, hasFailed = saved, err != nil
	}
}
