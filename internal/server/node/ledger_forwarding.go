package node

import (
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/watcher"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxForwardingTimeout bounds the wait for an asker that may have given up.
const maxForwardingTimeout = 30 * time.Second

// forwardingLedger is a ledger whose node also forwards the queries of other ledgers' watchers.
type forwardingLedger struct {
	*ledger.Ledger
	role *ledgerRole
}

// Query implements machine.StateMachine.
func (f forwardingLedger) Query(request machine.Request) machine.Continuation {
	if request.Caller == machine.RoleLedger {
		if forwarded := watcher.DecodeForwardedQuery(request.Payload); forwarded != nil {
			return func(machine.HistoryReader) ([]byte, error) { return f.role.forwardQuery(forwarded), nil }
		}
		request.Payload = f.role.environment.entryTimes.alignLaggingQuery(request.Payload,
			func() int64 { return f.GetStatus().TimeMs })
	}
	return f.Ledger.Query(request)
}

func (r *ledgerRole) forwardQuery(forwarded *pb.ForwardedQuery) (answer []byte) {
	r.watcherMutex.Lock()
	via, query := r.router.ForwardQuery(forwarded, r.isLeader.Load(), r.readMonotonicClock())
	r.watcherMutex.Unlock()
	// The asker may have learned of an added ledger before this node.
	if via == 0 || int(via) > r.environment.GetSettings().LedgerCount {
		return watcher.EncodeMissingRoute(forwarded.Ledger)
	}
	timeout := min(time.Duration(forwarded.TimeoutMs)*time.Millisecond, maxForwardingTimeout)
	answer, err := r.queryAnyReplica(r.environment.ctx, via, query, timeout)
	if err != nil {
		return watcher.EncodeMissingRoute(forwarded.Ledger)
	}
	return answer
}
