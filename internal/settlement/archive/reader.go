package archive

import (
	"context"
	"errors"
	"iter"
	"sync"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RemoteReadCount hides a round trip. A block is about 40 KB, so one read at a time gets 1.3 MB/s from a site that is
// 30 ms away.
const RemoteReadCount = 32

// Reader reads the blocks of a day ahead of their use.
type Reader struct {
	Source Source
	// ReadCount is the number of concurrent calls of Source. With 1, no goroutine starts.
	ReadCount int
}

// VisitBlocks verifies each block of index that FindBlocks returns, and visits the result of ReadBlock in order until the
// first error. No call of Source outlasts it.
func (r Reader) VisitBlocks(
	ctx context.Context, index *Index, participant string, visit func(block Block, parts []*pb.AccountStatement) error,
) error {
	type result struct {
		parts []*pb.AccountStatement
		err   error
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	blocks := index.FindBlocks(participant)
	results := make([]chan result, len(blocks))
	startedCount := 0
	for position, block := range blocks {
		for ; startedCount < min(position+r.ReadCount, len(blocks)); startedCount++ {
			next, done := blocks[startedCount], make(chan result, 1)
			results[startedCount] = done
			read := func() {
				parts, err := r.Source.ReadBlock(ctx, next, participant)
				done <- result{parts, err}
			}
			if r.ReadCount == 1 {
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

// IterateStatements is Reader.IterateStatements with one read at a time.
func (s Source) IterateStatements(ctx context.Context, dates []string, participant string) iter.Seq2[*pb.AccountStatement, error] {
	return Reader{Source: s, ReadCount: 1}.IterateStatements(ctx, dates, participant)
}

// IterateStatements yields the parts of participant's statements on dates, or of all if that is empty.
// An error is the last element.
func (r Reader) IterateStatements(
	ctx context.Context, dates []string, participant string,
) iter.Seq2[*pb.AccountStatement, error] {
	return func(yield func(*pb.AccountStatement, error) bool) {
		for _, date := range dates {
			indexes, err := r.Source.ReadIndexes(ctx, date)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, index := range indexes {
				if !r.yieldStatements(ctx, index, participant, yield) {
					return
				}
			}
		}
	}
}

// IterateLedgerStatements is IterateStatements for every account of some ledgers on one date.
func (r Reader) IterateLedgerStatements(
	ctx context.Context, date string, ledgers []uint32,
) iter.Seq2[*pb.AccountStatement, error] {
	return func(yield func(*pb.AccountStatement, error) bool) {
		for _, ledger := range ledgers {
			index, err := r.Source.ReadIndex(ctx, date, ledger)
			if err != nil {
				yield(nil, err)
			}
			if err != nil || !r.yieldStatements(ctx, index, "", yield) {
				return
			}
		}
	}
}

var errIterationEnded = errors.New("the caller has ended the iteration")

func (r Reader) yieldStatements(
	ctx context.Context, index *Index, participant string, yield func(*pb.AccountStatement, error) bool,
) bool {
	err := r.VisitBlocks(ctx, index, participant, func(_ Block, parts []*pb.AccountStatement) error {
		for _, part := range parts {
			if !yield(part, nil) {
				return errIterationEnded
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, errIterationEnded) {
		yield(nil, err)
	}
	return err == nil
}
