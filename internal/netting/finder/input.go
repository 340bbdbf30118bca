package finder

import (
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// key is a name or an ID with its hash, which the decoding goroutine computes.
type key struct {
	text string
	hash uint64
}

func newKey(text string) key {
	return key{text: text, hash: compact.HashString(text)}
}

type eventKind uint8

const (
	// kindObligation is a posting, an amendment or a cancellation.
	kindObligation eventKind = iota
	// kindBacklog is an obligation of the open state.
	kindBacklog
	// kindWithdrawal and kindDeposit are the two sides of a transfer.
	kindWithdrawal
	kindDeposit
	kindAccount
	kindLockRecord
	kindLeg
	kindPause
	// kindLoaded ends the open state.
	kindLoaded
)

// event holds the figures that a ledger reports after one change. Those of an
// account are the figures of payer.
type event struct {
	kind                              eventKind
	ledger                            graph.Ledger
	isPaused, isSuspended, isCredited bool
	isSelfLocking                     bool
	state                             pb.LegState
	payer, payee                      key
	obligations                       []obligationState
	sequence                          uint64
	lockReport                        *lockReport
	submissionID                      string
	balance, reserved, payeeBalance   int64
	// escrowed is the account's total for kindAccount, and the change of that total for kindLeg.
	escrowed, escrowCap int64
}

type obligationState struct {
	id                       key
	amount, pending, settled int64
}

func (s *obligationState) getRemainder() int64 {
	return s.amount - s.pending - s.settled
}

func (s *obligationState) isClosed() bool {
	return s.amount == s.settled
}

// Input is a decoded part of one ledger's state or event stream.
type Input struct {
	ledger graph.Ledger
	// cursor is 0 for the parts of an open state before the last one.
	cursor uint64
	events []event
	// obligations is the storage of the events' obligations.
	obligations []obligationState
}

var inputPool = sync.Pool{New: func() any { return &Input{} }}

func newInput(ledgerID uint32, cursor uint64) *Input {
	input := inputPool.Get().(*Input)
	input.ledger, input.cursor = getLedger(ledgerID), cursor
	return input
}

// returnToPool recycles the input, and drops its references to the encoded record.
func (in *Input) returnToPool() {
	clear(in.events)
	clear(in.obligations)
	in.events, in.obligations = in.events[:0], in.obligations[:0]
	inputPool.Put(in)
}

// addEvent appends added, which needs only the text of its keys, unless it concerns the issuer.
func (in *Input) addEvent(added event) {
	if added.payer.text != swap.Issuer {
		added.ledger, added.payer, added.payee = in.ledger, newKey(added.payer.text), newKey(added.payee.text)
		in.events = append(in.events, added)
	}
}

func (in *Input) addObligationEvent(added event, state obligationState) {
	state.id = newKey(state.id.text)
	in.obligations = append(in.obligations, state)
	added.obligations = in.obligations[len(in.obligations)-1:]
	in.addEvent(added)
}
