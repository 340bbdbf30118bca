package finder

import (
	"fmt"
	"slices"
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxInputEventCount splits a large batch into inputs of about a millisecond.
const maxInputEventCount = 4096

type eventKind uint8

const (
	// kindDebt changes a debt outside any cycle, and kindLoadedDebt is a debt of the open state.
	kindDebt eventKind = iota
	kindLoadedDebt
	// kindLookahead has the amount of a journal.Lookahead as debtChange, and its largest leg as amount.
	kindLookahead
	// kindTransfer changes the balance of Debtor by amount.
	kindTransfer
	// kindAccount has the account at index number of Input.accounts.
	kindAccount
	// kindHolds has the obligation at index number of Input.holds.
	kindHolds
	// kindObligationFreed and kindObligationClosed have the hash of an ID of journal.Reader.ListEndedIDs as number.
	kindObligationFreed
	kindObligationClosed
	kindPause
	kindResume
	// kindLegGranted reserves or locks a new leg, and kindLegLocked locks a reserved one.
	kindLegGranted
	kindLegLocked
	kindLegClaimed
	// kindLegReturned refunds or releases a leg.
	kindLegReturned
)

// commonKinds has a bit for each kind of event that is not rare.
const commonKinds uint = 1<<kindDebt | 1<<kindLookahead | 1<<kindTransfer | 1<<kindLegGranted | 1<<kindLegClaimed

// event is one change of a ledger.
type event struct {
	pairgraph.Pair
	amount int64
	// debtChange is the change of the amount that one leg can carry.
	debtChange int64
	// number is that of a leg's cycle, if isOwn.
	number                      uint64
	kind                        eventKind
	actor                       actorRole
	isOwn, isSetOff, isCredited bool
	// isReleased marks the kindDebt of an obligation whose value date has come.
	isReleased bool
}

// Input is a decoded part of one ledger's state or event stream.
type Input struct {
	ledger graph.Ledger
	// cursor is 0 in all but the last part.
	cursor      uint64
	isOpenState bool
	// isLast marks the last part of a record, or of the open state.
	isLast bool
	// isHint marks hints and their retractions, which are no part of the journal.
	isHint bool
	// hasRareEvents is false if events has only debts, lookaheads, transfers, and the grants and claims of legs.
	hasRareEvents bool
	// header is zero for a heartbeat.
	header           journal.Header
	participantCount int
	events           []event
	accounts         []journal.Account
	holds            []holdChange
}

var inputPool = sync.Pool{New: func() any { return &Input{} }}

// Decoder turns one ledger's journal into inputs of a finder. It may run on another goroutine than the finder.
type Decoder struct {
	finder *Finder
	ledger graph.Ledger
	// participants maps an account number to its participant. The issuer has compact.None.
	participants     []int32
	participantCount int
	input            *Input
	// cursor is that of the last decoded batch.
	cursor uint64
	hints  hintTable

	reader journal.Reader
	change journal.ObligationChange
}

// NewDecoder returns the decoder of a ledger. Call DecodeOpenState once, then
// DecodeEvents for each later record, and pass every input to Apply in order.
func (f *Finder) NewDecoder(ledgerID uint32) *Decoder {
	return &Decoder{finder: f, ledger: getLedger(ledgerID)}
}

// EncodeOpenStateQuery returns the ledger query whose answer DecodeOpenState reads.
func EncodeOpenStateQuery() []byte {
	query := &pb.OpenStateQuery{AsDebtGraph: true, InPages: true}
	return pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: query}})
}

// DecodeOpenState passes the ledger's open state to visit, and returns the cursor after which its events follow.
func (d *Decoder) DecodeOpenState(answer []byte, visit func(*Input)) (cursor uint64, err error) {
	result, err := decodeQueryResult(answer)
	if err != nil {
		return 0, fmt.Errorf("decode the open state of ledger %d: %w", getLedgerID(d.ledger), err)
	}
	for _, page := range result.DebtGraphPages {
		if err := d.decodeBatch(Input{cursor: result.Cursor, isOpenState: true}, page, visit); err != nil {
			return 0, err
		}
	}
	return result.Cursor, d.decodeBatch(Input{cursor: result.Cursor, isOpenState: true, isLast: true}, result.DebtGraph, visit)
}

