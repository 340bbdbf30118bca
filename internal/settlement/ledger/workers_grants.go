package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// pendingGrant is a granted pair leg whose allocations a deferred operation chooses.
type pendingGrant struct {
	leg *swaps.Leg
	// response is nil unless it lacks the allocations at offset.
	response  *draftResponse
	offset    int32
	partition uint8
}

// draftResponse is the response to a batch of commands.
type draftResponse struct {
	// draft lacks the allocations of pending grants. final is draft[:copiedCount] with them.
	draft, final []byte
	copiedCount  int32
}

func (r *draftResponse) insertAllocations(offset int32, allocations wire.Allocations) {
	if r.final == nil {
		r.final = make([]byte, 0, cap(r.draft)*3/2)
	}
	r.final = wire.AppendStatusAllocations(append(r.final, r.draft[r.copiedCount:offset]...), allocations)
	r.copiedCount = offset
}

// getBytes requires that no grant is pending.
func (r *draftResponse) getBytes() []byte {
	if r.final == nil {
		return r.draft
	}
	return append(r.final, r.draft[r.copiedCount:]...)
}

// appendLegStatus adds the status of reported to response.
func (l *Ledger) appendLegStatus(response *draftResponse, reported *swaps.Leg) {
	var status wire.LegStatus
	if reported.IsPending() {
		grants := l.records.block.grants
		if last := len(grants) - 1; last >= 0 && grants[last].leg == reported && grants[last].response == nil {
			reported.FillFlatState(&status)
			response.draft = wire.AppendLegStatusStart(response.draft, &status)
			grants[last].response, grants[last].offset = response, int32(len(response.draft))
			return
		}
	}
	l.fillFlatStatus(&status, reported)
	response.draft = wire.AppendLegStatus(response.draft, &status)
}

// completeGrants stores the allocations of the pending grants of a block whose operations have been executed. Those
// of earlier blocks must be complete.
func (l *Ledger) completeGrants(block *recordBlock) {
	var positions [debts.PartitionCount]struct{ grant, text int32 }
	const textDistanceBytes = 512
	for number := range block.batches {
		output := &block.batches[number].Output
		compact.PrefetchRange(&l.prefetcher, output.Grants, 0, len(output.Grants))
		compact.PrefetchRange(&l.prefetcher, output.GrantTexts, 0, min(len(output.GrantTexts), textDistanceBytes))
	}
	l.prefetcher.Flush()
	for index := range block.grants {
		if ahead := index + 2*compact.PipelineGroupSize; ahead < len(block.grants) {
			compact.PrefetchBounds(&l.prefetcher, block.grants[ahead].leg)
		}
		pending := &block.grants[index]
		output, next := &block.batches[pending.partition].Output, &positions[pending.partition]
		granted, target := output.Grants[next.grant], pending.leg
		aheadOffset := int(next.text) + textDistanceBytes
		compact.PrefetchRange(&l.prefetcher, output.GrantTexts, aheadOffset, aheadOffset+int(granted.TextLength))
		if index%compact.PipelineGroupSize == 0 {
			l.prefetcher.Flush()
		}
		source := output.GrantTexts[next.text:][:granted.TextLength]
		copy(l.swaps.AllocateLegText(&l.prefetcher, target, len(source), int(granted.AllocationCount)), source)
		next.grant, next.text = next.grant+1, next.text+granted.TextLength
		if pending.response != nil {
			pending.response.insertAllocations(pending.offset, target.GetAllocations(source))
		}
	}
	clear(block.grants)
	block.grants = block.grants[:0]
	for number := range block.batches {
		output := &block.batches[number].Output
		output.Grants, output.GrantTexts = output.Grants[:0], output.GrantTexts[:0]
	}
}
