package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// pendingGrant is a granted pair leg whose allocations a deferred operation chooses.
type pendingGrant struct {
	leg *leg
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

// isPending reports whether the leg has been granted, and still lacks its allocations.
func (g *leg) isPending() bool { return g.allocationCount == 0 && g.isGranted() }

// reserveDebts reserves the obligations of a leg that has passed checkLeg. Its record must follow.
func (l *Ledger) reserveDebts(target *leg, amount int64) {
	switch {
	case !target.isPairLeg:
	case l.defersDebts:
		block, number := l.records.block, getPartitionNumber(target.payer)
		block.batches[number].addOperation(target.pair, nil, moveReserve).value = uint64(amount)
		added := extendList(&block.grants)
		added.leg, added.response, added.partition = target, nil, uint8(number)
		return
	default:
		debts := l.getDebts(target.payer)
		debts.allocateOldestFirst(target.pair, amount)
		l.storeAllocations(target, &debts.allocating)
	}
	l.moveAllocations(target, moveReserve)
}

// appendLegStatus adds the status of reported to response.
func (l *Ledger) appendLegStatus(response *draftResponse, reported *leg) {
	var status wire.LegStatus
	if reported.isPending() {
		grants := l.records.block.grants
		if last := len(grants) - 1; last >= 0 && grants[last].leg == reported && grants[last].response == nil {
			reported.fillFlatState(&status)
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
	var positions [partitionCount]struct{ grant, text int32 }
	const textDistanceBytes = 512
	for number := range block.batches {
		output := &block.batches[number].output
		compact.PrefetchRange(&l.prefetcher, output.grants, 0, len(output.grants))
		compact.PrefetchRange(&l.prefetcher, output.grantTexts, 0, min(len(output.grantTexts), textDistanceBytes))
	}
	l.prefetcher.Flush()
	for index := range block.grants {
		if ahead := index + 2*groupSize; ahead < len(block.grants) {
			compact.PrefetchBounds(&l.prefetcher, block.grants[ahead].leg)
		}
		pending := &block.grants[index]
		output, next := &block.batches[pending.partition].output, &positions[pending.partition]
		granted, target := output.grants[next.grant], pending.leg
		aheadOffset := int(next.text) + textDistanceBytes
		compact.PrefetchRange(&l.prefetcher, output.grantTexts, aheadOffset, aheadOffset+int(granted.textLength))
		if index%groupSize == 0 {
			l.prefetcher.Flush()
		}
		source := output.grantTexts[next.text:][:granted.textLength]
		copy(l.allocateLegText(target, len(source), int(granted.allocationCount)), source)
		next.grant, next.text = next.grant+1, next.text+granted.textLength
		if pending.response != nil {
			pending.response.insertAllocations(pending.offset, target.getAllocations(source))
		}
	}
	clear(block.grants)
	block.grants = block.grants[:0]
	for number := range block.batches {
		output := &block.batches[number].output
		output.grants, output.grantTexts = output.grants[:0], output.grantTexts[:0]
	}
}
