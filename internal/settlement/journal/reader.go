package journal

import (
	"crypto/sha256"
	"slices"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Reader decodes a batch without allocating. Decoded strings alias the batch. After
// ReadRecord, the caller may call the one Decode method of the record's Kind, once.
// A copy of a Reader continues independently.
type Reader struct {
	Header Header
	// Kind, Payer, Payee, TimeMS and Actor describe the current record. Payer is
	// also a debtor or a record's only account, and Payee a creditor or NoAccount.
	Kind         Kind
	Payer, Payee uint32
	TimeMS       int64
	Actor        Actor

	records, body    flat.Decoder
	prefix           string
	schedule         schedule
	allocationCount  int
	includesRequests bool
	// sharedOffsets is that of ReaderPosition.
	sharedOffsets [sharedKindCount]uint32
}

// ReaderPosition is a Reader's state between two records of a batch of less than 4 GiB.
type ReaderPosition struct {
	offset uint32
	// sharedOffsets locates, by kind less kindPrefix, the last record of that kind. It is 0 if there has been none.
	sharedOffsets [sharedKindCount]uint32
}

// GetPosition returns the position from which ReadRecord continues.
func (r *Reader) GetPosition() ReaderPosition {
	return ReaderPosition{offset: uint32(r.records.Offset), sharedOffsets: r.sharedOffsets}
}

// ResetAt is Reset that then skips to position, which a Reader of the same batch has returned.
func (r *Reader) ResetAt(batch []byte, position ReaderPosition) {
	r.Reset(batch)
	d := &r.records
	for _, offset := range position.sharedOffsets {
		if offset != 0 {
			d.Offset = int(offset)
			r.Kind = Kind(d.ReadUint8())
			r.body = flat.Decoder{Data: d.ReadBytes()}
			r.readSharedValues(offset)
		}
	}
	d.Offset = int(position.offset)
}

// Reset moves to the start of batch. An empty batch, as in a heartbeat, has no records.
func (r *Reader) Reset(batch []byte) {
	*r = (Reader{records: flat.Decoder{Data: batch}})
	if len(batch) == 0 {
		return
	}
	d := &r.records
	if d.ReadUint8() != formatBatch {
		d.MarkMalformed()
	}
	r.Header = Header{
		TimeMS:              d.ReadInt(),
		PreviousCursor:      d.ReadUint(),
		EscrowTotal:         d.ReadInt(),
		BaseSequence:        d.ReadUint(),
		OpenObligationCount: uint32(d.ReadUint()),
		AccountCount:        uint32(d.ReadUint()),
		NameChecksum:        uint32(d.ReadUint()),
	}
	r.TimeMS = r.Header.TimeMS
}

// GetError returns ErrMalformed if the part of the batch that has been read is malformed.
func (r *Reader) GetError() error {
	if r.body.IsMalformed() {
		return ErrMalformed
	}
	return getDecodingError(&r.records)
}

// ReadRecord moves to the next record. It returns false at the end or after an error.
func (r *Reader) ReadRecord() bool {
	for d, body := &r.records, &r.body; d.HasMore() && !body.IsMalformed(); {
		offset := uint32(d.Offset)
		r.Kind = Kind(d.ReadUint8())
		*body = flat.Decoder{Data: d.ReadFixed(d.ReadUint())}
		switch r.Kind {
		case KindObligation, KindLeg, KindTransfer, KindEvent, KindPair, KindLookahead, KindLegChange, KindPost:
			r.Payer, r.Payee = uint32(body.ReadUint()), uint32(body.ReadUint())
		case KindAccount, KindAccountOpened:
			r.Payer, r.Payee = uint32(body.ReadUint()), NoAccount
		case KindPaused:
			r.Payer, r.Payee = NoAccount, NoAccount
		default:
			r.readSharedValues(offset)
			if !r.includesRequests || r.Kind != kindActor || !body.HasMore() {
				continue
			}
			r.Kind, r.Payer, r.Payee = KindRequest, NoAccount, NoAccount
		}
		return !d.IsMalformed() && !body.IsMalformed()
	}
	return false
}

// readSharedValues takes the offset of the current record.
func (r *Reader) readSharedValues(offset uint32) {
	switch d := &r.body; r.Kind {
	case kindPrefix:
		r.prefix = aliasString(d.Data)
	case kindSchedule:
		r.schedule = schedule{
			staggerMS: d.ReadInt(), leaseGapMS: d.ReadInt(),
			businessDate: uint32(d.ReadUint()), refundGuard: d.ReadUint8() != 0,
		}
	case kindActor:
		r.Actor = (Actor{})
		if d.HasMore() {
			r.Actor = Actor{Subject: d.ReadString(), TokenID: d.ReadString()}
		}
	case kindTime:
		r.TimeMS = d.ReadInt()
	default:
		d.MarkMalformed()
		return
	}
	r.sharedOffsets[r.Kind-kindPrefix] = offset
}

// HasParty reports whether the current record concerns account.
func (r *Reader) HasParty(account uint32) bool { return r.Payer == account || r.Payee == account }

// DecodeName returns the name in a record of KindAccountOpened.
func (r *Reader) DecodeName() string { return r.body.ReadString() }

// DecodePair returns the nettable amount in a record of KindPair.
func (r *Reader) DecodePair() int64 { return r.body.ReadInt() }

// DecodeLookahead returns a record of KindLookahead.
func (r *Reader) DecodeLookahead() Lookahead {
	return Lookahead{Debtor: r.Payer, Creditor: r.Payee, Amount: r.body.ReadInt(), MaxLegAmount: r.body.ReadInt()}
}

// DecodePaused returns the value of a record of KindPaused.
func (r *Reader) DecodePaused() bool { return r.body.ReadUint8() != 0 }

// DecodeAccount overwrites account with a record of KindAccount.
func (r *Reader) DecodeAccount(account *Account) {
	d := &r.body
	flags := d.ReadUint8()
	*account = Account{
		Number: r.Payer, Balance: d.ReadInt(), Reserved: d.ReadInt(), Escrowed: d.ReadInt(),
		EscrowCap: d.ReadInt(), SelfLocking: flags&flagSelfLocking != 0, Suspended: flags&flagSuspended != 0,
		HasLockRecord: flags&flagLockRecord != 0, Unresponsive: flags&flagUnresponsive != 0,
		IsResumed: flags&flagResumed != 0, IsProviderLimitSet: flags&flagProviderLimitSet != 0,
	}
	if flags&flagSettings != 0 {
		account.Settings = d.ReadString()
	}
	if account.HasLockRecord {
		account.MissCount, account.MissedAtMS = uint32(d.ReadUint()), d.ReadInt()
		for index := 0; index < len(account.EarlierMisses) && d.HasMore(); index++ {
			account.EarlierMisses[index] = uint32(d.ReadUint())
		}
	}
}

// DecodeTransfer overwrites transfer with a record of KindTransfer.
func (r *Reader) DecodeTransfer(transfer *Transfer) {
	d := &r.body
	*transfer = Transfer{
		Payer:        r.Payer,
		Payee:        r.Payee,
		RequestID:    d.ReadString(),
		Amount:       d.ReadInt(),
		PayerBalance: d.ReadInt(),
		PayeeBalance: d.ReadInt(),
		ObligationID: d.ReadString(),
	}
	if d.HasMore() {
		flags := d.ReadUint8()
		transfer.SetOff, transfer.IsReturn = flags&flagTransferSetOff != 0, flags&flagTransferReturn != 0
	}
}

// DecodeObligation overwrites change with a record of KindObligation.
func (r *Reader) DecodeObligation(change *ObligationChange) {
	d := &r.body
	flags, amount := d.ReadUint8(), d.ReadInt()
	change.Debtor, change.Creditor, change.Action = r.Payer, r.Payee, pb.ObligationAction(flags&actionMask)
	change.NettableChange = d.ReadSigned() + amount
	change.Operator, change.Paid = "", 0
	if flags&flagChangeExtra != 0 {
		change.Operator, change.Paid = d.ReadString(), d.ReadInt()
	}
	r.readObligation(&change.Obligation, amount, true)
}

func readCodedAmount(d *flat.Decoder, code byte, reference int64) int64 {
	code &= codeMask
	if code == codeExplicit {
		return d.ReadInt()
	}
	return int64(code) * reference
}

func (r *Reader) readObligation(o *Obligation, reference int64, isComplete bool) {
	d := &r.body
	*o = Obligation{ID: d.ReadString()}
	flags := d.ReadUint8()
	o.Pending = readCodedAmount(d, flags>>pendingShift, reference)
	o.Settled = readCodedAmount(d, flags>>settledShift, reference)
	o.Amount = o.Pending + o.Settled + readCodedAmount(d, flags>>freeShift, reference)
	o.IsClosed = flags&flagClosed != 0
	if isComplete || o.IsClosed {
		o.Sequence, o.PostedAtMS = r.Header.BaseSequence+uint64(d.ReadSigned()), r.TimeMS-d.ReadInt()
		o.PostedAmount = o.Amount
	}
	if flags&flagObligationExtra == 0 {
		return
	}
	extra := d.ReadUint8()
	o.CancelRequested = extra&flagCancelRequested != 0
	o.IsHeldByDebtor, o.IsHeldByCreditor = extra&flagHeldByDebtor != 0, extra&flagHeldByCreditor != 0
	if extra&flagPreviousPayment != 0 {
		o.PreviousPaymentCursor = d.ReadUint()
	}
	if extra&flagAmended != 0 {
		o.PostedAmount, o.Cancelled = d.ReadInt(), d.ReadInt()
	}
	if extra&flagAttributes != 0 {
		o.Attributes = wire.ReadAttributes(d)
	}
}

// PeekLeg returns two fields of a record of KindLeg, which DecodeLeg may still follow.
func (r *Reader) PeekLeg() (SubmissionID, pb.LegState) {
	d := r.body
	return SubmissionID{Prefix: r.prefix, Number: d.ReadInt() - 1}, pb.LegState(d.ReadUint8() & stateMask)
}

// DecodeLeg overwrites leg with a record of KindLeg, except for the fields of CompleteLeg.
func (r *Reader) DecodeLeg(leg *Leg) {
	d, terms := &r.body, &leg.Terms
	leg.Payer, leg.Payee, leg.Allocations = r.Payer, r.Payee, leg.Allocations[:0]
	leg.Submission = SubmissionID{Prefix: r.prefix, Number: d.ReadInt() - 1}
	states, position, cause := d.ReadUint8(), d.ReadUint8(), d.ReadUint8()
	leg.State, leg.PreviousState = pb.LegState(states&stateMask), pb.LegState(states>>previousStateShift&stateMask)
	leg.SetOff, leg.IsCredited = states&flagSetOff != 0, states&flagCredited != 0
	leg.LegIndex, leg.Cause = position&indexMask, pb.ReleaseCause(cause&causeMask)
	*terms = wire.Terms{}
	terms.Amount, terms.HopCount = d.ReadInt(), position>>hopCountShift&indexMask+1
	terms.StaggerMS, terms.BusinessDate = r.schedule.staggerMS, r.schedule.businessDate
	leg.PayerBalance, leg.PayerReserved, leg.PayeeBalance = d.ReadInt(), d.ReadInt(), d.ReadInt()
	if hash := d.ReadFixed(swap.SecretSize); hash == nil {
		return
	} else if leg.State == pb.LegClaimed {
		leg.Secret, leg.NettableChange = wire.Hash(hash), 0
	} else {
		leg.Secret, terms.Hashlock = wire.Hash{}, wire.Hash(hash)
		leg.NettableChange = d.ReadSigned() - terms.Amount
	}
	copy(terms.Ledgers[:], d.ReadFixed(uint64(terms.HopCount)))
	terms.FirstTimeoutMS, terms.RefundGuard = r.TimeMS+d.ReadSigned(), r.schedule.refundGuard
	terms.LeaseUntilMS = terms.FirstTimeoutMS - r.schedule.leaseGapMS
	leg.LockedAtMS = r.TimeMS
	if position&flagLockedNow == 0 {
		leg.LockedAtMS -= d.ReadInt()
	}
	leg.Reason, leg.AwaitsPayer, leg.AwaitedLedgers = 0, false, 0
	if position&flagLegExtra != 0 {
		terms.Attempt, leg.Reason, leg.AwaitsPayer = d.ReadUint8(), pb.RefusalReason(d.ReadUint8()), d.ReadUint8() != 0
		leg.AwaitedLedgers = wire.LedgerSet(d.ReadUint())
	}
	r.allocationCount = int(cause >> countShift)
	if r.allocationCount == maxShortCount {
		r.allocationCount = int(min(d.ReadUint(), uint64(len(d.Data))))
	}
}

// DecodeAllocations follows DecodeLeg, and sets leg.Allocations, whose storage it reuses.
func (r *Reader) DecodeAllocations(leg *Leg) {
	leg.Allocations = slices.Grow(leg.Allocations[:0], r.allocationCount)[:r.allocationCount]
	remainder := leg.Terms.Amount
	for index := range leg.Allocations {
		remainder -= r.readAllocation(&leg.Allocations[index], index, remainder)
	}
}

// readAllocation overwrites allocation with that at index, and returns its amount. The last one has remainder.
func (r *Reader) readAllocation(allocation *Allocation, index int, remainder int64) int64 {
	allocation.Amount = remainder
	if index < r.allocationCount-1 {
		allocation.Amount = r.body.ReadInt()
	}
	r.readObligation(&allocation.Obligation, allocation.Amount, false)
	return allocation.Amount
}

// CompleteLeg follows DecodeLeg, and sets the allocations and the hashlock.
func (r *Reader) CompleteLeg(leg *Leg) {
	r.DecodeAllocations(leg)
	if leg.State == pb.LegClaimed {
		leg.Terms.Hashlock = sha256.Sum256(leg.Secret[:])
	}
}
