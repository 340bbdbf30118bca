package closing

// fundedDebtor is outdated once the debtor's free funds differ from freeFunds.
type fundedDebtor struct {
	debtor    uint32
	freeFunds int64
}

// debtorQueue is a heap.Interface with the largest freeFunds first.
type debtorQueue []fundedDebtor

func (q *debtorQueue) Len() int           { return len(*q) }
func (q *debtorQueue) Less(i, j int) bool { return (*q)[i].freeFunds > (*q)[j].freeFunds }
func (q *debtorQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *debtorQueue) Push(item any)      { *q = append(*q, item.(fundedDebtor)) }

func (q *debtorQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
