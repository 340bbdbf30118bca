package quota

import (
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// IDClass groups the writes that share a participant's quota of stored IDs. The quotas
// are separate, so that a member that has spent one can still use the other.
type IDClass uint8

const (
	// IDClassRequest has every write that is not in IDClassDebt, a newly added one included.
	IDClassRequest IDClass = iota
	// IDClassDebt has the writes that open and close obligations.
	IDClassDebt
	idClassCount
)

// idLimitPeriod is the period of participant_id_limit.
const idLimitPeriod = 24 * time.Hour

var idClasses = [idClassCount]struct {
	description string
	// limitFactor times participant_id_limit is the class's limit.
	limitFactor int
	// burst is how much of its limit a participant can spend at once.
	burst time.Duration
}{
	IDClassRequest: {
		description: "writes other than posts, payments and cancellations", limitFactor: 1, burst: idLimitPeriod,
	},
	// By default, one firm can post a third of the network's 3,000,000 daily obligations. The burst
	// covers posting and cancelling a debtor's maximum of open obligations on a ledger.
	IDClassDebt: {description: "posts, payments and cancellations", limitFactor: 5, burst: 2 * idLimitPeriod},
}

// idCounts is indexed by IDClass.
type idCounts [idClassCount]int

// hasStoredID is false for a repetition, and for a failure that its client will repeat.
func hasStoredID(result *pb.LedgerResult) bool {
	return (!result.Duplicate || result.StoresId) && !result.Error.GetRetryable() &&
		result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_ID_CONFLICT
}

func (t *Table) computeIDCost(class, idCount int) time.Duration {
	return time.Duration(idCount) * (idLimitPeriod / time.Duration(t.idLimit*idClasses[class].limitFactor))
}

// chargeIDs spends all of counts or none. Like chargeLocked, it lets the last batch overdraw.
func (t *Table) chargeIDs(used *Usage, counts idCounts) *pb.Error {
	if used == nil || t.idLimit == 0 {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, arrivalTimes := time.Now(), used.idArrivalTimes
	for class, count := range counts {
		debt := max(arrivalTimes[class].Sub(now), 0)
		if excess := debt + t.computeIDCost(class, 1) - idClasses[class].burst; count > 0 && excess > 0 {
			return pb.NewError(apierror.RateLimited,
				"participant %q exceeds %d %s a day (participant_id_limit=%d); retry in %s",
				used.participant, t.idLimit*idClasses[class].limitFactor, idClasses[class].description,
				t.idLimit, excess.Round(time.Millisecond))
		}
		arrivalTimes[class] = now.Add(debt + t.computeIDCost(class, count))
	}
	used.idArrivalTimes = arrivalTimes
	return nil
}

func (t *Table) refundIDs(used *Usage, counts idCounts) {
	if used == nil || t.idLimit == 0 || counts == (idCounts{}) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for class, count := range counts {
		used.idArrivalTimes[class] = used.idArrivalTimes[class].Add(-t.computeIDCost(class, count))
	}
}

// ChargeBatch charges the IDs of batch, whose writes have classes. Beyond the quota, it limits batch to repetitions.
// settle takes the result of each write, and refunds the IDs that the ledger has not stored.
func (t *Table) ChargeBatch(used *Usage, batch []byte, classes []IDClass) (settle func([]*pb.LedgerResult)) {
	var counts idCounts
	for _, class := range classes {
		counts[class]++
	}
	if err := t.chargeIDs(used, counts); err != nil {
		wire.MarkOverQuota(batch)
		return func(results []*pb.LedgerResult) {
			for _, result := range results {
				if result.Error.GetCode() == apierror.RateLimited {
					result.Error = err
				}
			}
		}
	}
	return func(results []*pb.LedgerResult) {
		var unusedCounts idCounts
		for offset, class := range classes {
			if !hasStoredID(results[offset]) {
				unusedCounts[class]++
			}
		}
		t.refundIDs(used, unusedCounts)
	}
}
