package core

import (
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/replication/storage/columnar"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// Each entry is sent three times and written to four disks, so its leader compresses it once. The entropy, from which
// a shard derives its secrets, stays outside the block, whose size would otherwise depend on it.
// See journal/decisions/bytes-for-a-posting.md.
//
// minCompressedBytes is the size of the requests below which compression would not save a block of the disk.
const minCompressedBytes = 4 << 10

// compressionBuffers is the scratch space of one call of encodeEntry.
type compressionBuffers struct {
	encoded, compressed []byte
}

var compressionPool = sync.Pool{New: func() any { return new(compressionBuffers) }}

// compressRequests replaces the requests of logEntry with a block in b, if that is smaller.
func (b *compressionBuffers) compressRequests(logEntry *pb.LogEntry) {
	requests := &pb.LogEntry{Requests: logEntry.Requests}
	size := requests.SizeVT()
	if size < minCompressedBytes {
		return
	}
	b.encoded = slices.Grow(b.encoded[:0], size)[:size]
	// The generated encoder has no failing path.
	_, _ = requests.MarshalToSizedBufferVT(b.encoded)
	b.compressed = columnar.AppendMessageBlock(b.compressed[:0], b.encoded, columnar.RequestLayout)
	if len(b.compressed) < size {
		logEntry.Requests, logEntry.CompressedRequests = nil, b.compressed
	}
}

// decompressRequests is the inverse of compressRequests.
func decompressRequests(logEntry *pb.LogEntry) error {
	if len(logEntry.CompressedRequests) == 0 {
		return nil
	}
	encoded, err := columnar.DecodeMessageBlock(nil, logEntry.CompressedRequests, columnar.RequestLayout)
	if err != nil {
		return fmt.Errorf("decompress the requests of the entry with time_ms=%d: %w", logEntry.TimeMs, err)
	}
	logEntry.CompressedRequests = nil
	return logEntry.UnmarshalVTUnsafe(encoded)
}

// getDecompressedSize returns about the size that the data of an entry would have without compression.
func getDecompressedSize(data []byte) int {
	block, _ := protowire.ConsumeBytes(findEntryField(data, field.LogEntryCompressedRequests))
	if size := columnar.GetMessageSize(block); size > 0 {
		return len(data) - len(block) + size
	}
	return len(data)
}
