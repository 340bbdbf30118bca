package outcome

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ledgerRound is a series of queries to some ledgers, which waits for a failed one only once.
type ledgerRound struct {
	timeout time.Duration
	// lacksConflictRecords is true if probeLedgers has found a ledger that stores no pb.ConflictRecord.
	lacksConflictRecords bool

	mutex sync.Mutex
	// ledgers is replaced, never modified.
	ledgers []uint32
}

func newLedgerRound(ledgers []uint32) *ledgerRound {
	return &ledgerRound{timeout: probeTimeout, ledgers: ledgers}
}

func (l *ledgerRound) listLedgers() []uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.ledgers
}

func (l *ledgerRound) removeLedger(failed uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.ledgers = slices.DeleteFunc(slices.Clone(l.ledgers), func(ledger uint32) bool { return ledger == failed })
}

// querySubmissions returns the remaining ledgers of round, and the result of each or nil.
func (r *Resolver) querySubmissions(
	ctx context.Context, round *ledgerRound, query *pb.SubmissionsQuery,
) (ledgers []uint32, results []*pb.LedgerQueryResult) {
	ledgers = round.listLedgers()
	wrapped := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}
	results = r.queryLedgers(ctx, ledgers, wrapped, round.timeout)
	for index, result := range results {
		if result == nil {
			round.removeLedger(ledgers[index])
		}
	}
	return ledgers, results
}