func decodeQueryResult(answer []byte) (*pb.LedgerQueryResult, error) {
	result := &pb.LedgerQueryResult{}
	if err := result.UnmarshalVT(answer); err != nil {
		return nil, err
	}
	if result.Error != nil {
		return nil, result.Error
	}
	return result, nil
}

// DecodeEvents passes a record of the ledger's event stream to visit. It may be reduced, and is empty for a heartbeat.
func (d *Decoder) DecodeEvents(cursor uint64, record []byte, visit func(*Input)) error {
	return d.decodeBatch(Input{cursor: cursor, isLast: true}, record, visit)
}

func (d *Decoder) newInput() *Input {
	input := inputPool.Get().(*Input)
	*input = Input{
		ledger: d.ledger, events: input.events[:0], accounts: input.accounts[:0], holds: input.holds[:0],
	}
	return input
}

// decodeBatch takes the cursor and the flags of its last input from last.
func (d *Decoder) decodeBatch(last Input, batch []byte, visit func(*Input)) error {
	cursor := last.cursor
	d.reader.Reset(batch)
	for hasMore := true; hasMore; {
		input := d.newInput()
		d.input, input.isOpenState, input.header = input, last.isOpenState, d.reader.Header
		var err error
		for hasMore && err == nil && len(input.events) < maxInputEventCount {
			hasMore = d.reader.ReadRecord()
			if hasMore {
				err = d.decodeRecord()
			}
		}
		if err == nil {
			err = d.reader.GetError()
		}
		if err != nil {
			return fmt.Errorf("decode the journal of ledger %d at cursor=%d: %w", getLedgerID(d.ledger), cursor, err)
		}
		d.translateAccounts()
		input.hasRareEvents = slices.ContainsFunc(input.events, func(e event) bool { return commonKinds>>e.kind&1 == 0 })
		d.hints.confirmHints(input.events)
		input.participantCount = d.participantCount
		if !hasMore && last.isLast {
			d.cursor, input.cursor, input.isLast = cursor, cursor, true
			input.events = d.hints.removeHints(input.events, cursor)
		}
		visit(input)
	}
	return nil
}

func (d *Decoder) decodeRecord() error {
	reader, input := &d.reader, d.input
	if reader.Kind == journal.KindAccountOpened {
		return d.addAccountName(reader.Payer, reader.DecodeName())
	}
	for _, number := range [2]uint32{reader.Payer, reader.Payee} {
		if number != journal.NoAccount && int(number) >= len(d.participants) {
			return fmt.Errorf("account_number=%d, expected less than %d", number, len(d.participants))
		}
	}
	decoded := event{Pair: pairgraph.Pair{Debtor: int32(reader.Payer), Creditor: int32(reader.Payee)}}
	switch reader.Kind {
	case journal.KindEvent:
		return nil
	case journal.KindObligation:
		if !d.decodeObligation(&decoded) {
			return nil
		}
	case journal.KindLookahead:
		lookahead := reader.DecodeLookahead()
		decoded.kind, decoded.debtChange, decoded.amount = kindLookahead, lookahead.Amount, lookahead.MaxLegAmount
	case journal.KindPair:
		decoded.kind, decoded.debtChange = kindLoadedDebt, reader.DecodePair()
	case journal.KindPost:
		decoded.kind = kindDebt
		decoded.debtChange, decoded.isReleased = reader.DecodePost()
	case journal.KindLeg, journal.KindLegChange:
		if !d.decodeLeg(&decoded) {
			return nil
		}
	case journal.KindTransfer:
		var transfer journal.Transfer
		if reader.DecodeTransfer(&transfer); transfer.SetOff {
			return nil
		}
		decoded.kind, decoded.amount, decoded.actor = kindTransfer, -transfer.Amount, d.getActorRole()
		input.events = append(input.events, decoded)
		decoded.Pair, decoded.amount = decoded.Reverse(), transfer.Amount
	case journal.KindAccount:
		decoded.kind, decoded.number = kindAccount, uint64(len(input.accounts))
		input.accounts = append(input.accounts, journal.Account{})
		reader.DecodeAccount(&input.accounts[decoded.number])
	case journal.KindPaused:
		decoded.kind = kindResume
		if reader.DecodePaused() {
			decoded.kind = kindPause
		}
	}
	input.events = append(input.events, decoded)
	return nil
}

