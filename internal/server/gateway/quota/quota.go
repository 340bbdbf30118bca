// Package quota limits each participant's use of one gateway: its concurrent calls, its rate of calls and writes, and
// the IDs that it stores on the ledgers.
package quota

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// burstDuration is how much of its rate limit a participant can spend at once.
const burstDuration = time.Second

// Table limits each participant's use of this gateway.
type Table struct {
	// rateLimit is in calls and writes per second; 0 disables it.
	rateLimit int
	// idLimit is in stored IDs of each IDClass per idLimitPeriod; 0 disables it.
	idLimit int

	mutex  sync.Mutex
	quotas map[string]*Usage
	// pruneAtCount is the number of quotas at which the idle ones are removed.
	pruneAtCount int
}

// Usage is what one participant has spent.
type Usage struct {
	participant string
	callCounts  [classCount]int
	// theoreticalArrivalTime is the time up to which the rate limit is spent (the generic cell rate algorithm).
	theoreticalArrivalTime time.Time
	// idArrivalTimes is the same for idLimit.
	idArrivalTimes [idClassCount]time.Time
}

// NewTable returns a table in which nothing is spent.
func NewTable(settings *config.Settings) *Table {
	return &Table{
		rateLimit: settings.ParticipantRateLimit, idLimit: settings.ParticipantIDLimit, quotas: map[string]*Usage{},
	}
}

type usageKey struct{}

// GetUsage returns the usage of the participant that StartCall has admitted, or nil for any other caller.
func GetUsage(ctx context.Context) *Usage {
	used, _ := ctx.Value(usageKey{}).(*Usage)
	return used
}

// StartCall admits participant's call of method, and returns a context for GetUsage. The caller calls endCall.
func (t *Table) StartCall(
	ctx context.Context, participant, method string,
) (_ context.Context, endCall func(), _ *pb.Error) {
	class := classifyMethod(method)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	used := t.quotas[participant]
	if used == nil {
		t.pruneLocked()
		used = &Usage{participant: participant}
		t.quotas[participant] = used
	}
	if limit := maxConcurrentCalls[class]; used.callCounts[class] >= limit {
		return nil, nil, pb.NewError(apierror.RateLimited, "participant %q has its maximum of %d concurrent calls of this kind",
			participant, limit)
	}
	if class != classUrgent {
		if err := t.chargeLocked(used, 1); err != nil {
			return nil, nil, err
		}
	}
	used.callCounts[class]++
	return context.WithValue(ctx, usageKey{}, used), func() { t.endCall(used, class) }, nil
}

func (t *Table) endCall(used *Usage, class callClass) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	used.callCounts[class]--
}

// CountCalls returns the number of a participant's calls in progress, apart from the urgent ones.
func (t *Table) CountCalls(participant string) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	used := t.quotas[participant]
	if used == nil {
		return 0
	}
	return used.callCounts[classOrdinary] + used.callCounts[classBatch] + used.callCounts[classSearch]
}

// ChargeItems spends itemCount units of a participant's rate limit. used is nil for an operator.
func (t *Table) ChargeItems(used *Usage, itemCount int) *pb.Error {
	if used == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.chargeLocked(used, itemCount)
}

// chargeLocked admits a batch of any size while some credit is left, and lets
// it overdraw. A batch above the burst would otherwise never be admitted.
func (t *Table) chargeLocked(used *Usage, itemCount int) *pb.Error {
	if t.rateLimit == 0 {
		return nil
	}
	now := time.Now()
	debt := max(used.theoreticalArrivalTime.Sub(now), 0)
	if debt > burstDuration {
		return pb.NewError(apierror.RateLimited, "participant %q exceeds participant_rate_limit=%d per second; retry in %s",
			used.participant, t.rateLimit, (debt - burstDuration).Round(time.Millisecond))
	}
	used.theoreticalArrivalTime = now.Add(debt + time.Duration(itemCount)*time.Second/time.Duration(t.rateLimit))
	return nil
}

// pruneLocked removes idle quotas each time that the table has doubled.
func (t *Table) pruneLocked() {
	if len(t.quotas) < t.pruneAtCount {
		return
	}
	now := time.Now()
	maps.DeleteFunc(t.quotas, func(_ string, used *Usage) bool {
		return used.callCounts == [classCount]int{} && used.theoreticalArrivalTime.Before(now) &&
			!slices.ContainsFunc(used.idArrivalTimes[:], now.Before)
	})
	t.pruneAtCount = 2*len(t.quotas) + 1024
}
