package joblease

import (
	"context"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const probeInterval = 500 * time.Millisecond

// Reader reads ledgers for a job, which waits for one that is down only once. It is safe for concurrent use.
type Reader struct {
	// silent has each *groupclient.Ledger that has failed, until it answers a probe.
	silent sync.Map
}

// IsSilent reports whether ledger has answered neither its last read nor a later probe.
func (r *Reader) IsSilent(ledger *groupclient.Ledger) bool {
	_, isSilent := r.silent.Load(ledger)
	return isSilent
}

// ProbeLedger updates IsSilent. A silent ledger is then probed until it answers or ctx ends.
func (r *Reader) ProbeLedger(ctx context.Context, ledger *groupclient.Ledger) {
	_, _ = r.ReadLiquidity(ctx, ledger, newProbe())
}

func newProbe() *pb.LiquidityQuery { return &pb.LiquidityQuery{Participants: []string{swap.Issuer}} }

// ReadLiquidity is groupclient.Ledger.ReadLiquidity, but fails at once for a silent ledger.
func (r *Reader) ReadLiquidity(ctx context.Context, ledger *groupclient.Ledger, query *pb.LiquidityQuery) (*pb.LedgerQueryResult, *pb.Error) {
	if r.IsSilent(ledger) {
		return nil, pb.NewError(apierror.Unavailable, "ledger=%d has not answered since its last failure", ledger.Number)
	}
	readCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	if query.ListsPositions {
		// That scan has no timeout of its own.
		go func() {
			defer cancel()
			for !r.IsSilent(ledger) && wait.SleepUnlessDone(readCtx, probeInterval) {
				r.ProbeLedger(ctx, ledger)
			}
		}()
	}
	result, err := ledger.ReadLiquidity(readCtx, query)
	if err.GetCode() == apierror.Unavailable {
		if _, wasSilent := r.silent.LoadOrStore(ledger, true); !wasSilent {
			go r.probeUntilAnswered(ctx, ledger)
		}
	}
	return result, err
}

func (r *Reader) probeUntilAnswered(ctx context.Context, ledger *groupclient.Ledger) {
	defer r.silent.Delete(ledger)
	for wait.SleepUnlessDone(ctx, probeInterval) {
		if _, err := ledger.ReadLiquidity(ctx, newProbe()); err.GetCode() != apierror.Unavailable {
			return
		}
	}
}
