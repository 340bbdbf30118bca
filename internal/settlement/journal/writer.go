package journal

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// hashTermBits makes the tag of a hash two bytes. A look-up then reads one other batch for each 16 million entries.
const hashTermBits = bucketBits + 14

// Writer appends a ledger's batches to its history, and indexes them. It is part of the replicated state.
type Writer struct {
	state
	// The remaining fields are valid from BeginEntry to FinishEntry.
	encoder        Encoder
	history        machine.History
	cursor         uint64
	hasPublicEvent bool
	// hasSearchIndexes is true if the entry indexes operators' writes and counterparty IDs.
	hasSearchIndexes bool
	// defersChunks is true if fullChunks wait for the end of the entry, so that adding a record needs no history.
	defersChunks   bool
	fullChunks     []fullChunk
	queues         termQueues
	termPrefetcher compact.Prefetcher
	// indexesFirstLegs is true if each claim of a leg with index 0 is indexed by its hashlock.
	indexesFirstLegs bool
	// operatorCursor is the last cursor of termOperator.
	operatorCursor uint64
	// activeAccounts lists the set bits of isActive, which the activity index has. markedAccounts has the parties of
	// the later records, with repetitions.
	activeAccounts, markedAccounts []uint32
	isActive                       []uint64
	lookup                         *Lookup
	forecast                       batchForecast
}

// state is what a snapshot holds of a Writer.
type state struct {
	ledger uint32
	names  NameTable
	// lastCursor and lastTimeMS describe the last batch, and eventCursor the last that has a public event.
	lastCursor, eventCursor uint64
	lastTimeMS              int64
	lastSequence            uint64
	// activity has account numbers, closedIDs the results of hashClosedID, and closings those of getClosingTerm.
	activity, closedIDs, closings termIndex
	// relayed has the results of getHashlockTerm for the legs that a relay claimed, and those of indexesFirstLegs.
	relayed termIndex
	claims  claimIndex
}

// NewWriter returns the writer of a ledger at genesis, when the issuer has account 0.
func NewWriter(ledger uint32) *Writer {
	return &Writer{state: state{
		ledger: ledger, names: newGenesisNames(),
		activity: termIndex{kind: keyActivity}, closedIDs: termIndex{kind: keyClosedID},
		closings: termIndex{kind: keyClosing}, relayed: termIndex{kind: keyRelayed},
	}}
}

// GetNames returns the names of the accounts so far.
func (w *Writer) GetNames() NameTable { return w.names }

// GetEventCursor returns the cursor of the last batch with a public event, or 0.
func (w *Writer) GetEventCursor() uint64 { return w.eventCursor }

// GetLastTimeMS returns the time of the last batch, or 0.
func (w *Writer) GetLastTimeMS() int64 { return w.lastTimeMS }

// BeginEntry starts the batch of the log entry at cursor.
func (w *Writer) BeginEntry(history machine.History, cursor uint64, timeMS int64) {
	w.history, w.cursor, w.hasPublicEvent, w.forecast.payloadBytes = history, cursor, false, 0
	w.encoder.BeginBatch(Header{TimeMS: timeMS, PreviousCursor: w.eventCursor, BaseSequence: w.lastSequence})
}

// SetTime is Encoder.SetTime.
func (w *Writer) SetTime(timeMS int64) { w.encoder.SetTime(timeMS) }

// AddAccountOpened gives name the next account number.
func (w *Writer) AddAccountOpened(name string) {
	w.encoder.AddAccountOpened(w.names.GetCount(), name)
	w.names.AddName(name)
}

// AddAccount is Encoder.AddAccount.
func (w *Writer) AddAccount(account *Account) {
	w.encoder.AddAccount(account)
	w.markEvent(account.Number, account.Number)
}

// AddPaused is Encoder.AddPaused.
func (w *Writer) AddPaused(isPaused bool) {
	w.encoder.AddPaused(isPaused)
	w.hasPublicEvent = true
}

// AddLookahead is Encoder.AddLookahead.
func (w *Writer) AddLookahead(lookahead Lookahead) { w.encoder.AddLookahead(lookahead) }

// AddTransfer is Encoder.AddTransfer.
func (w *Writer) AddTransfer(transfer *Transfer) {
	w.encoder.AddTransfer(transfer)
	w.markEvent(transfer.Payer, transfer.Payee)
}

// AddObligation is Encoder.AddObligation.
func (w *Writer) AddObligation(change *ObligationChange) {
	w.encoder.AddObligation(change)
	w.lastSequence = max(w.lastSequence, change.Obligation.Sequence)
	if change.Action != pb.ObligationAction_OBLIGATION_ACTION_UNSPECIFIED {
		w.markEvent(change.Debtor, change.Creditor)
	}
	if change.Obligation.IsClosed {
		w.indexClosing(change.Debtor, change.Creditor, &change.Obligation)
	}
}

