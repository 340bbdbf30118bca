package gateway

import (
	"time"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// idClass groups the writes that share a participant's quota of stored IDs. The quotas
// are separate, so that a member that has spent one can still use the other.
type idClass uint8

const (
	// idClassRequest has every write that is not in idClassDebt, a newly added one included.
	idClassRequest idClass = iota
	// idClassDebt has the writes that open and close obligations.
	idClassDebt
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
	idClassRequest: {
		description: "writes other than posts, payments and cancellations", limitFactor: 1, burst: idLimitPeriod,
	},
	// By default, one firm can post a third of the network's 3,000,000 daily obligations. The burst
	// covers posting and cancelling a debtor's maximum of open obligations on a ledger.
	idClassDebt: {description: "posts, payments and cancellations", limitFactor: 5, burst: 2 * idLimitPeriod},
}

// idCounts is indexed by idClass.
type idCounts [idClassCount]int

func classifyID(write *routedCommand) idClass {
	switch write.command.GetKind().(type) {
	case nil, *pb.LedgerCommand_Post, *pb.LedgerCommand_PayObligation, *pb.LedgerCommand_CancelObligation:
		return idClassDebt
	}
	return idClassRequest
}

// hasStoredID is false for a repetition, and for a failure that its client will repeat.
func hasStoredID(result *pb.LedgerResult) bool {
	return (!result.Duplicate || result.StoresId) && !result.Error.GetRetryable() &&
		result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_ID_CONFLICT
}

func (t *quotaTable) computeIDCost(class, idCount int) time.Duration {
	return time.Duration(idCount) * (idLimitPeriod / time.Duration(t.idLimit*idClasses[class].limitFactor))
}

// chargeIDs spends all of counts or none. Like chargeLocked, it lets the last batch overdraw.
func (t *quotaTable) chargeIDs(used *quota, counts idCounts) *pb.Error {
	if used == nil || t.idLimit == 0 {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, paidUntil := time.Now(), used.idsPaidUntil
	for class, count := range counts {
		debt := max(paidUntil[class].Sub(now), 0)
		if excess := debt + t.computeIDCost(class, 1) - idClasses[class].burst; count > 0 && excess > 0 {
			return pb.NewError(codeRateLimited,
				"participant %q exceeds %d %s a day (participant_id_limit=%d); retry in %s",
				used.participant, t.idLimit*idClasses[class].limitFactor, idClasses[class].description,
				t.idLimit, excess.Round(time.Millisecond))
		}
		paidUntil[class] = now.Add(debt + t.computeIDCost(class, count))
	}
	used.idsPaidUntil = paidUntil
	return nil
}

func (t *quotaTable) refundIDs(used *quota, counts idCounts) {
	if used == nil || t.idLimit == 0 || counts == (idCounts{}) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for class, count := range counts {
		used.idsPaidUntil[class] = used.idsPaidUntil[class].Add(-t.computeIDCost(class, count))
	}
}

// chargeBatch charges the IDs of batch, whose writes have classes. Beyond the quota, it limits batch to repetitions.
// settle takes the result of each write, and refunds the IDs that the ledger has not stored.
func (t *quotaTable) chargeBatch(used *quota, batch []byte, classes []idClass) (settle func([]*pb.LedgerResult)) {
	var counts idCounts
	for _, class := range classes {
		counts[class]++
	}
	if err := t.chargeIDs(used, counts); err != nil {
		wire.MarkOverQuota(batch)
		return func(results []*pb.LedgerResult) {
			for _, result := range results {
				if result.Error.GetCode() == codeRateLimited {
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

// submitPart sends part to ledger. handle gets one result for each write.
func (p *writePlan) submitPart(ledger *ledgerGroup, part writePart, handle func(*pb.LedgerResponse)) {
	settle := p.gateway.quotas.chargeBatch(p.client.quota, part.batch, part.idClasses)
	ledger.submitBatch(part.batch, len(part.indexes), replica.PriorityNormal, func(response *pb.LedgerResponse) {
		settle(response.Results)
		handle(response)
	})
}
