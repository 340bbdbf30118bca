package compact

const (
	// PipelineGroupSize items execute between two steps, which takes longer than a cache miss.
	PipelineGroupSize = 4
	// pipelineDepth steps cover a ledger's longest usual chain: slot, swap, two more legs, allocations, obligation and text.
	pipelineDepth = 8
)

// RunPipeline calls execute for each index below count, in order. It calls advance after each group, and
// startGroup, which adds the items from first to before end to the pipeline, pipelineDepth groups earlier.
func RunPipeline(
	prefetcher *Prefetcher, count int, advance func(), startGroup func(first, end int), execute func(index int),
) {
	const distance = pipelineDepth * PipelineGroupSize
	for first := 0; first < count+distance; first += PipelineGroupSize {
		advance()
		if first < count {
			startGroup(first, min(first+PipelineGroupSize, count))
		}
		for index, end := max(first-distance, 0), min(first-distance+PipelineGroupSize, count); index < end; index++ {
			prefetcher.FlushPart(end - index)
			execute(index)
		}
		prefetcher.FlushForWriting()
	}
}