// decodeObligation fills decoded, and first adds an event of kindHolds if the record can change an obligation's holds.
// It reports false for a record that journal.ReduceBatch omits.
func (d *Decoder) decodeObligation(decoded *event) bool {
	change, input := &d.change, d.input
	d.reader.DecodeObligation(change)
	decoded.kind, decoded.debtChange, decoded.isReleased = kindDebt, change.NettableChange, change.IsRelease()
	if change.NettableChange < 0 && change.Operator == "" {
		decoded.actor = d.getActorRole()
	}
	if change.IsPost() || decoded.isReleased {
		return change.NettableChange != 0
	}
	input.events = append(input.events, event{Pair: decoded.Pair, kind: kindHolds, number: uint64(len(input.holds))})
	input.holds = append(input.holds, readHolds(change, input.header.TimeMS))
	return true
}

// getActorRole tells which party of the current record has made its write.
func (d *Decoder) getActorRole() actorRole {
	// An operator may have the name of a participant.
	if d.reader.Actor.IsOperator() {
		return actorOther
	}
	switch actor := d.finder.names.findName(d.reader.Actor.Subject); actor {
	case compact.None:
	case d.participants[d.reader.Payer]:
		return actorPayer
	case d.participants[d.reader.Payee]:
		return actorPayee
	}
	return actorOther
}

func (d *Decoder) addAccountName(number uint32, name string) error {
	if int(number) > len(d.participants) {
		return fmt.Errorf("new account_number=%d, expected %d", number, len(d.participants))
	}
	participant := compact.None
	if name != swap.Issuer {
		participant = d.internName(name)
	}
	if int(number) == len(d.participants) {
		d.participants = append(d.participants, participant)
	}
	return nil
}

func (d *Decoder) internName(name string) int32 {
	participant := d.finder.names.internName(name)
	d.participantCount = max(d.participantCount, int(participant)+1)
	return participant
}

// decodeLeg reports false for a transition that changes no figure.
func (d *Decoder) decodeLeg(decoded *event) bool {
	leg := d.reader.DecodeLegChange()
	for id := range d.reader.ListEndedIDs(leg) {
		ended := event{Pair: decoded.Pair, kind: kindObligationFreed, number: compact.HashString(id)}
		if leg.State == pb.LegClaimed {
			ended.kind = kindObligationClosed
		}
		d.input.events = append(d.input.events, ended)
	}
	decoded.amount, decoded.debtChange = leg.Amount, leg.NettableChange
	decoded.isSetOff, decoded.isCredited = leg.SetOff, leg.IsCredited
	decoded.isOwn, decoded.number = leg.Submission.Prefix == d.finder.idPrefix, uint64(leg.Submission.Number)
	switch {
	case leg.State == pb.LegClaimed:
		decoded.kind = kindLegClaimed
	case !swap.IsOpen(leg.State):
		decoded.kind = kindLegReturned
		return leg.PreviousState == pb.LegState_LEG_STATE_RESERVED || leg.PreviousState == pb.LegState_LEG_STATE_LOCKED
	case leg.PreviousState == pb.LegState_LEG_STATE_RESERVED:
		decoded.kind = kindLegLocked
	default:
		decoded.kind = kindLegGranted
	}
	return leg.State != leg.PreviousState && leg.State != pb.LegState_LEG_STATE_QUEUED
}

// translateAccounts replaces the events' account numbers by participants. In a loop of its own,
// the cache misses overlap.
func (d *Decoder) translateAccounts() {
	for index := range d.input.events {
		pair := &d.input.events[index].Pair
		if pair.Debtor != compact.None {
			pair.Debtor = d.participants[pair.Debtor]
		}
		if pair.Creditor != compact.None {
			pair.Creditor = d.participants[pair.Creditor]
		}
	}
}
