package journal

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxHeaderBytes is the room that an Encoder keeps before its records.
	maxHeaderBytes = 1 + 7*binary.MaxVarintLen64
	// maxReusedBufferBytes keeps one large batch from retaining its buffer.
	maxReusedBufferBytes = 4 << 20
	// At least prefetchedBytes after the end of the buffer are prefetched.
	prefetchedBytes = 1024
)

// Encoder builds one batch at a time. It copies its arguments, and allocates
// only to grow its buffer. The zero value is ready for BeginBatch.
type Encoder struct {
	// Header is written by GetBatch. TimeMS and BaseSequence must not change after BeginBatch.
	Header Header
	buffer []byte
	// timeMS, prefix, schedule and actor are as a Reader has them at the end of buffer.
	timeMS        int64
	prefix        []byte
	schedule      schedule
	actor         []byte
	pendingActor  []byte
	prefetcher    compact.Prefetcher
	prefetchedEnd int
}

// BeginBatch discards the records of the preceding batch.
func (e *Encoder) BeginBatch(header Header) {
	if cap(e.buffer) > maxReusedBufferBytes {
		e.buffer = nil
	}
	e.buffer = append(e.buffer[:0], make([]byte, maxHeaderBytes)...)
	e.Header, e.timeMS, e.schedule, e.prefetchedEnd = header, header.TimeMS, schedule{}, 0
	e.prefix, e.actor, e.pendingActor = e.prefix[:0], e.actor[:0], e.pendingActor[:0]
}

// GetSize returns the size of the batch's records.
func (e *Encoder) GetSize() int { return len(e.buffer) - maxHeaderBytes }

// GetBatch returns the batch so far. It is valid until the next call of any method.
func (e *Encoder) GetBatch() []byte {
	var storage [maxHeaderBytes]byte
	h := &e.Header
	header := appendUint(
		appendUint(appendUint(append(storage[:0], formatBatch), h.TimeMS), h.PreviousCursor),
		h.EscrowTotal,
	)
	header = appendUint(appendUint(header, h.BaseSequence), h.OpenObligationCount)
	header = appendUint(appendUint(header, h.AccountCount), h.NameChecksum)
	batch := e.buffer[maxHeaderBytes-len(header):]
	copy(batch, header)
	return batch
}

// SetActor sets the actor of the following records of the batch. It is stored once for a run of them.
func (e *Encoder) SetActor(actor Actor) {
	e.pendingActor = e.pendingActor[:0]
	if actor != (Actor{}) {
		e.pendingActor = appendString(appendString(e.pendingActor, actor.Subject), actor.TokenID)
	}
}

// SetTime gives the following records of the batch another time than its own.
func (e *Encoder) SetTime(timeMS int64) {
	if timeMS != e.timeMS {
		buffer, start := e.startRecord(kindTime)
		e.buffer, e.timeMS = flat.FinishSized(appendUint(buffer, timeMS), start), timeMS
	}
}

// startRecord returns the buffer, to which the caller appends a body, and the offset of that body.
func (e *Encoder) startRecord(kind Kind) (buffer []byte, start int) {
	if len(e.pendingActor)+len(e.actor) > 0 && string(e.pendingActor) != string(e.actor) {
		e.actor = append(e.actor[:0], e.pendingActor...)
		e.buffer = append(appendUint(append(e.buffer, byte(kindActor)), len(e.actor)), e.actor...)
	}
	if len(e.buffer)+prefetchedBytes > e.prefetchedEnd {
		start := max(e.prefetchedEnd, len(e.buffer))
		e.prefetchedEnd = len(e.buffer) + 2*prefetchedBytes
		compact.PrefetchRange(&e.prefetcher, e.buffer, start, e.prefetchedEnd)
		e.prefetcher.FlushForWriting()
	}
	return append(e.buffer, byte(kind), 0), len(e.buffer) + 2
}

// AddAccountOpened adds a record of KindAccountOpened.
func (e *Encoder) AddAccountOpened(number uint32, name string) {
	buffer, start := e.startRecord(KindAccountOpened)
	e.buffer = flat.FinishSized(appendString(appendUint(buffer, number), name), start)
}

// AddAccount adds a record of KindAccount.
func (e *Encoder) AddAccount(account *Account) {
	buffer, start := e.startRecord(KindAccount)
	buffer = append(appendUint(buffer, account.Number),
		flat.SelectFlag(account.SelfLocking, flagSelfLocking)|flat.SelectFlag(account.Suspended, flagSuspended)|
			flat.SelectFlag(account.HasLockRecord, flagLockRecord)|
			flat.SelectFlag(account.Unresponsive, flagUnresponsive)|
			flat.SelectFlag(account.IsResumed, flagResumed)|flat.SelectFlag(account.Settings != "", flagSettings)|
			flat.SelectFlag(account.IsProviderLimitSet, flagProviderLimitSet))
	buffer = appendUint(appendUint(buffer, account.Balance), account.Reserved)
	buffer = appendUint(appendUint(buffer, account.Escrowed), account.EscrowCap)
	if account.Settings != "" {
		buffer = appendString(buffer, account.Settings)
	}
	if account.HasLockRecord {
		buffer = appendUint(appendUint(buffer, account.MissCount), account.MissedAtMS)
		for _, ageMS := range account.EarlierMisses.ListAges() {
			buffer = appendUint(buffer, ageMS)
		}
	}
	e.buffer = flat.FinishSized(buffer, start)
}

