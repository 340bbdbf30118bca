package workload

import "iter"

const (
	// A block ends with the millisecond in which it reaches either limit.
	debtsPerBlock        = 8192
	millisecondsPerBlock = 1000
	// These numbers of queued blocks are 0.16 s and 20 s of the day at 820,000 postings a second. The latter takes
	// about 500 MB, and covers a period in which a runner's machine is too slow to draw the day.
	shortReadAheadBlocks, longReadAheadBlocks = 16, 2048
)

// debtBlock holds consecutive milliseconds. The debts of firstMS+i end at debts[endIndexes[i]].
type debtBlock struct {
	firstMS    int64
	endIndexes []int
	debts      []debt
}

// scheduleDebts is drawSchedule on another goroutine, because drawing takes as long as sending or summing the debts.
func (g *Generator) scheduleDebts(maxQueuedBlocks int) iter.Seq2[int64, []debt] {
	return func(yield func(int64, []debt) bool) {
		blocks, stopped := make(chan debtBlock, maxQueuedBlocks), make(chan struct{})
		defer close(stopped)
		go g.drawBlocks(blocks, stopped)
		for block := range blocks {
			start := 0
			for offset, end := range block.endIndexes {
				if !yield(block.firstMS+int64(offset), block.debts[start:end]) {
					return
				}
				start = end
			}
		}
	}
}

// drawBlocks closes blocks at the end of the day, or once stopped is closed.
func (g *Generator) drawBlocks(blocks chan<- debtBlock, stopped <-chan struct{}) {
	defer close(blocks)
	var block debtBlock
	sendBlock := func() bool {
		select {
		case blocks <- block:
			return true
		case <-stopped:
			return false
		}
	}
	for atMS, debts := range g.drawSchedule() {
		if len(block.debts) >= debtsPerBlock || len(block.endIndexes) == millisecondsPerBlock {
			if !sendBlock() {
				return
			}
			block = debtBlock{firstMS: atMS, debts: make([]debt, 0, len(block.debts)+2*len(debts))}
		}
		block.debts = append(block.debts, debts...)
		block.endIndexes = append(block.endIndexes, len(block.debts))
	}
	sendBlock()
}
