package machine

// ExtractReader is implemented by a HistoryReader that caches StreamEvents by account. An extract is a journal batch
// that is reduced to the records of one account. The cache may lack any range of cursors, and has none with an expired
// record. A failure of the cache is reported as such a gap.
type ExtractReader interface {
	// ReadExtracts visits the extracts of account after afterCursor in order, up to lastCursor or the first gap, until
	// visit returns false. extract is valid only during the call.
	ReadExtracts(account uint32, afterCursor, lastCursor uint64, visit func(cursor uint64, extract []byte) bool) Coverage
	// GetExtract returns the extract of the batch at cursor, or nil. The caller is then expected to read the whole
	// batch, which counts towards caching it.
	GetExtract(account uint32, cursor uint64) []byte
}

// Coverage describes the range that ExtractReader.ReadExtracts has read. The zero value is a gap at its start.
type Coverage struct {
	// LastCursor is the end of the range.
	LastCursor uint64
	// MinTimeMS is at most the time of every batch after LastCursor.
	MinTimeMS int64
}

// GetExtractReader returns the cache of history, or an empty one.
func GetExtractReader(history any) ExtractReader {
	if reader, hasCache := history.(ExtractReader); hasCache {
		return reader
	}
	return noExtracts{}
}

type noExtracts struct{}

func (noExtracts) ReadExtracts(uint32, uint64, uint64, func(uint64, []byte) bool) Coverage {
	return Coverage{}
}
func (noExtracts) GetExtract(uint32, uint64) []byte { return nil }
