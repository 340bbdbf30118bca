package live

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
)

const partPollInterval = 100 * time.Millisecond

// Exchange returns the value of every part of a divided audit, by index, once each has called
// it. The messages that they forwarded before their call have then reached this part's auditor.
// It is nil for an audit of one part.
type Exchange func(ctx context.Context, value []byte) ([][]byte, error)

// ExchangeValues is exchange for a value of exported fields.
func ExchangeValues[Value any](ctx context.Context, exchange Exchange, value Value) ([]Value, error) {
	if exchange == nil {
		return []Value{value}, nil
	}
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(value); err != nil {
		return nil, err
	}
	encodedValues, err := exchange(ctx, buffer.Bytes())
	values := make([]Value, len(encodedValues))
	for index, encoded := range encodedValues {
		if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&values[index]); err != nil {
			return nil, fmt.Errorf("decode the %T of part=%d: %w", value, index, err)
		}
	}
	return values, err
}

// WaitForParts returns when every part has called it.
func (e Exchange) WaitForParts(ctx context.Context) error {
	_, err := ExchangeValues(ctx, e, true)
	return err
}

// hasShard gives the first shard to the last part, because the first ones have the busiest ledgers.
func hasShard(partition audit.Partition, shard int) bool {
	return (shard+partition.Index)%max(partition.Count, 1) == 0
}

// synchronizeParts keeps the parts' streams of a Recording in step, as waitForSlowerStreams does within a part.
// It returns when every part has read the history up to its own start.
func (f *Follower) synchronizeParts(ctx context.Context) error {
	if f.options.Exchange == nil || f.options.Recording == nil {
		return nil
	}
	defer f.slowestPartTimeMS.Store(math.MaxInt64)
	for {
		timesMS, err := ExchangeValues(ctx, f.options.Exchange, f.getSlowestStreamTime())
		if err != nil || slices.Min(timesMS) == math.MaxInt64 {
			return err
		}
		f.slowestPartTimeMS.Store(slices.Min(timesMS))
		if err := sleepFor(ctx, partPollInterval); err != nil {
			return err
		}
	}
}

// getSlowestStreamTime returns math.MaxInt64 if no active stream is behind the follower's start.
func (f *Follower) getSlowestStreamTime() int64 {
	f.streamMutex.Lock()
	defer f.streamMutex.Unlock()
	timeMS := int64(math.MaxInt64)
	for _, position := range slices.Concat(f.ledgers, f.shards) {
		if position.isBehind(f.startedAt.UnixMilli()) {
			timeMS = min(timeMS, position.timeMS.Load())
		}
	}
	return timeMS
}

// buildReport is Auditor.Finish across the parts.
func (f *Follower) buildReport(ctx context.Context, endMS int64) (*audit.Report, error) {
	ledgersByPart, err := ExchangeValues(ctx, f.options.Exchange, f.auditor.FinishLedgers(endMS))
	if err != nil {
		return nil, err
	}
	ledgers := slices.Concat(ledgersByPart...)
	parts, err := ExchangeValues(ctx, f.options.Exchange, f.auditor.FinishCycles(endMS, ledgers))
	if err != nil {
		return nil, err
	}
	return f.auditor.BuildReport(endMS, ledgers, parts), nil
}
