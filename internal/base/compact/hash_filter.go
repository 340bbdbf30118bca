package compact

// hashFilterWordCount keeps a filter in the first-level cache, and passes about 0.01% of other hashes with 1,000 added.
const hashFilterWordCount = 2048

// HashFilter is a small Bloom filter of 64-bit hashes. The zero value is empty.
type HashFilter struct {
	isUsed bool
	words  [hashFilterWordCount]uint64
}

func selectFilterBits(hash uint64) uint64 {
	return 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63)
}

// Add makes MayContain true for hash.
func (f *HashFilter) Add(hash uint64) {
	f.isUsed = true
	f.words[hash%hashFilterWordCount] |= selectFilterBits(hash)
}

// MayContain is false only if hash has not been added since the last Clear.
func (f *HashFilter) MayContain(hash uint64) bool {
	return f.isUsed && selectFilterBits(hash)&^f.words[hash%hashFilterWordCount] == 0
}

// Clear empties the filter.
func (f *HashFilter) Clear() {
	if f.isUsed {
		*f = HashFilter{}
	}
}
