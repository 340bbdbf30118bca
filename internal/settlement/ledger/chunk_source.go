package ledger

// chunkSource supplies the prepared chunks of the current entry.
type chunkSource struct {
	preparer preparer
	own      preparedChunk
}

// readChunk returns the chunk at reader, which it advances. The result is valid until the next call.
func (s *chunkSource) readChunk(reader *chunkReader) *preparedChunk {
	s.preparer.prepareChunk(reader, &s.own)
	return &s.own
}
