package gateway

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// burstDuration is how much of its rate limit a participant can spend at once.
const burstDuration = time.Second

// quotaTable limits each participant's use of this gateway.
type quotaTable struct {
	// rateLimit is in calls and writes per second; 0 disables it.
	rateLimit int
	// idLimit is in stored IDs of each idClass per idLimitPeriod; 0 disables it.
	idLimit int

	mutex  sync.Mutex
	quotas map[string]*quota
	// pruneAtCount is the number of quotas at which the idle ones are removed.
	pruneAtCount int
}

type quota struct {
	participant string
	callCounts  [classCount]int
	// paidUntil is the time up to which the rate limit is spent (the generic cell rate algorithm).
	paidUntil time.Time
	// idsPaidUntil is the same for idLimit.
	idsPaidUntil [idClassCount]time.Time
}

func newQuotaTable(settings *config.Settings) *quotaTable {
	return &quotaTable{
		rateLimit: settings.ParticipantRateLimit, idLimit: settings.ParticipantIDLimit, quotas: map[string]*quota{},
	}
}

// startCall admits a call, which the caller ends with endCall.
func (t *quotaTable) startCall(participant string, class callClass) (*quota, *pb.Error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	used := t.quotas[participant]
	if used == nil {
		t.pruneLocked()
		used = &quota{participant: participant}
		t.quotas[participant] = used
	}
	if limit := maxConcurrentCalls[class]; used.callCounts[class] >= limit {
		return nil, pb.NewError(codeRateLimited, "participant %q has its maximum of %d concurrent calls of this kind",
			participant, limit)
	}
	if class != classUrgent {
		if err := t.chargeLocked(used, 1); err != nil {
			return nil, err
		}
	}
	used.callCounts[class]++
	return used, nil
}

func (t *quotaTable) endCall(used *quota, class callClass) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	used.callCounts[class]--
}

// chargeItems spends itemCount units of a participant's rate limit. used is nil for an operator.
func (t *quotaTable) chargeItems(used *quota, itemCount int) *pb.Error {
	if used == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.chargeLocked(used, itemCount)
}

// chargeLocked admits a batch of any size while some credit is left, and lets
// it overdraw. A batch above the burst would otherwise never be admitted.
func (t *quotaTable) chargeLocked(used *quota, itemCount int) *pb.Error {
	if t.rateLimit == 0 {
		return nil
	}
	now := time.Now()
	debt := max(used.paidUntil.Sub(now), 0)
	if debt > burstDuration {
		return pb.NewError(codeRateLimited, "participant %q exceeds participant_rate_limit=%d per second; retry in %s",
			used.participant, t.rateLimit, (debt - burstDuration).Round(time.Millisecond))
	}
	used.paidUntil = now.Add(debt + time.Duration(itemCount)*time.Second/time.Duration(t.rateLimit))
	return nil
}

// pruneLocked removes idle quotas each time that the table has doubled.
func (t *quotaTable) pruneLocked() {
	if len(t.quotas) < t.pruneAtCount {
		return
	}
	now := time.Now()
	maps.DeleteFunc(t.quotas, func(_ string, used *quota) bool {
		return used.callCounts == [classCount]int{} && used.paidUntil.Before(now) &&
			!slices.ContainsFunc(used.idsPaidUntil[:], now.Before)
	})
	t.pruneAtCount = 2*len(t.quotas) + 1024
}
