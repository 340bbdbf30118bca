package cluster

import (
	"cmp"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// reappliedAttempt is above every attempt of a post that the backup may hold as rejected.
const reappliedAttempt = 1 << 30

// LostWrite is a client's accepted write, as the command that has the same effect on the restored ledger.
type LostWrite struct {
	Cursor uint64
	TimeMS int64
	// Actor has the subject, the role and the ID of the client's token.
	Actor   journal.Actor
	Command *pb.LedgerCommand

	// awaitsLegs is true for a cancellation until no leg of its obligation is open.
	awaitsLegs bool
	// settledAmount is that obligation's settled part so far.
	settledAmount int64
}

type obligationKey struct{ debtor, id string }

// writeCollector turns one ledger's journal into lost writes and claimed legs.
//
// A restore undoes the cycles between the writes. A cancellation or a payment in full would then
// also cover what those cycles had settled, so it gets the explicit amount of its first execution.
type writeCollector struct {
	renderer     journal.Renderer
	backupCursor uint64
	visit        func(LostEvent)
	// hasGap is true if lost records have expired, so that claimed is incomplete.
	hasGap, hasEvents bool
	// claimed has each obligation that a lost leg has paid.
	claimed map[obligationKey]bool
	// queue keeps the order of the writes that follow a cancellation in cancellations.
	queue         []*LostWrite
	cancellations map[obligationKey]*LostWrite
	// lastChange is the latest obligation event, which precedes the request that caused it.
	lastChange *pb.ObligationEvent
	// openedNames lists the accounts that the lost records open.
	openedNames []string
	// inheritedControls lists the restrictions with which a ledger began that was added after the backup.
	inheritedControls []controlValue
}

func newWriteCollector(backupCursor uint64, visit func(LostEvent)) *writeCollector {
	return &writeCollector{
		backupCursor: backupCursor, visit: visit,
		claimed: map[obligationKey]bool{}, cancellations: map[obligationKey]*LostWrite{},
	}
}

// collectBatch needs renderer to be prepared for batch.
func (c *writeCollector) collectBatch(cursor uint64, batch []byte) error {
	var reader journal.Reader
	hasRequests := false
	for reader.ResetWithRequests(batch); !hasRequests && reader.ReadRecord(); {
		hasRequests = reader.Kind == journal.KindRequest
	}
	if len(batch) > 0 && !c.hasEvents {
		c.hasEvents, c.hasGap = true, reader.Header.PreviousCursor > c.backupCursor
	}
	// A cut-off covers its whole log entry, so it follows the entry's other writes.
	var cutOffs []*LostWrite
	reader.ResetWithRequests(batch)
	for recordIndex := 0; reader.ReadRecord(); recordIndex++ {
		fallbackID := ""
		if !hasRequests && reader.Kind != journal.KindLeg {
			fallbackID = fmt.Sprintf("restore-%d-%d", cursor, recordIndex)
		}
		commands, err := c.collectRecord(&reader, fallbackID)
		if err != nil {
			return err
		}
		for _, command := range commands {
			actor := journal.Actor{
				Subject: strings.Clone(reader.Actor.Subject), TokenID: strings.Clone(reader.Actor.TokenID),
			}
			write := &LostWrite{Cursor: cursor, TimeMS: reader.TimeMS, Actor: actor, Command: command}
			if command.GetDay().GetAdvance() != nil {
				cutOffs = append(cutOffs, write)
			} else {
				c.addWrite(write)
			}
		}
	}
	c.queue = append(c.queue, cutOffs...)
	c.flushWrites()
	return reader.GetError()
}

// collectRecord returns the writes of the reader's record. fallbackID is empty if the batch has requests.
func (c *writeCollector) collectRecord(reader *journal.Reader, fallbackID string) ([]*pb.LedgerCommand, error) {
	switch reader.Kind {
	case journal.KindAccountOpened:
		c.openedNames = append(c.openedNames, strings.Clone(reader.DecodeName()))
		return nil, nil
	case journal.KindRequest:
		command, err := reader.DecodeRequest()
		// A restored ledger stays paused until its operator resumes it.
		if err != nil || command.GetSetPaused() != nil {
			return nil, err
		}
		if command.GetReapplication().GetKeepsChangedControls() {
			// The condition held, so the line applies like any other.
			command.Reapplication = nil
		}
		return []*pb.LedgerCommand{command}, nil
	}
	event, err := c.renderer.BuildEvent(reader)
	if event == nil || err != nil {
		return nil, err
	}
	if change := event.GetObligation(); change != nil {
		c.lastChange = change
		if change.Action == pb.ObligationAction_OBLIGATION_ACTION_POSTED {
			return []*pb.LedgerCommand{buildPost(change.Obligation)}, nil
		}
	}
	if leg := event.GetLeg(); leg != nil {
		c.collectLeg(leg)
		return nil, nil
	}
	// Format 1 logged no actor. Otherwise an account's event without one is the ledger's own record of a missed or
	// resumed lock, or has the controls that an added ledger inherits.
	isOwnRecord := event.GetAccount() != nil && reader.Actor == (journal.Actor{}) &&
		(event.GetAccount().LockRecord != nil || c.backupCursor == 0)
	if isOwnRecord && event.GetAccount().LockRecord == nil {
		c.collectInheritance(event)
	}
	if fallbackID == "" || isOwnRecord {
		return nil, nil
	}
	// Format 1 logged no operator either. The admin becomes the write's actor, and so also its operator.
	if change := event.GetObligation(); change != nil && reader.Actor == (journal.Actor{}) {
		change.Operator = cmp.Or(change.Operator, reapplyActor.Subject)
	}
	return deriveCommands(event, fallbackID), nil
}

func buildPost(posted *pb.Obligation) *pb.LedgerCommand {
	post := &pb.PostCommand{
		Debtor: posted.Debtor, Id: posted.Id, Creditor: posted.Creditor, Amount: posted.PostedAmount,
		Attempt: reappliedAttempt, DueAtMs: posted.DueAtMs, Reference: posted.Reference,
		CounterpartyId: posted.CounterpartyId,
	}
	if posted.ValueDate != "" {
		// The renderer has formatted the date, so it is valid.
		post.ValueDate, _ = swap.ParseDate("value_date", posted.ValueDate)
	}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}}
}

