// Package chain defines what an attestor and the audit need of a vault on any chain. Package chaintest has the conformance
// suite of an implementation.
package chain

import (
	"context"
	"errors"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ErrFinalityViolated means that the chain no longer has an event that was finalized. No retry cures it.
var ErrFinalityViolated = errors.New("the chain has replaced a finalized block")

// State is that of a vault at the chain's latest finalized block.
type State struct {
	LastSequence uint64
	// Holdings is in the ledger's minor units, rounded down.
	Holdings int64
}

// Adapter is one vault, as seen through one node. It need not be safe for concurrent use.
type Adapter interface {
	// DescribeVault returns the vault without its attestors' names and its least payout.
	DescribeVault() *pb.Vault
	ReadState(ctx context.Context) (State, error)
	// ReadEvents returns up to limit finalized events, from the one that follows after, which is nil before the first.
	// It returns fewer only if there are no more. Every adapter of the vault returns the same bytes.
	// After a timeout, the next call continues the work.
	ReadEvents(ctx context.Context, after *pb.ChainEvent, limit int) ([]*pb.ChainEvent, error)
	// ReadLatestIncarnation returns the vault's ID at the latest block, which may not be final, or 0 if none has started.
	ReadLatestIncarnation(ctx context.Context) (uint64, error)
	// StartIncarnation takes a step towards the attestor's vote for a ledger's ID. The second vote is an event, after which the
	// vault pays nothing that was signed for another ID. An ID starts only once.
	StartIncarnation(ctx context.Context, incarnationID uint64) error
	// SubmitPayouts takes a step towards having the adapter's attestor sign the ordered totals. The caller repeats it while
	// any is unpaid. However often any attestors sign, a recipient gets the second-highest of their totals, once.
	SubmitPayouts(ctx context.Context, incarnationID uint64, payouts []*pb.Payout) error
}
