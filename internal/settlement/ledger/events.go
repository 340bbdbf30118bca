package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// fieldEvents is the field number of LedgerEventBatch.events.
	fieldEvents = 5
	// activityChunkBytes is the size at which an account's activity moves to
	// history. One write then indexes about 30 event batches.
	activityChunkBytes = 56
	// maxReusedBufferBytes keeps one large entry from retaining its buffer.
	maxReusedBufferBytes = 1 << 20
)

// outputWriter collects the current entry's events in wire form.
type outputWriter struct {
	events []byte
	// activities is indexed by account number.
	activities compact.SharedArray[activity]
	// eventCursor and eventTimeMS describe the last event batch.
	eventCursor uint64
	eventTimeMS int64

	// These messages are reused for the frequent events, records and results, to avoid allocations.
	event           pb.LedgerEvent
	legKind         pb.LedgerEvent_Leg
	legEvent        pb.LegEvent
	progress        []*pb.ObligationProgress
	obligationKind  pb.LedgerEvent_Obligation
	obligationEvent pb.ObligationEvent
	obligation      pb.Obligation
}

// activity holds the cursors of the latest event batches that concern an account, as uvarint
// differences. Its bytes are never overwritten, so a copy may share them.
type activity struct {
	cursors    []byte
	lastCursor uint64
}

// restoreActivity sets the activity of the newest account.
func (l *Ledger) restoreActivity(cursors []byte) {
	restored := activity{cursors: cursors}
	for cursor := range decodeActivity(cursors) {
		restored.lastCursor = cursor
	}
	l.output.activities.Append(restored)
}

func (l *Ledger) emitAccountOpened(int32) { l.restoreActivity(nil) }

func (l *Ledger) emitAccount(number int32) {
	l.emitEvent(&pb.LedgerEvent{Kind: &pb.LedgerEvent_Account{Account: l.describeAccount(number)}}, number)
}

func (l *Ledger) emitPaused() {
	l.emitEvent(&pb.LedgerEvent{Kind: &pb.LedgerEvent_Paused{Paused: l.paused}})
}

// emitEvent adds event to the current batch and to the activity of accounts.
func (l *Ledger) emitEvent(event *pb.LedgerEvent, accounts ...int32) {
	event.TimeMs = l.timeMS
	l.output.events, _ = pb.AppendField(l.output.events, fieldEvents, event)
	for _, concerned := range accounts {
		l.recordActivity(concerned)
	}
}

func (l *Ledger) recordActivity(number int32) {
	target := l.output.activities.Modify(number)
	if target.lastCursor == l.cursor {
		return
	}
	difference := l.cursor
	if len(target.cursors) > 0 {
		difference -= target.lastCursor
	}
	target.cursors, target.lastCursor = binary.AppendUvarint(target.cursors, difference), l.cursor
	if len(target.cursors) >= activityChunkBytes {
		l.key = appendOrderedKey(l.key[:0], keyActivity, l.cursor, l.accounts.getName(number))
		l.history.Put(l.key, target.cursors)
		target.cursors = nil
	}
}

func (l *Ledger) emitObligation(action pb.ObligationAction, index int32, _ int64, operator string) {
	out, source := l.output, l.obligations.records.Get(index)
	out.obligationEvent.Action, out.obligationEvent.Operator = action, operator
	out.obligationEvent.Obligation = l.fillObligation(source, l.obligations.texts.Get(source.text), &out.obligation)
	out.obligationKind.Obligation = &out.obligationEvent
	out.event.Kind = &out.obligationKind
	l.emitEvent(&out.event, source.debtor, source.creditor)
}

func (l *Ledger) emitTransfer(command *pb.TransferCommand, payer, payee int32) {
	l.emitEvent(&pb.LedgerEvent{Kind: &pb.LedgerEvent_Transfer{Transfer: &pb.TransferEvent{
		RequestId:    command.RequestId,
		Payer:        command.Payer,
		Payee:        command.Payee,
		Amount:       command.Amount,
		PayerBalance: l.getAccount(payer).balance,
		PayeeBalance: l.getAccount(payee).balance,
	}}}, payer, payee)
}

// legTransition holds what an event reports besides the leg's new state.
type legTransition struct {
	// previousState is UNSPECIFIED if the leg has just been granted.
	previousState pb.LegState
	cause         pb.ReleaseCause
	credited      int64
	// nettableChange is the change of the nettable amount of the leg's pair.
	nettableChange int64
	// secret is nil unless the leg is CLAIMED.
	secret *wire.Hash
}

func (l *Ledger) emitLeg(state *swapState, source *leg, transition legTransition) {
	out, reader := l.output, l.newSwapReader()
	out.progress = resizeMessages(out.progress, int(source.allocationCount))
	remaining := out.progress
	for index := range l.listParts(source) {
		paid, progress := l.obligations.records.Get(index), remaining[0]
		progress.Amount, progress.Pending, progress.Settled, remaining = paid.amount, paid.pending, paid.settled, remaining[1:]
	}
	terms := state.buildTerms(l.swaps.getSubmissionID(state))
	out.legEvent = pb.LegEvent{
		Terms:         terms.BuildMessage(),
		Leg:           reader.buildLeg(source),
		Status:        source.buildStatus(),
		PreviousState: transition.previousState,
		Cause:         transition.cause,
		PayerBalance:  l.getAccount(source.payer).balance,
		PayerReserved: l.getAccount(source.payer).reserved,
		PayeeBalance:  l.getAccount(source.payee).balance,
		Credited:      transition.credited,
		Obligations:   out.progress,
	}
	if transition.secret != nil {
		out.legEvent.Secret = slices.Clone(transition.secret[:])
	}
	out.legKind.Leg = &out.legEvent
	out.event.Kind = &out.legKind
	l.emitEvent(&out.event, source.payer, source.payee)
}

// flushOutput appends the entry's batch to its stream.
func (l *Ledger) flushOutput() {
	out := l.output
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
