package streams

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// minTipReadInterval bounds a ledger's queries for any number of starting streams.
	minTipReadInterval = 20 * time.Millisecond
	// maxCheckedParticipants bounds the names in one query.
	maxCheckedParticipants = 4096
)

// ledgerTip is a ledger's position at some time during a call of readTip.
type ledgerTip struct {
	// progress has no events.
	progress eventBatch
	// isResponsive is true only if the ledger does not have the participant as unresponsive.
	isResponsive bool
}

// tipReader answers all streams that start at about the same time with one linearizable read.
type tipReader struct {
	ledger *groupclient.Ledger
	// latest is the result of the last read that has succeeded.
	latest atomic.Pointer[pb.LedgerQueryResult]

	mutex sync.Mutex
	// next has not been sent. It is nil while no caller waits for it.
	next      *tipRead
	isRunning bool
}

type tipRead struct {
	participants []string
	// done is closed once result and err are set.
	done   chan struct{}
	result *pb.LedgerQueryResult
	err    *pb.Error
}

// readTip returns the result of a read that begins after the call. That read has no caller, so the token of ctx must be
// rechecked before it gets any data.
func (r *tipReader) readTip(ctx context.Context, participant string) (ledgerTip, error) {
	r.mutex.Lock()
	if r.next == nil {
		r.next = &tipRead{done: make(chan struct{})}
	}
	read, index := r.next, len(r.next.participants)
	if index < maxCheckedParticipants {
		read.participants = append(read.participants, participant)
	}
	if !r.isRunning {
		r.isRunning = true
		go r.runReads()
	}
	r.mutex.Unlock()
	select {
	case <-read.done:
	case <-ctx.Done():
		return ledgerTip{}, ctx.Err()
	}
	if read.err != nil {
		return ledgerTip{}, read.err
	}
	return ledgerTip{
		progress:     eventBatch{cursor: read.result.Cursor, timeMS: read.result.TimeMs},
		isResponsive: index < len(read.result.IsResponsive) && read.result.IsResponsive[index],
	}, nil
}

// hasQualifiedIDs reports whether the IDs of the flat events of the committed entry at cursor name their participant.
func (r *tipReader) hasQualifiedIDs(ctx context.Context, cursor uint64) (bool, error) {
	if latest := r.latest.Load(); latest.GetFirstQualifiedIdCursor() == 0 && latest.GetCursor() < cursor {
		if _, err := r.readTip(ctx, swap.Issuer); err != nil {
			return false, err
		}
	}
	firstCursor := r.latest.Load().FirstQualifiedIdCursor
	return firstCursor != 0 && firstCursor <= cursor, nil
}

func (r *tipReader) runReads() {
	for {
		r.mutex.Lock()
		read := r.next
		r.next, r.isRunning = nil, read != nil
		r.mutex.Unlock()
		if read == nil {
			return
		}
		nextReadAt := time.Now().Add(minTipReadInterval)
		query := &pb.AccountsQuery{Participant: swap.Issuer, CheckedParticipants: read.participants}
		read.result, read.err = r.ledger.ExecuteQuery(context.Background(), groupclient.NewAccountsQuery(query))
		if read.err == nil {
			r.latest.Store(read.result)
		}
		close(read.done)
		time.Sleep(time.Until(nextReadAt))
	}
}
