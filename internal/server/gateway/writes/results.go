package writes

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/server/gateway/httpio"
	"github.com/cervane/cervane/internal/server/gateway/itemstream"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// queuedResult is a pb.WriteResult. That of an accepted post needs no message, which has five times the size.
type queuedResult struct {
	index, cursor uint64
	timeMS        int64
	// message is nil if the result has no other field, and otherwise has all of them.
	message *pb.WriteResult
}

type resultQueue = itemstream.Queue[queuedResult]

func wrapResult(message *pb.WriteResult) queuedResult {
	return queuedResult{index: message.Index, message: message}
}

// GetIndex returns the write's position in its message or stream.
func (r queuedResult) GetIndex() uint64 { return r.index }

// SizeVT bounds the size of the encoding.
func (r queuedResult) SizeVT() int {
	if r.message == nil {
		return 3 * (1 + binary.MaxVarintLen64)
	}
	return r.message.SizeVT()
}

func buildMessages(results []queuedResult) []*pb.WriteResult {
	messages := make([]*pb.WriteResult, len(results))
	for position, result := range results {
		if messages[position] = result.message; result.message == nil {
			messages[position] = &pb.WriteResult{Index: result.index, Cursor: result.cursor, TimeMs: result.timeMS}
		}
	}
	return messages
}

func encodeResponse(results []queuedResult) *pb.WriteBatchResponse {
	const usualResultBytes = 20
	buffer := make([]byte, 0, usualResultBytes*len(results))
	for _, result := range results {
		if result.message != nil {
			buffer, _ = pb.AppendField(buffer, field.WriteBatchResponseResults, result.message)
			continue
		}
		var start int
		buffer, start = flat.StartField(buffer, field.WriteBatchResponseResults)
		buffer = flat.AppendIntField(buffer, field.WriteResultIndex, result.index)
		buffer = flat.AppendIntField(buffer, field.WriteResultCursor, result.cursor)
		buffer = flat.FinishSized(flat.AppendIntField(buffer, field.WriteResultTimeMS, result.timeMS), start)
	}
	return httpio.AttachEncodedFields(&pb.WriteBatchResponse{}, buffer)
}