// AddLeg is Encoder.AddLeg. Only the record that closes an obligation may have IsClosed.
func (w *Writer) AddLeg(leg *Leg) {
	id := SplitSubmissionID(leg.Terms.SubmissionID)
	w.addLeg(leg, id)
	if leg.State == pb.LegClaimed && strings.HasPrefix(id.Prefix, swap.FinderPrefix) {
		w.claims.addClaim(id, w.cursor)
	}
	if leg.Cause == pb.ReleaseCause_RELEASE_CAUSE_RELAY ||
		w.indexesFirstLegs && leg.State == pb.LegClaimed && leg.LegIndex == 0 {
		w.queueTerm(&w.relayed, &w.queues.relayed, getHashlockTerm(&leg.Terms.Hashlock))
	}
}

func (w *Writer) addLeg(leg *Leg, id SubmissionID) {
	w.encoder.addLeg(leg, id)
	w.markEvent(leg.Payer, leg.Payee)
	for index := range leg.Allocations {
		if paid := &leg.Allocations[index].Obligation; paid.IsClosed {
			w.indexClosing(leg.Payer, leg.Payee, paid)
		}
	}
}

func (w *Writer) markEvent(first, second uint32) {
	w.hasPublicEvent = true
	w.markActive(first, second)
}

func (w *Writer) markActive(first, second uint32) {
	w.markedAccounts = append(w.markedAccounts, first, second)
}

// IndexActivity adds the accounts that have become active, and every queued term, to their indexes. If defersChunks,
// the result does not depend on when it is called, provided that a call precedes each other term of the activity index.
func (w *Writer) IndexActivity() {
	count := len(w.activeAccounts)
	accounts := slices.Grow(w.activeAccounts, len(w.markedAccounts))[:count+len(w.markedAccounts)]
	for _, account := range w.markedAccounts {
		for int(account/64) >= len(w.isActive) {
			w.isActive = append(w.isActive, 0)
		}
		// A branch on the bit would be unpredictable, so each account is stored, and then counted unless it was active.
		word := &w.isActive[account/64]
		accounts[count] = account
		count += int(^*word >> (account % 64) & 1)
		*word |= 1 << (account % 64)
	}
	for _, account := range accounts[len(w.activeAccounts):count] {
		w.queues.activity = append(w.queues.activity, uint64(account))
	}
	w.activeAccounts, w.markedAccounts = accounts[:count], w.markedAccounts[:0]
	w.addQueuedTerms(&w.activity, &w.queues.activity)
	w.addQueuedTerms(&w.closedIDs, &w.queues.closedIDs)
	w.addQueuedTerms(&w.closings, &w.queues.closings)
	w.addQueuedTerms(&w.relayed, &w.queues.relayed)
}

func hashClosedID(id string) uint64 { return xxhash.Sum64String(id) >> (64 - hashTermBits) }

func (w *Writer) indexClosing(debtor, creditor uint32, closed *Obligation) {
	w.markActive(debtor, creditor)
	w.queueTerm(&w.closedIDs, &w.queues.closedIDs, hashClosedID(closed.ID))
	if closed.CounterpartyID != "" && w.hasSearchIndexes {
		w.queueTerm(&w.closedIDs, &w.queues.closedIDs, hashClosedID(closed.CounterpartyID))
	}
	w.queueTerm(&w.closings, &w.queues.closings, getClosingTerm(closed.Sequence, debtor, creditor))
}

// FinishEntry appends the entry's batch to history, unless it has no record.
func (w *Writer) FinishEntry(escrowTotal int64, openObligationCount int) {
	history, previous := w.history, pb.TimeIndexRecord{PreviousCursor: new(w.lastCursor), PreviousTimeMs: w.lastTimeMS}
	batch := w.FinishBatch(escrowTotal, openObligationCount)
	if batch == nil {
		return
	}
	history.Append(machine.StreamEvents, batch)
	if *previous.PreviousCursor == 0 || getSecond(w.lastTimeMS) != getSecond(previous.PreviousTimeMs) {
		history.Put(buildTimeKey(w.lastTimeMS), pb.Encode(&previous))
	}
}

// FinishBatch returns the entry's batch, or nil if it has no record. Unlike
// FinishEntry, it leaves the stream and its time index to the caller.
func (w *Writer) FinishBatch(escrowTotal int64, openObligationCount int) []byte {
	w.IndexActivity()
	for _, account := range w.activeAccounts {
		w.isActive[account/64] = 0
	}
	w.activeAccounts = w.activeAccounts[:0]
	w.storeChunks()
	history := w.history
	w.history, w.lookup = nil, nil
	if w.encoder.GetSize() == 0 {
		return nil
	}
	w.claims.storeIfFull(history)

	header := &w.encoder.Header
	header.EscrowTotal, header.OpenObligationCount = escrowTotal, uint32(openObligationCount)
	header.AccountCount, header.NameChecksum = w.names.GetCount(), w.names.getChecksum(w.names.GetCount())
	w.lastCursor, w.lastTimeMS = w.cursor, header.TimeMS
	if w.hasPublicEvent {
		w.eventCursor = w.cursor
	}
	return w.takeBatch()
}

func getSecond(timeMS int64) uint64 { return uint64(max(timeMS, 0) / 1000) }

// GetRequiredHorizonMS returns the latest horizon with which the time index finds the batches
// from timeMS on. A second's key is written with its first batch, and expires with it.
func GetRequiredHorizonMS(timeMS int64) int64 { return int64(getSecond(timeMS)) * 1000 }

func buildTimeKey(timeMS int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyTime}, getSecond(timeMS))
}
