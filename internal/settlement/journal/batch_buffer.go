package journal

import "bytes"

// batchForecast predicts the size of a batch from the size of its entry's requests.
type batchForecast struct {
	// payloadBytes is 0 unless the current entry has called AllocateBatch.
	payloadBytes                     int
	lastPayloadBytes, lastBatchBytes int
}

// AllocateBatch gives the batch of an entry with payloadBytes of requests a new buffer, so that FinishBatch usually
// need not copy it. That saves no work, but lets another goroutine clear the memory.
func (w *Writer) AllocateBatch(payloadBytes int) {
	forecast := &w.forecast
	forecast.payloadBytes = payloadBytes
	expectedBytes := payloadBytes * forecast.lastBatchBytes / max(forecast.lastPayloadBytes, 1)
	capacity := min(expectedBytes+expectedBytes/8, maxReusedBufferBytes) + len(w.encoder.buffer)
	w.encoder.buffer = append(make([]byte, 0, capacity), w.encoder.buffer...)
}

// takeBatch returns the encoder's batch for the caller to keep.
func (w *Writer) takeBatch() []byte {
	batch, payloadBytes := w.encoder.GetBatch(), w.forecast.payloadBytes
	if payloadBytes > 0 {
		w.forecast = batchForecast{lastPayloadBytes: payloadBytes, lastBatchBytes: len(batch)}
	}
	// History counts the length of what it keeps, not the capacity.
	if payloadBytes == 0 || 3*len(batch) < 2*cap(batch) {
		return bytes.Clone(batch)
	}
	w.encoder.buffer = nil
	return batch[:len(batch):len(batch)]
}
