package wire

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/base/flat"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// formatClientWrites starts a BatchHeader, which a batch of writes follows. It needs version 4.
	formatClientWrites = 7
	// batchHeaderBytes covers the format, the flags and the sequence.
	batchHeaderBytes = 1 + 1 + 8

	flagOrdered        = 1
	flagOverQuota      = 2
	flagDelegated      = 4
	flagShortage       = 8
	flagFutureShortage = 16
)

// BatchHeader precedes a batch of clients' writes.
type BatchHeader struct {
	// IsOrdered forbids applying a write after one with a retryable result.
	IsOrdered bool
	// IsOverQuota limits the batch to the IDs that have a verdict. MarkOverQuota sets it.
	IsOverQuota bool
	// IsDelegated is true if another token has issued the actor's. An earlier version ignores it.
	IsDelegated bool
	// HasShortage is true if a node is short of a resource, so the batch may not grow the state. MarkShortage sets it. An
	// earlier version ignores it.
	HasShortage bool
	// HasFutureShortage is true if a node would be short of memory once the ledger's deferred obligations of one day are
	// due. MarkShortage sets it. An earlier version ignores it.
	HasFutureShortage bool
	// RevocationSequence is that of the ledger's last revocation that the gateway had read when it checked the names.
	RevocationSequence uint64
}

// StartClientWrites is StartWrites for a batch with header.
func StartClientWrites(buffer []byte, header BatchHeader, actor Actor) []byte {
	flags := flat.SelectFlag(header.IsOrdered, flagOrdered) | flat.SelectFlag(header.IsDelegated, flagDelegated) |
		flat.SelectFlag(header.HasShortage, flagShortage) | flat.SelectFlag(header.HasFutureShortage, flagFutureShortage)
	batch := binary.LittleEndian.AppendUint64(append(buffer[:0], formatClientWrites, flags), header.RevocationSequence)
	return append(batch, StartWrites(nil, actor)...)
}

// MarkOverQuota sets IsOverQuota in a batch from StartClientWrites.
func MarkOverQuota(batch []byte) { batch[1] |= flagOverQuota }

// MarkShortage sets HasFutureShortage if isFuture, or else HasShortage, in a batch from StartClientWrites.
func MarkShortage(batch []byte, isFuture bool) {
	batch[1] |= flat.SelectFlag(!isFuture, flagShortage) | flat.SelectFlag(isFuture, flagFutureShortage)
}

// NewLaterWriteError returns the error of an ordered batch's writes that follow one with the retryable error cause.
func NewLaterWriteError(cause *pb.Error) *pb.Error {
	return pb.NewError(cause.Code, "an earlier write of the batch was refused: %s", cause.Message)
}

// splitBatchHeader returns the header of batch or nil, and the rest.
func splitBatchHeader(batch []byte) (header *BatchHeader, writes []byte) {
	if len(batch) < batchHeaderBytes || batch[0] != formatClientWrites {
		return nil, batch
	}
	header = &BatchHeader{
		IsOrdered: batch[1]&flagOrdered != 0, IsOverQuota: batch[1]&flagOverQuota != 0,
		IsDelegated: batch[1]&flagDelegated != 0, HasShortage: batch[1]&flagShortage != 0,
		HasFutureShortage: batch[1]&flagFutureShortage != 0, RevocationSequence: binary.LittleEndian.Uint64(batch[2:]),
	}
	return header, batch[batchHeaderBytes:]
}
