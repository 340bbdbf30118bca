package finderrole

import (
	"context"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/machine"
)

// hintRetryDelay follows a refused subscription. A leader of release 0.4.0 gives no hints.
const hintRetryDelay = 2 * time.Second

// ledgerDecoder is a decoder that a ledger's journal and its hints share.
type ledgerDecoder struct {
	// mutex is held until the decoded inputs are queued, so that they keep their order.
	mutex sync.Mutex
	*finder.Decoder
}

// updateHintStreams subscribes to the ledgers' hints while the finder needs them. The planning goroutine calls it.
func (v *graphView) updateHintStreams(ctx context.Context) {
	switch needsHints := v.core.NeedsHints(); {
	case needsHints && v.stopHints == nil:
		ctx, v.stopHints = context.WithCancel(ctx)
		for index := range v.decoders {
			go v.followHints(ctx, index)
		}
	case !needsHints && v.stopHints != nil:
		v.stopHints()
		v.stopHints = nil
	}
}

func (v *graphView) followHints(ctx context.Context, ledgerIndex int) {
	decoder, logger := &v.decoders[ledgerIndex], v.role.config.Logger.With("ledger", ledgerIndex+1)
	queueInput := func(input *finder.Input) {
		v.queueBatch(ledgerBatch{input: input})
		v.wakePlanner()
	}
	handleHint := func(hint machine.Hint) {
		decoder.mutex.Lock()
		defer decoder.mutex.Unlock()
		if err := decoder.DecodeHint(hint, queueInput); err != nil {
			logger.Error("finder discarded a malformed hint", "error", err)
		}
	}
	retractHints := func() {
		decoder.mutex.Lock()
		defer decoder.mutex.Unlock()
		decoder.RetractHints(queueInput)
	}
	for {
		err := v.ledgers[ledgerIndex].client.SubscribeHints(ctx, handleHint, retractHints)
		if !wait.SleepUnlessDone(ctx, hintRetryDelay) {
			return
		}
		logger.Debug("hint stream ended", "error", err)
	}
}
