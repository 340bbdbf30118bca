package wire

import (
	"encoding/binary"
	"math/bits"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// LedgerSet has bit n-1 set if it contains ledger n.
type LedgerSet uint64

// ByLedger is indexed by a ledger's number.
type ByLedger[T any] [MaxLedgers + 1]T

// NewLedgerSet returns the set of ledgers, each from 1 to MaxLedgers.
func NewLedgerSet[Ledger uint8 | uint32](ledgers ...Ledger) (set LedgerSet) {
	for _, ledger := range ledgers {
		set |= 1 << (ledger - 1)
	}
	return set
}

// ListLedgers returns the ledgers in ascending order.
func (s LedgerSet) ListLedgers() (ledgers []uint32) {
	for ; s != 0; s &= s - 1 {
		ledgers = append(ledgers, uint32(bits.TrailingZeros64(uint64(s))+1))
	}
	return ledgers
}

// LegStatus is the part of pb.LegStatus that a shard acts on.
type LegStatus struct {
	State          pb.LegState
	Reason         pb.RefusalReason
	LegIndex       uint8
	AwaitsPayer    bool
	AwaitedLedgers LedgerSet
	// Allocations is required for a RESERVED or LOCKED pair leg in a notice and in
	// the result of a Reserve, also of a repeated one. Otherwise it is ignored.
	Allocations Allocations
}

// ConvertLegStatus returns the flat form of message, without allocations.
func ConvertLegStatus(message *pb.LegStatus) LegStatus {
	return LegStatus{
		State: message.GetState(), Reason: message.GetReason(), LegIndex: uint8(message.GetLegIndex()),
		AwaitsPayer: message.GetAwaitsPayer(), AwaitedLedgers: NewLedgerSet(message.GetAwaitedLedgers()...),
	}
}

// The first byte of a leg's status has three bits each of its index and state, and these flags.
const (
	flagHasAllocations = 1 << 6
	flagHasDetails     = 1 << 7
)

// AppendLegStatus adds one of the legs that AppendResult has announced.
func AppendLegStatus(batch []byte, status *LegStatus) []byte {
	if len(status.Allocations) == 0 {
		return appendLegState(batch, status, 0)
	}
	return AppendStatusAllocations(AppendLegStatusStart(batch, status), status.Allocations)
}

// AppendLegStatusStart is AppendLegStatus up to the allocations, which AppendStatusAllocations must add.
func AppendLegStatusStart(batch []byte, status *LegStatus) []byte {
	return appendLegState(batch, status, flagHasAllocations)
}

// AppendStatusAllocations takes allocations that are not empty.
func AppendStatusAllocations(batch []byte, allocations Allocations) []byte {
	return appendBytes(batch, allocations)
}

func appendLegState(batch []byte, status *LegStatus, flags byte) []byte {
	hasDetails := status.Reason != 0 || status.AwaitsPayer || status.AwaitedLedgers != 0
	batch = append(batch, status.LegIndex&7|byte(status.State&7)<<3|flags|flat.SelectFlag(hasDetails, flagHasDetails))
	if hasDetails {
		batch = append(batch, byte(status.Reason), flat.SelectFlag(status.AwaitsPayer, 1))
		batch = binary.AppendUvarint(batch, uint64(status.AwaitedLedgers))
	}
	return batch
}

func (d *decoder) readLegStatus(status *LegStatus) {
	flags := d.ReadUint8()
	*status = LegStatus{LegIndex: flags & 7, State: pb.LegState(flags >> 3 & 7)}
	if flags&flagHasDetails != 0 {
		status.Reason, status.AwaitsPayer = pb.RefusalReason(d.ReadUint8()), d.ReadUint8() != 0
		status.AwaitedLedgers = LedgerSet(d.ReadUint())
	}
	if flags&flagHasAllocations != 0 {
		status.Allocations = d.ReadBytes()
	}
}

// Result is the answer to one Command; see pb.LedgerResult. A shard decides no outcome by ErrorCode alone.
type Result struct {
	ErrorCode pb.ErrorCode
	Refusal   pb.RefusalReason
	Duplicate bool
	// MayHaveLostClaim qualifies ErrorCode EXPIRED: the ledger has an accepted loss of data that the swap may precede.
	MayHaveLostClaim bool
	// LegCount is the number of statuses that follow.
	LegCount uint8
}

// StartResults returns an empty batch of results at the ledger's timeMS, in the memory of buffer.
func StartResults(buffer []byte, timeMS int64) []byte {
	return appendInt(append(buffer[:0], formatResults), timeMS)
}

// AppendResult adds result to batch. The caller then calls AppendLegStatus result.LegCount times.
func AppendResult(batch []byte, result Result) []byte {
	flags := result.LegCount | flat.SelectFlag(result.Duplicate, flagDuplicate) |
		flat.SelectFlag(result.MayHaveLostClaim, flagMayHaveLostClaim)
	if result.ErrorCode == 0 && result.Refusal == 0 {
		return append(batch, flags)
	}
	return append(batch, flags|flagHasDetails, byte(result.ErrorCode), byte(result.Refusal))
}

const (
	legCountMask         = 15
	flagDuplicate        = 1 << 4
	flagMayHaveLostClaim = 1 << 5
)

// ResultReader decodes a batch of results.
type ResultReader struct {
	decoder
	// TimeMS is the ledger's time.
	TimeMS int64
	legs   [legCountMask + 1]LegStatus
}

// Reset moves the reader to the first result of batch.
func (r *ResultReader) Reset(batch []byte) {
	r.decoder = newDecoder(batch, formatResults)
	r.TimeMS = r.ReadInt()
}

// ReadResult returns the next result and its legs, which are valid until the
// next call. isRead is false at the end or after an error.
func (r *ResultReader) ReadResult() (result Result, legs []LegStatus, isRead bool) {
	if !r.HasMore() {
		return result, nil, false
	}
	flags := r.ReadUint8()
	result.LegCount, result.Duplicate = flags&legCountMask, flags&flagDuplicate != 0
	result.MayHaveLostClaim = flags&flagMayHaveLostClaim != 0
	if flags&flagHasDetails != 0 {
		result.ErrorCode, result.Refusal = pb.ErrorCode(r.ReadUint8()), pb.RefusalReason(r.ReadUint8())
	}
	legs = r.legs[:result.LegCount]
	for index := range legs {
		r.readLegStatus(&legs[index])
	}
	return result, legs, !r.IsMalformed()
}

// Notice is a leg's transition that no command of a shard was answered with.
type Notice struct {
	Hashlock [swap.SecretSize]byte
	Status   LegStatus
}

// AppendNotice adds notice to record, which is empty or a result of this function.
func AppendNotice(record []byte, notice *Notice) []byte {
	return AppendLegStatus(append(startBatch(record, formatNotices), notice.Hashlock[:]...), &notice.Status)
}

// NoticeReader decodes a record of a ledger's notice stream.
type NoticeReader struct{ decoder }

// NewNoticeReader returns a reader at the first notice of record.
func NewNoticeReader(record []byte) NoticeReader {
	return NoticeReader{newDecoder(record, formatNotices)}
}

// ReadNotice overwrites notice with the next one. It returns false at the end or after an error.
func (r *NoticeReader) ReadNotice(notice *Notice) bool {
	if !r.HasMore() {
		return false
	}
	r.readHash(&notice.Hashlock)
	r.readLegStatus(&notice.Status)
	return !r.IsMalformed()
}
