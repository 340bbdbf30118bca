package days

import (
	"context"
	"sync"

	"github.com/cervane/cervane/internal/settlement/archive"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A block is about 40 KB, so one read at a time gets 1.3 MB/s from a site that is 30 ms away. The audit verifies one
// ledger at a time with verifyReadCount reads in flight, and compares all ledgers at once with compareReadCount each.
const verifyReadCount, compareReadCount = 32, 8

// visitBlocks verifies each block of index, and visits its statements in order until the first error. It calls source
// up to readCount times concurrently, and not after it has returned.
func visitBlocks(
	ctx context.Context, source archive.Source, index *archive.Index, readCount int,
	visit func(block archive.Block, parts []*pb.AccountStatement) error,
) error {
	type result struct {
		parts []*pb.AccountStatement
		err   error
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	blocks := index.FindBlocks("")
	results := make([]chan result, len(blocks))
	startedCount := 0
	for position, block := range blocks {
		for ; startedCount < min(position+readCount, len(blocks)); startedCount++ {
			next, done := blocks[startedCount], make(chan result, 1)
			results[startedCount] = done
			read := func() {
				parts, err := source.ReadBlock(ctx, next, "")
				done <- result{parts, err}
			}
			if readCount == 1 {
				read()
			} else {
				reads.Go(read)
			}
		}
		loaded := <-results[position]
		if loaded.err != nil {
			return loaded.err
		}
		if err := visit(block, loaded.parts); err != nil {
			return err
		}
	}
	return nil
}
