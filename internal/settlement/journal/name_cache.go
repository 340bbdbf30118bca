package journal

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxNamePageBytes bounds the answer to one AccountNamesQuery.
const maxNamePageBytes = 1 << 20

func newGenesisNames() (names NameTable) {
	names.AddName(swap.Issuer)
	return names
}

// ListNames answers an AccountNamesQuery.
func (t *NameTable) ListNames(firstNumber uint32) (names []string) {
	for number, byteCount := firstNumber, 0; number < t.GetCount() && byteCount < maxNamePageBytes; number++ {
		names = append(names, t.GetName(number))
		byteCount += len(t.GetName(number)) + 4
	}
	return names
}

// QueryFunc performs a linearizable read of a ledger with an encoded pb.LedgerQuery.
type QueryFunc func(ctx context.Context, query []byte) (result []byte, err error)

// NameCache lets another process render a ledger's batches. It learns names
// from the batches, and asks the ledger for the rest. It is safe for concurrent use.
type NameCache struct {
	ledger      uint32
	queryLedger QueryFunc
	names       atomic.Pointer[NameTable]
	// updateSlot is held by the one caller that changes names.
	updateSlot chan struct{}
}

// NewNameCache returns a cache that knows the accounts of genesis.
func NewNameCache(ledger uint32, queryLedger QueryFunc) *NameCache {
	cache := &NameCache{ledger: ledger, queryLedger: queryLedger, updateSlot: make(chan struct{}, 1)}
	cache.names.Store(new(newGenesisNames()))
	return cache
}

// PrepareRenderer makes renderer ready for batch.
func (c *NameCache) PrepareRenderer(ctx context.Context, renderer *Renderer, batch []byte) error {
	var reader Reader
	reader.Reset(batch)
	if err := reader.GetError(); err != nil {
		return err
	}
	renderer.Ledger, renderer.Names = c.ledger, *c.names.Load()
	if renderer.Names.Covers(&reader.Header) {
		return nil
	}
	select {
	case c.updateSlot <- struct{}{}:
		defer func() { <-c.updateSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	names := *c.names.Load()
	// Readers of the stored table do not see what is appended to this copy.
	defer c.names.Store(&names)
	for reader.ReadRecord() {
		if reader.Kind == KindAccountOpened && reader.Payer == names.GetCount() {
			names.AddName(reader.DecodeName())
		}
	}
	err := c.fetchNames(ctx, &names, reader.Header.AccountCount)
	if err == nil && !names.Covers(&reader.Header) {
		names = newGenesisNames()
		err = c.fetchNames(ctx, &names, reader.Header.AccountCount)
	}
	renderer.Names = names
	if err == nil && !names.Covers(&reader.Header) {
		return fmt.Errorf("ledger=%d no longer has the account_count=%d names of the batch",
			c.ledger, reader.Header.AccountCount)
	}
	return err
}

func (c *NameCache) fetchNames(ctx context.Context, names *NameTable, count uint32) error {
	for names.GetCount() < count {
		query := &pb.AccountNamesQuery{FirstNumber: names.GetCount()}
		encoded, err := c.queryLedger(ctx,
			pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_AccountNames{AccountNames: query}}))
		if err != nil {
			return err
		}
		result := &pb.LedgerQueryResult{}
		if err := result.UnmarshalVT(encoded); err != nil || len(result.AccountNames) == 0 {
			return err
		}
		for _, name := range result.AccountNames {
			names.AddName(name)
		}
	}
	return nil
}

// BuildEvents returns the public events of the batch at cursor. The result is empty if there are none.
func (c *NameCache) BuildEvents(ctx context.Context, cursor uint64, batch []byte) (*pb.LedgerEventBatch, error) {
	var renderer Renderer
	if err := c.PrepareRenderer(ctx, &renderer, batch); err != nil {
		return nil, err
	}
	rendered, err := renderer.AppendBatch(nil, cursor, batch)
	if err != nil {
		return nil, err
	}
	events := &pb.LedgerEventBatch{}
	return events, events.UnmarshalVT(rendered)
}