// AddPair adds a record of KindPair.
func (e *Encoder) AddPair(payer, payee uint32, nettable int64) {
	buffer, start := e.startRecord(KindPair)
	e.buffer = flat.FinishSized(appendUint(appendUint(appendUint(buffer, payer), payee), nettable), start)
}

// AddLookahead adds a record of KindLookahead.
func (e *Encoder) AddLookahead(lookahead Lookahead) {
	buffer, start := e.startRecord(KindLookahead)
	buffer = appendUint(appendUint(buffer, lookahead.Debtor), lookahead.Creditor)
	e.buffer = flat.FinishSized(appendUint(appendUint(buffer, lookahead.Amount), lookahead.MaxLegAmount), start)
}

// AddPaused adds a record of KindPaused.
func (e *Encoder) AddPaused(isPaused bool) {
	buffer, start := e.startRecord(KindPaused)
	e.buffer = flat.FinishSized(append(buffer, flat.SelectFlag(isPaused, 1)), start)
}

// AddTransfer adds a record of KindTransfer.
func (e *Encoder) AddTransfer(transfer *Transfer) {
	buffer, start := e.startRecord(KindTransfer)
	buffer = appendString(appendUint(appendUint(buffer, transfer.Payer), transfer.Payee), transfer.RequestID)
	buffer = appendUint(appendUint(appendUint(buffer, transfer.Amount), transfer.PayerBalance), transfer.PayeeBalance)
	buffer = appendString(buffer, transfer.ObligationID)
	flags := flat.SelectFlag(transfer.SetOff, flagTransferSetOff) | flat.SelectFlag(transfer.IsReturn, flagTransferReturn)
	if flags != 0 {
		buffer = append(buffer, flags)
	}
	e.buffer = flat.FinishSized(buffer, start)
}

// AddObligation adds a record of KindObligation.
func (e *Encoder) AddObligation(change *ObligationChange) {
	buffer, start := e.startRecord(KindObligation)
	obligation, hasExtra := &change.Obligation, change.Operator != "" || change.Paid != 0
	buffer = appendUint(appendUint(buffer, change.Debtor), change.Creditor)
	buffer = append(buffer, byte(change.Action)|flat.SelectFlag(hasExtra, flagChangeExtra))
	buffer = appendUint(buffer, obligation.Amount)
	buffer = appendSigned(buffer, change.NettableChange-obligation.Amount)
	if hasExtra {
		buffer = appendUint(appendString(buffer, change.Operator), change.Paid)
	}
	buffer = e.appendObligation(buffer, obligation, obligation.Amount, true, change.Paid != 0)
	e.buffer = flat.FinishSized(buffer, start)
}

func getAmountCode(amount, reference int64) byte {
	return flat.SelectFlag(amount != 0, codeReference+flat.SelectFlag(amount != reference, codeExplicit-codeReference))
}

// appendObligation adds the fields that follow IsClosed only if isComplete.
func (e *Encoder) appendObligation(buffer []byte, o *Obligation, reference int64, isComplete, isPayment bool) []byte {
	extra := flat.SelectFlag(o.PreviousPaymentCursor != 0 && (isPayment || o.IsClosed), flagPreviousPayment)
	if isComplete {
		extra |= flat.SelectFlag(o.PostedAmount != o.Amount || o.Cancelled != 0, flagAmended) |
			flat.SelectFlag(o.CancelRequested, flagCancelRequested) |
			flat.SelectFlag(o.IsHeldByDebtor, flagHeldByDebtor) |
			flat.SelectFlag(o.IsHeldByCreditor, flagHeldByCreditor) |
			flat.SelectFlag(!o.IsEmpty(), flagAttributes)
	}
	free := o.Amount - o.Pending - o.Settled
	pendingCode, settledCode := getAmountCode(o.Pending, reference), getAmountCode(o.Settled, reference)
	freeCode := getAmountCode(free, reference)
	buffer, w := openWindow(appendString(buffer, o.ID))
	w[0] = pendingCode<<pendingShift | settledCode<<settledShift | freeCode<<freeShift |
		flat.SelectFlag(o.IsClosed, flagClosed) | flat.SelectFlag(extra != 0, flagObligationExtra)
	size := uint8(1)
	if pendingCode == codeExplicit {
		size = w.putInt(size, o.Pending)
	}
	if settledCode == codeExplicit {
		size = w.putInt(size, o.Settled)
	}
	if freeCode == codeExplicit {
		size = w.putInt(size, free)
	}
	if isComplete {
		size = w.putSigned(size, int64(o.Sequence-e.Header.BaseSequence))
		size = w.putInt(size, e.timeMS-o.PostedAtMS)
	}
	if extra == 0 {
		return closeWindow(buffer, size)
	}
	w[size] = extra
	size++
	if extra&flagPreviousPayment != 0 {
		size = w.putUint(size, o.PreviousPaymentCursor)
	}
	if extra&flagAmended != 0 {
		size = w.putInt(w.putInt(size, o.PostedAmount), o.Cancelled)
	}
	buffer = closeWindow(buffer, size)
	if extra&flagAttributes != 0 {
		buffer = o.AppendFields(buffer)
	}
	return buffer
}

