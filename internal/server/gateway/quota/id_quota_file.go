package quota

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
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

func (t *Table) captureSpentIDs(now time.Time) savedQuotas {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	saved := savedQuotas{SavedAt: now, SpentCounts: map[string]idCounts{}}
	for participant, used := range t.quotas {
		var counts idCounts
		for class, arrivalTime := range used.idArrivalTimes {
			if debt := arrivalTime.Sub(now); debt > minSavedDebt {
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
func (t *Table) restoreSpentIDs(saved savedQuotas, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	chargedAt := now.Add(-max(now.Sub(saved.SavedAt), 0))
	for participant, counts := range saved.SpentCounts {
		used := &Usage{participant: participant}
		for class, count := range counts {
			burstCount := int(idClasses[class].burst / t.computeIDCost(class, 1))
			used.idArrivalTimes[class] = chargedAt.Add(t.computeIDCost(class, min(count, burstCount)))
		}
		t.quotas[participant] = used
	}
}

// LoadFile logs an error and continues, because whole quotas are better than no gateway.
func (t *Table) LoadFile(dataDirectory string, logger *slog.Logger) {
	path := filepath.Join(dataDirectory, quotaFileName)
	var saved savedQuotas
	content, err := os.ReadFile(path)
	if t.idLimit == 0 || errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err != nil {
		logger.Warn("the quotas of stored IDs start whole", "path", path, "error", err)
		return
	}
	t.restoreSpentIDs(saved, time.Now())
}

// SavePeriodically saves once more when ctx ends.
func (t *Table) SavePeriodically(ctx context.Context, dataDirectory string, logger *slog.Logger) {
	path := filepath.Join(dataDirectory, quotaFileName)
	var previous savedQuotas
	for isRunning, hasFailed := true, false; isRunning; {
		isRunning = wait.SleepUnlessDone(ctx, quotaSaveInterval)
		saved := t.captureSpentIDs(time.Now())
		if len(saved.SpentCounts) == 0 && len(previous.SpentCounts) == 0 {
			continue
		}
		content, err := json.Marshal(saved)
		if err == nil {
			err = atomicfile.Write(path, content)
		}
		if err != nil && !hasFailed {
			logger.Warn("a restart would renew the quotas of stored IDs", "error", err)
		}
		previous, hasFailed = saved, err != nil
	}
}
