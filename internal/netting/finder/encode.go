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
func (f *Finder) AppendSubmissions(batch []byte, cycles []Cycle) []byte {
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
			submission.HopCount = cycle.HopCount
			for hopIndex, payer := range cycle.GetPayers() {
				submission.Legs[hopIndex] =
					wire.Leg{Payer: names.GetView(payer), Ledger: uint8(getLedgerID(cycle.Ledgers[hopIndex]))}
			}
			batch = wire.AppendSubmission(batch, &submission)
		}
	}
	return batch
}

// BuildSubmission returns the message that AppendSubmissions encodes for cycle.
func (f *Finder) BuildSubmission(cycle Cycle) *pb.CycleSubmission {
	var submission wire.Submission
	reader := wire.NewSubmissionReader(f.AppendSubmissions(nil, []Cycle{cycle}))
	reader.ReadSubmission(&submission)
	return submission.BuildMessage()
}