// AddLeg adds a record of KindLeg.
func (e *Encoder) AddLeg(leg *Leg) { e.addLeg(leg, SplitSubmissionID(leg.Terms.SubmissionID)) }

func (e *Encoder) addLeg(leg *Leg, id SubmissionID) {
	isClaimed := leg.State == pb.LegClaimed
	e.shareTerms(&leg.Terms, id.Prefix)
	buffer, start := e.startRecord(KindLeg)
	buffer, w := openWindow(buffer)
	buffer = closeWindow(buffer, w.putLeg(leg, id.Number, e.timeMS))
	for index := range leg.Allocations {
		allocation := &leg.Allocations[index]
		if index < len(leg.Allocations)-1 {
			buffer = appendUint(buffer, allocation.Amount)
		}
		buffer = e.appendObligation(buffer, &allocation.Obligation, allocation.Amount,
			allocation.Obligation.IsClosed, isClaimed)
	}
	e.buffer = flat.FinishSized(buffer, start)
}

// putLeg writes what precedes the allocations, which is at most 160 bytes, and returns its size.
func (w *window) putLeg(leg *Leg, submissionNumber, timeMS int64) (size uint8) {
	terms := &leg.Terms
	size = w.putInt(w.putUint(w.putUint(0, uint64(leg.Payer)), uint64(leg.Payee)), submissionNumber+1)
	hasExtra := terms.Attempt != 0 || leg.Reason != 0 || leg.AwaitsPayer || leg.AwaitedLedgers != 0
	w[size] = byte(leg.State) | byte(leg.PreviousState)<<previousStateShift |
		flat.SelectFlag(leg.SetOff, flagSetOff) | flat.SelectFlag(leg.IsCredited, flagCredited)
	w[size+1] = leg.LegIndex | (terms.HopCount-1)<<hopCountShift |
		flat.SelectFlag(leg.LockedAtMS == timeMS, flagLockedNow) | flat.SelectFlag(hasExtra, flagLegExtra)
	w[size+2] = byte(leg.Cause) | byte(min(len(leg.Allocations), maxShortCount))<<countShift
	size = w.putInt(w.putInt(size+3, terms.Amount), leg.PayerBalance)
	size = w.putInt(w.putInt(size, leg.PayerReserved), leg.PayeeBalance)
	hash := (*wire.Hash)(w[size:])
	size += uint8(len(hash))
	// A local copy cannot overlap the window, which saves a call of memmove.
	if leg.State == pb.LegClaimed {
		secret := leg.Secret
		*hash = secret
	} else {
		hashlock := terms.Hashlock
		*hash = hashlock
		size = w.putSigned(size, leg.NettableChange+terms.Amount)
	}
	*(*[len(terms.Ledgers)]byte)(w[size:]) = terms.Ledgers
	size = w.putSigned(size+terms.HopCount, terms.FirstTimeoutMS-timeMS)
	if leg.LockedAtMS != timeMS {
		size = w.putInt(size, timeMS-leg.LockedAtMS)
	}
	if hasExtra {
		w[size], w[size+1], w[size+2] = terms.Attempt, byte(leg.Reason), flat.SelectFlag(leg.AwaitsPayer, 1)
		size = w.putUint(size+3, uint64(leg.AwaitedLedgers))
	}
	if len(leg.Allocations) >= maxShortCount {
		size = w.putUint(size, uint64(len(leg.Allocations)))
	}
	return size
}

// shareTerms adds the prefix and the schedule of terms if they have changed.
func (e *Encoder) shareTerms(terms *wire.Terms, prefix string) {
	if prefix != string(e.prefix) {
		e.prefix = append(e.prefix[:0], prefix...)
		e.buffer = appendString(append(e.buffer, byte(kindPrefix)), prefix)
	}
	next := schedule{
		staggerMS: terms.StaggerMS, leaseGapMS: terms.FirstTimeoutMS - terms.LeaseUntilMS,
		businessDate: terms.BusinessDate, refundGuard: terms.RefundGuard,
	}
	if next != e.schedule {
		buffer, start := e.startRecord(kindSchedule)
		buffer = appendUint(appendUint(appendUint(buffer, next.staggerMS), next.leaseGapMS), next.businessDate)
		e.buffer, e.schedule = flat.FinishSized(append(buffer, flat.SelectFlag(next.refundGuard, 1)), start), next
	}
}
