package journal

import (
	"crypto/sha256"
	"slices"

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

	records, body    decoder
	prefix           string
	schedule         schedule
	allocationCount  int
	includesRequests bool
}

// Reset moves to the start of batch. An empty batch, as in a heartbeat, has no records.
func (r *Reader) Reset(batch []byte) {
	if *r = (Reader{records: decoder{data: batch}}); len(batch) == 0 {
		return
	}
	d := &r.records
	if d.readByte() != formatBatch {
		d.markMalformed()
	}
	r.Header = Header{
		TimeMS:         d.readAmount(),
		PreviousCursor: d.readUint(),
		EscrowTotal:    d.readAmount(),
		BaseSequence:   d.readUint(),
		OpenObligationCount: uint32(
			d.readUint(),
		),
		AccountCount: uint32(d.readUint()),
		NameChecksum: uint32(d.readUint()),
	}
	r.TimeMS = r.Header.TimeMS
}

// GetError returns ErrMalformed if the part of the batch that has been read is malformed.
func (r *Reader) GetError() error {
	if r.body.isMalformed() {
		return ErrMalformed
	}
	return r.records.getError()
}

// ReadRecord moves to the next record. It returns false at the end or after an error.
func (r *Reader) ReadRecord() bool {
	for d, body := &r.records, &r.body; d.hasMore() && !body.isMalformed(); {
		r.Kind = Kind(d.readByte())
		*body = decoder{data: d.readFixed(d.readUint())}
		switch r.Kind {
		case KindObligation, KindLeg, KindTransfer, KindPair:
			r.Payer, r.Payee = uint32(body.readUint()), uint32(body.readUint())
		case KindAccount, KindAccountOpened:
			r.Payer, r.Payee = uint32(body.readUint()), NoAccount
		case KindPaused:
			r.Payer, r.Payee = NoAccount, NoAccount
		default:
			if r.readSharedValues(); !r.includesRequests || r.Kind != kindActor || !body.hasMore() {
				continue
			}
			r.Kind, r.Payer, r.Payee = KindRequest, NoAccount, NoAccount
		}
		return !d.isMalformed() && !body.isMalformed()
	}
	return false
}

func (r *Reader) readSharedValues() {
	switch d := &r.body; r.Kind {
	case kindPrefix:
		r.prefix = aliasString(d.data)
	case kindSchedule:
		r.schedule = schedule{
			staggerMS: d.readAmount(), leaseGapMS: d.readAmount(),
			businessDate: uint32(d.readUint()), refundGuard: d.readByte() != 0,
		}
	case kindActor:
		if r.Actor = (Actor{}); d.hasMore() {
			r.Actor = Actor{Subject: d.readString(), TokenID: d.readString()}
		}
	case kindTime:
		r.TimeMS = d.readAmount()
	default:
		d.markMalformed()
	}
}

// HasParty reports whether the current record concerns account.
func (r *Reader) HasParty(account uint32) bool { return r.Payer == account || r.Payee == account }

// DecodeName returns the name in a record of KindAccountOpened.
func (r *Reader) DecodeName() string { return r.body.readString() }

// DecodePair returns the nettable amount in a record of KindPair.
func (r *Reader) DecodePair() int64 { return r.body.readAmount() }

// DecodePaused returns the value of a record of KindPaused.
func (r *Reader) DecodePaused() bool { return r.body.readByte() != 0 }

// DecodeAccount overwrites account with a record of KindAccount.
func (r *Reader) DecodeAccount(account *Account) {
	d := &r.body
	flags := d.readByte()
	*account = Account{
		Number: r.Payer, Balance: d.readAmount(), Reserved: d.readAmount(), Escrowed: d.readAmount(),
		EscrowCap: d.readAmount(), SelfLocking: flags&flagSelfLocking != 0, Suspended: flags&flagSuspended != 0,
		HasLockRecord: flags&flagLockRecord != 0, Unresponsive: flags&flagUnresponsive != 0,
		IsResumed: flags&flagResumed != 0,
	}
	if account.HasLockRecord {
		account.MissCount, account.MissedAtMS = uint32(d.readUint()), d.readAmount()
	}
}

// DecodeTransfer overwrites transfer with a record of KindTransfer.
func (r *Reader) DecodeTransfer(transfer *Transfer) {
	d := &r.body
	*transfer = Transfer{
		Payer:        r.Payer,
		Payee:        r.Payee,
		RequestID:    d.readString(),
		Amount:       d.readAmount(),
		PayerBalance: d.readAmount(),
		PayeeBalance: d.readAmount(),
		ObligationID: d.readString(),
	}
}

// DecodeObligation overwrites change with a record of KindObligation.
func (r *Reader) DecodeObligation(change *ObligationChange) {
	d := &r.body
	flags, amount := d.readByte(), d.readAmount()
	change.Debtor, change.Creditor, change.Action = r.Payer, r.Payee, pb.ObligationAction(flags&actionMask)
	change.NettableChange = d.readSigned() + amount
	if change.Operator, change.Paid = "", 0; flags&flagChangeExtra != 0 {
		change.Operator, change.Paid = d.readString(), d.readAmount()
	}
	r.readObligation(&change.Obligation, amount, true)
}

func (d *decoder) readCodedAmount(code byte, reference int64) int64 {
	if code &= codeMask; code == codeExplicit {
		return d.readAmount()
	}
	return int64(code) * reference
}