func (c *writeCollector) collectLeg(event *pb.LegEvent) {
	isClaimed := event.Status.GetState() == pb.LegClaimed
	if isClaimed {
		c.visit(LostEvent{Ledger: c.renderer.Ledger, Leg: event})
	}
	for index, allocation := range event.Leg.Allocations {
		key, progress := obligationKey{event.Leg.Payer, allocation.ObligationId}, event.Obligations[index]
		if isClaimed {
			c.claimed[key] = true
		}
		c.updateCancellation(key, progress.Pending, progress.Settled)
	}
}

func (c *writeCollector) addWrite(write *LostWrite) {
	changed := c.lastChange.GetObligation()
	key := obligationKey{changed.GetDebtor(), changed.GetId()}
	if payment := write.Command.GetPayObligation(); payment != nil && payment.Amount == 0 {
		if changed.Pending > 0 || c.mayHaveLostClaim(key, changed.Settled-c.lastChange.Paid) {
			keepOriginal(write.Command)
			payment.Amount = c.lastChange.Paid
		}
	}
	if cancellation := write.Command.GetCancelObligation(); cancellation != nil {
		// A second cancellation had no event and no effect. It would have one if the first becomes an amendment.
		if key != (obligationKey{cancellation.Debtor, cancellation.Id}) {
			write.Command.Reapplication = &pb.Reapplication{HasNoEffect: true}
		} else {
			write.awaitsLegs, c.cancellations[key] = true, write
			c.updateCancellation(key, changed.Pending, changed.Settled)
		}
	}
	c.queue, c.lastChange = append(c.queue, write), nil
}

// keepOriginal precedes a change of command, so that the client's retry stays a duplicate.
func keepOriginal(command *pb.LedgerCommand) {
	command.Reapplication = &pb.Reapplication{Original: proto.CloneOf(&pb.LedgerCommand{Kind: command.Kind})}
}

func (c *writeCollector) mayHaveLostClaim(key obligationKey, settled int64) bool {
	return c.claimed[key] || c.hasGap && settled > 0
}

// updateCancellation resolves the obligation's cancellation, if it has one, once nothing is pending.
func (c *writeCollector) updateCancellation(key obligationKey, pending, settled int64) {
	write := c.cancellations[key]
	if write == nil {
		return
	}
	write.settledAmount = settled
	if pending > 0 {
		return
	}
	delete(c.cancellations, key)
	write.awaitsLegs = false
	if cancellation := write.Command.GetCancelObligation(); c.mayHaveLostClaim(key, settled) {
		keepOriginal(write.Command)
		write.Command.Kind = &pb.LedgerCommand_Amend{Amend: &pb.AmendCommand{
			RequestId: cancellation.RequestId, Debtor: key.debtor, Id: key.id, Amount: settled,
			Operator: cancellation.Operator,
		}}
	}
}

func (c *writeCollector) flushWrites() {
	for ; len(c.queue) > 0 && !c.queue[0].awaitsLegs; c.queue = c.queue[1:] {
		c.visit(LostEvent{Ledger: c.renderer.Ledger, Write: c.queue[0]})
	}
}

// finishWrites ends the journal. A leg that is still open counts as undone, not as settled.
func (c *writeCollector) finishWrites() {
	for key, write := range c.cancellations {
		c.updateCancellation(key, 0, write.settledAmount)
	}
	c.flushWrites()
}
