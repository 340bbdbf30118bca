package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/replication/machine"
)

const (
	// Field numbers of LedgerEventBatch.events and NoticeBatch.notices.
	fieldEvents  = 5
	fieldNotices = 1
	// activityChunkBytes is the size at which an account's activity moves to
	// history. One write then indexes about 30 event batches.
	activityChunkBytes = 56
	// maxReusedBufferBytes keeps one large entry from retaining its buffer.
	maxReusedBufferBytes = 1 << 20
)

// outputWriter collects the current entry's events and notices in wire form.
type outputWriter struct {
	events, notices []byte
	// eventCursor and eventTimeMS describe the last event batch.
	eventCursor uint64
	eventTimeMS int64

	// These messages are reused for the frequent events, records and results, to avoid allocations.
	event           pb.LedgerEvent
	legKind         pb.LedgerEvent_Leg
	legEvent        pb.LegEvent
	legStatus       pb.LegStatus
	progress        []*pb.ObligationProgress
	obligationKind  pb.LedgerEvent_Obligation
	obligationEvent pb.ObligationEvent
	obligation      pb.Obligation
	submission      pb.SubmissionRecord
	result          pb.LedgerResult
	resultLegs      []*pb.LegStatus
}

// emitEvent adds event to the current batch and to the activity of accounts.
func (l *Ledger) emitEvent(event *pb.LedgerEvent, accounts ...*account) {
	event.TimeMs = l.timeMS
	l.output.events, _ = pb.AppendField(l.output.events, fieldEvents, event)
	for _, concerned := range accounts {
		l.recordActivity(concerned)
	}
}

func (l *Ledger) recordActivity(target *account) {
	if target.activityCursor == l.cursor {
		return
	}
	difference := l.cursor
	if len(target.activity) > 0 {
		difference -= target.activityCursor
	}
	target.activity = binary.AppendUvarint(target.activity, difference)
	target.activityCursor = l.cursor
	if len(target.activity) >= activityChunkBytes {
		l.key = appendOrderedKey(l.key[:0], keyActivity, l.cursor, target.name)
		l.history.Put(l.key, target.activity)
		target.activity = nil
	}
}

func (l *Ledger) emitObligation(action pb.ObligationAction, source *obligation) {
	out := l.output
	out.obligationEvent.Action = action
	out.obligationEvent.Obligation = source.fillMessage(&out.obligation, l.config.ID)
	out.obligationKind.Obligation = &out.obligationEvent
	out.event.Kind = &out.obligationKind
	l.emitEvent(&out.event, source.debtor, source.creditor)
}

func (l *Ledger) emitTransfer(command *pb.TransferCommand, payer, payee *account) {
	l.emitEvent(&pb.LedgerEvent{Kind: &pb.LedgerEvent_Transfer{Transfer: &pb.TransferEvent{
		RequestId:    command.RequestId,
		Payer:        payer.name,
		Payee:        payee.name,
		Amount:       command.Amount,
		PayerBalance: payer.balance,
		PayeeBalance: payee.balance,
	}}}, payer, payee)
}

// legTransition holds what a LegEvent reports besides the leg's new state.
type legTransition struct {
	previousState pb.LegState
	cause         pb.ReleaseCause
	credited      int64
	secret        []byte
}

func (l *Ledger) emitLeg(source *leg, transition legTransition) {
	out := l.output
	out.progress = resizeMessages(out.progress, len(source.obligations))
	for index, paid := range source.obligations {
		progress := out.progress[index]
		progress.Amount, progress.Pending, progress.Settled = paid.amount, paid.pending, paid.settled
	}
	if transition.previousState == pb.LegState_LEG_STATE_QUEUED {
		transition.previousState = pb.LegState_LEG_STATE_UNSPECIFIED
	}
	out.legEvent = pb.LegEvent{
		Terms:         source.swap.terms,
		Leg:           source.message,
		Status:        source.fillStatus(&out.legStatus),
		PreviousState: transition.previousState,
		Cause:         transition.cause,
		PayerBalance:  source.payer.balance,
		PayerReserved: source.payer.reserved,
		PayeeBalance:  source.payee.balance,
		Credited:      transition.credited,
		Obligations:   out.progress,
		Secret:        transition.secret,
	}
	out.legKind.Leg = &out.legEvent
	out.event.Kind = &out.legKind
	l.emitEvent(&out.event, source.payer, source.payee)
}

// emitNotice tells the coordinators of a transition that they did not ask for.
func (l *Ledger) emitNotice(source *leg) {
	if l.notify {
		l.output.notices, _ = pb.AppendField(l.output.notices, fieldNotices,
			&pb.LegNotice{Hashlock: source.swap.terms.Hashlock, Status: source.fillStatus(&l.output.legStatus)})
	}
}

// flushOutput appends the entry's batches to their streams.
func (l *Ledger) flushOutput() {
	out := l.output
	if len(out.notices) > 0 {
		l.history.Append(machine.StreamNotices, out.notices)
		out.notices = nil
	}
	if len(out.events) == 0 {
		return
	}
	header := pb.Encode(&pb.LedgerEventBatch{
		Ledger:         l.config.ID,
		Cursor:         l.cursor,
		PreviousCursor: out.eventCursor,
		TimeMs:         l.timeMS,
		EscrowTotal:    l.totals.escrow,
	})
	l.history.Append(machine.StreamEvents, slices.Concat(header, out.events))
	if second := getSecond(l.timeMS); out.eventCursor == 0 || second != getSecond(out.eventTimeMS) {
		l.storeMessage(appendOrderedKey(nil, keyTime, second),
			&pb.TimeIndexRecord{PreviousCursor: &out.eventCursor, PreviousTimeMs: out.eventTimeMS})
	}
	out.eventCursor, out.eventTimeMS = l.cursor, l.timeMS
	out.events = out.events[:0]
	if cap(out.events) > maxReusedBufferBytes {
		out.events = nil
	}
}

func getSecond(timeMS int64) uint64 {
	return uint64(max(timeMS, 0) / 1000)
}

// resizeMessages returns messages with the given length. It reuses the elements within
// its capacity, and allocates those that are missing.
func resizeMessages[T any](messages []*T, length int) []*T {
	messages = slices.Grow(messages[:0], length)[:length]
	for index, message := range messages {
		if message == nil {
			messages[index] = new(T)
		}
	}
	return messages
}