func (r *Reader) readObligation(o *Obligation, reference int64, isComplete bool) {
	d := &r.body
	*o = Obligation{ID: d.readString()}
	flags := d.readByte()
	o.Pending = d.readCodedAmount(flags>>pendingShift, reference)
	o.Settled = d.readCodedAmount(flags>>settledShift, reference)
	o.Amount = o.Pending + o.Settled + d.readCodedAmount(flags>>freeShift, reference)
	if o.IsClosed = flags&flagClosed != 0; isComplete || o.IsClosed {
		o.Sequence, o.PostedAtMS = r.Header.BaseSequence+uint64(d.readSigned()), r.TimeMS-d.readAmount()
		o.PostedAmount = o.Amount
	}
	if flags&flagObligationExtra == 0 {
		return
	}
	extra := d.readByte()
	o.CancelRequested = extra&flagCancelRequested != 0
	o.IsHeldByDebtor, o.IsHeldByCreditor = extra&flagHeldByDebtor != 0, extra&flagHeldByCreditor != 0
	if extra&flagPreviousPayment != 0 {
		o.PreviousPaymentCursor = d.readUint()
	}
	if extra&flagAmended != 0 {
		o.PostedAmount, o.Cancelled = d.readAmount(), d.readAmount()
	}
	if extra&flagAttributes != 0 {
		o.ValueDate, o.DueAtMS = uint32(d.readUint()), d.readAmount()
		o.Reference, o.CounterpartyID = d.readString(), d.readString()
	}
}

// PeekLeg returns two fields of a record of KindLeg, which DecodeLeg may still follow.
func (r *Reader) PeekLeg() (SubmissionID, pb.LegState) {
	d := r.body
	return SubmissionID{Prefix: r.prefix, Number: d.readAmount() - 1}, pb.LegState(d.readByte() & stateMask)
}

// DecodeLeg overwrites leg with a record of KindLeg, except for the fields of CompleteLeg.
func (r *Reader) DecodeLeg(leg *Leg) {
	d, terms := &r.body, &leg.Terms
	leg.Payer, leg.Payee, leg.Allocations = r.Payer, r.Payee, leg.Allocations[:0]
	leg.Submission = SubmissionID{Prefix: r.prefix, Number: d.readAmount() - 1}
	states, position, cause := d.readByte(), d.readByte(), d.readByte()
	leg.State, leg.PreviousState = pb.LegState(states&stateMask), pb.LegState(states>>previousStateShift&stateMask)
	leg.SetOff, leg.IsCredited = states&flagSetOff != 0, states&flagCredited != 0
	leg.LegIndex, leg.Cause = position&indexMask, pb.ReleaseCause(cause&causeMask)
	*terms = wire.Terms{}
	terms.Amount, terms.HopCount = d.readAmount(), position>>hopCountShift&indexMask+1
	terms.StaggerMS, terms.BusinessDate = r.schedule.staggerMS, r.schedule.businessDate
	leg.PayerBalance, leg.PayerReserved, leg.PayeeBalance = d.readAmount(), d.readAmount(), d.readAmount()
	if hash := d.readFixed(swap.SecretSize); hash == nil {
		return
	} else if leg.State == pb.LegClaimed {
		leg.Secret, leg.NettableChange = wire.Hash(hash), 0
	} else {
		leg.Secret, terms.Hashlock = wire.Hash{}, wire.Hash(hash)
		leg.NettableChange = d.readSigned() - terms.Amount
	}
	copy(terms.Ledgers[:], d.readFixed(uint64(terms.HopCount)))
	terms.FirstTimeoutMS, terms.RefundGuard = r.TimeMS+d.readSigned(), r.schedule.refundGuard
	terms.LeaseUntilMS = terms.FirstTimeoutMS - r.schedule.leaseGapMS
	if leg.LockedAtMS = r.TimeMS; position&flagLockedNow == 0 {
		leg.LockedAtMS -= d.readAmount()
	}
	if leg.Reason, leg.AwaitsPayer, leg.AwaitedLedgers = 0, false, 0; position&flagLegExtra != 0 {
		terms.Attempt, leg.Reason, leg.AwaitsPayer = d.readByte(), pb.RefusalReason(d.readByte()), d.readByte() != 0
		leg.AwaitedLedgers = wire.LedgerSet(d.readUint())
	}
	if r.allocationCount = int(cause >> countShift); r.allocationCount == maxShortCount {
		r.allocationCount = int(min(d.readUint(), uint64(len(d.data))))
	}
}

// DecodeAllocations follows DecodeLeg, and sets leg.Allocations, whose storage it reuses.
func (r *Reader) DecodeAllocations(leg *Leg) {
	leg.Allocations = slices.Grow(leg.Allocations[:0], r.allocationCount)[:r.allocationCount]
	remainder := leg.Terms.Amount
	for index := range leg.Allocations {
		allocation := &leg.Allocations[index]
		if allocation.Amount = remainder; index < len(leg.Allocations)-1 {
			allocation.Amount = r.body.readAmount()
		}
		remainder -= allocation.Amount
		r.readObligation(&allocation.Obligation, allocation.Amount, false)
	}
}

// CompleteLeg follows DecodeLeg, and sets the allocations and the hashlock.
func (r *Reader) CompleteLeg(leg *Leg) {
	if r.DecodeAllocations(leg); leg.State == pb.LegClaimed {
		leg.Terms.Hashlock = sha256.Sum256(leg.Secret[:])
	}
}
