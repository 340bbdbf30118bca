package finder

import (
	"slices"
	"strconv"
	"unsafe"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// AppendSubmissions adds cycles to batch, which is empty or a wire batch of submissions.
// Their legs name no obligations. It is safe for concurrent use.
// The deadline of each is the latest of deadlinesMS, which is empty or indexed by ledger - 1, among its ledgers.
func (f *Finder) AppendSubmissions(batch []byte, cycles []Cycle, deadlinesMS ...int64) []byte {
	names, id := f.names.getList(), []byte(f.idPrefix)
	var prefetcher compact.Prefetcher
	submission := wire.Submission{NoWait: true}
	for part := range slices.Chunk(cycles, prefetchCount) {
		for index := range part {
			for _, payer := range part[index].GetPayers() {
				prefetcher.PrefetchString(names.GetView(payer))
			}
		}
		prefetcher.Flush()
		for index := range part {
			cycle := &part[index]
			id = strconv.AppendUint(id[:len(f.idPrefix)], cycle.Number, 10)
			submission.ID = unsafe.String(&id[0], len(id))
			submission.Amount = cycle.Amount
			submission.HopCount, submission.DeadlineMS = cycle.HopCount, 0
			for hopIndex, payer := range cycle.GetPayers() {
				submission.Legs[hopIndex] =
					wire.Leg{Payer: names.GetView(payer), Ledger: uint8(getLedgerID(cycle.Ledgers[hopIndex]))}
				if len(deadlinesMS) > 0 {
					submission.DeadlineMS = max(submission.DeadlineMS, deadlinesMS[cycle.Ledgers[hopIndex]])
				}
			}
			batch = wire.AppendSubmission(batch, &submission)
		}
	}
	return batch
}

// BuildSubmission returns the message that AppendSubmissions encodes for cycle.
func (f *Finder) BuildSubmission(cycle Cycle, deadlinesMS ...int64) *pb.CycleSubmission {
	var submission wire.Submission
	reader := wire.NewSubmissionReader(f.AppendSubmissions(nil, []Cycle{cycle}, deadlinesMS...))
	reader.ReadSubmission(&submission)
	return submission.BuildMessage()
}
