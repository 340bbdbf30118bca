package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxPendingKeyCount bounds a Predictor's memory, and so the obligations and accounts that its pending writes can add.
const maxPendingKeyCount = 1 << 16

// Predictor tells the finder of the posts that a leader has admitted, one commit delay before the journal does. The
// finder's reservation then follows its post in the same log. See journal/decisions/post-hints.md.
//
// A hint makes other ledgers lock funds, so a post gets one only if it is certain to add its whole amount to its pair's
// nettable amount, whatever the pending writes do. Only the end of the term can falsify that, or an operator's
// command that overtakes the post within its entry. Any doubt merely leaves the post to the journal.
type Predictor struct {
	ledger *Ledger
	// No post gets a hint until the entry at blockingCursor is applied.
	blockingCursor uint64
	// pendingCounts counts the elements of pending, which is in the order of their cursors.
	pending       compact.Queue[pendingKey]
	pendingCounts map[writeKey]int
}

// writeKey is something that a write changes. Its strings alias the write's request.
type writeKey struct {
	kind writeKeyKind
	// other is the ID of an obligation of debtor, or the creditor of a pair.
	debtor, other string
}

type writeKeyKind uint8

const (
	keyOfObligation writeKeyKind = iota
	keyOfPair
	keyOfAccount
)

type pendingKey struct {
	writeKey
	cursor uint64
}

// NewPredictor returns a machine.Predictor whose hints hold wire.PostHint values.
func (l *Ledger) NewPredictor() machine.Predictor {
	return &Predictor{ledger: l, pendingCounts: map[writeKey]int{}}
}

// PredictRecords implements machine.Predictor.
func (p *Predictor) PredictRecords(
	admissions machine.Admissions, history machine.HistoryReader,
) (hints []machine.Hint, err error) {
	p.removeAppliedKeys()
	p.blockingCursor = max(p.blockingCursor, admissions.UnlistedCursor)
	// The later writes count too, so that a post that is held or cancelled at once gets no hint.
	for _, request := range admissions.Requests {
		p.addRequest(request)
	}
	if p.ledger.cursor < p.blockingCursor {
		return nil, nil
	}
	for _, request := range admissions.Requests {
		if request.Caller != machine.RoleGateway || !wire.IsWriteBatch(request.Payload) || request.Cursor <= p.ledger.cursor {
			continue
		}
		data, err := p.predictBatch(request.Payload, history)
		if err != nil {
			return nil, err
		}
		if len(data) > 0 {
			hints = append(hints, machine.Hint{Cursor: request.Cursor, Data: data})
		}
	}
	return hints, nil
}

func (p *Predictor) removeAppliedKeys() {
	for p.pending.GetLength() > 0 && p.pending.Peek().cursor <= p.ledger.cursor {
		key := p.pending.Pop().writeKey
		if p.pendingCounts[key]--; p.pendingCounts[key] == 0 {
			delete(p.pendingCounts, key)
		}
	}
}

func (p *Predictor) addKey(key writeKey, cursor uint64) {
	if p.pending.GetLength() == maxPendingKeyCount {
		p.blockingCursor = max(p.blockingCursor, cursor)
		return
	}
	p.pending.Push(pendingKey{key, cursor})
	p.pendingCounts[key]++
}

// addRequest notes what request may change. The ledger applies no part that is malformed.
func (p *Predictor) addRequest(request machine.AdmittedRequest) {
	if !wire.IsWriteBatch(request.Payload) {
		var decoded pb.LedgerRequest
		if decoded.UnmarshalVT(request.Payload) == nil {
			for _, command := range decoded.Commands {
				p.addCommand(command, request.Cursor)
			}
		}
		return
	}
	var write wire.Write
	for reader := wire.NewWriteReader(request.Payload); reader.ReadWrite(&write); {
		if write.Command == nil {
			p.addPost(write.Post.Debtor, write.Post.ID, write.Post.Creditor, request.Cursor)
		} else if command := new(pb.LedgerCommand); command.UnmarshalVT(write.Command) == nil {
			p.addCommand(command, request.Cursor)
		}
	}
}

func (p *Predictor) addPost(debtor, id, creditor string, cursor uint64) {
	p.addKey(writeKey{keyOfObligation, debtor, id}, cursor)
	p.addKey(writeKey{keyOfPair, debtor, creditor}, cursor)
}

// addCommand blocks every hint for a kind that it does not list. Those are rare.
func (p *Predictor) addCommand(command *pb.LedgerCommand, cursor uint64) {
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Post:
		p.addPost(kind.Post.Debtor, kind.Post.Id, kind.Post.Creditor, cursor)
	case *pb.LedgerCommand_CancelObligation:
		p.addKey(writeKey{keyOfObligation, kind.CancelObligation.Debtor, kind.CancelObligation.Id}, cursor)
	case *pb.LedgerCommand_PayObligation:
		p.addKey(writeKey{keyOfObligation, kind.PayObligation.Debtor, kind.PayObligation.Id}, cursor)
	case *pb.LedgerCommand_Amend:
		p.addObligationChange(kind.Amend.Debtor, kind.Amend.Id, cursor)
	case *pb.LedgerCommand_HoldObligation:
		p.addObligationChange(kind.HoldObligation.Debtor, kind.HoldObligation.Id, cursor)
	case *pb.LedgerCommand_ConfigureAccount:
		p.addKey(writeKey{kind: keyOfAccount, debtor: kind.ConfigureAccount.Participant}, cursor)
	case *pb.LedgerCommand_UpdateSettings:
		p.addKey(writeKey{kind: keyOfAccount, debtor: kind.UpdateSettings.Participant}, cursor)
	case *pb.LedgerCommand_PostTrade:
		// As for a transfer.
		p.addKey(writeKey{kind: keyOfPair, debtor: kind.PostTrade.Party}, cursor)
		p.addKey(writeKey{kind: keyOfPair, debtor: kind.PostTrade.Counterparty}, cursor)
	case *pb.LedgerCommand_CancelTrade, *pb.LedgerCommand_LeaseJob, *pb.LedgerCommand_HoldProvider, *pb.LedgerCommand_ConfirmTrade:
	case *pb.LedgerCommand_Transfer:
		// It may open an account, and so counts toward the pending keys.
		p.addKey(writeKey{kind: keyOfPair, debtor: kind.Transfer.Payee}, cursor)
	case *pb.LedgerCommand_Lock, *pb.LedgerCommand_Claim, *pb.LedgerCommand_Abandon, *pb.LedgerCommand_NoteMembers,
		*pb.LedgerCommand_RecordDigests, *pb.LedgerCommand_RecordAnswers, *pb.LedgerCommand_ConfirmObligation:
	default:
		p.blockingCursor = max(p.blockingCursor, cursor)
	}
}

// addObligationChange takes a change that may make an obligation nettable, which then displaces a newer one of its pair.
func (p *Predictor) addObligationChange(debtor, id string, cursor uint64) {
	l := p.ledger
	p.addKey(writeKey{keyOfObligation, debtor, id}, cursor)
	if number := l.accounts.FindNumber(debtor); number != compact.None {
		if open, isOpen := l.debts.GetPartition(number).FindObligation(number, id); isOpen {
			p.addKey(writeKey{keyOfPair, debtor, l.accounts.GetName(open.GetRecord().GetCreditor())}, cursor)
		} else if stored := l.findDeferred(number, debts.ComputeKey(debtor, id)); stored != nil {
			p.addKey(writeKey{keyOfPair, debtor, l.accounts.GetName(stored.GetCreditor())}, cursor)
		}
	}
}

// predictBatch returns the hints for a gateway's batch of writes.
func (p *Predictor) predictBatch(batch []byte, history machine.HistoryReader) (data []byte, err error) {
	reader := wire.NewWriteReader(batch)
	header := reader.Header
	if header != nil && (header.IsOverQuota || header.HasShortage || header.HasFutureShortage ||
		p.ledger.revocations.HasRemovalAfter(header.RevocationSequence)) {
		return nil, nil
	}
	for write := new(wire.Write); reader.ReadWrite(write); {
		post := &write.Post
		needsApproval := reader.Actor.IsOperator() && p.ledger.needsPostApproval(post) || p.ledger.isPostAwaitingApproval(post)
		if write.Command != nil || needsApproval || !p.isAdmissible(post) {
			// A retryable result would refuse the rest of an ordered batch.
			if header != nil && header.IsOrdered {
				break
			}
			continue
		}
		if !p.isNewAndNettable(post) || p.ledger.isPaidIntraday(post) {
			continue
		}
		_, isUsed, err := history.GetID(debts.ComputeKey(post.Debtor, post.ID))
		if err != nil {
			return nil, err
		}
		if !isUsed {
			data = wire.AppendPostHint(data, wire.PostHint{Debtor: post.Debtor, Creditor: post.Creditor, Amount: post.Amount})
		}
	}
	return data, nil
}

// isAdmissible reports whether post will pass validatePost and addObligation.
func (p *Predictor) isAdmissible(post *wire.Post) bool {
	l, pendingCount := p.ledger, p.pending.GetLength()
	freeInMemory, freeTotal := l.getFreeCounts()
	freeCount := min(freeInMemory, freeTotal) - pendingCount
	if validatePost(post) != nil || l.checkExtension(&post.Attributes) != nil || freeCount < debtShareDivisor*maxPendingKeyCount ||
		l.isAwaitingControls() || l.isRetired() ||
		l.accounts.GetCount()+pendingCount >= maxAccounts ||
		p.pendingCounts[writeKey{kind: keyOfAccount, debtor: post.Debtor}] > 0 {
		return false
	}
	debtor := l.accounts.FindNumber(post.Debtor)
	return debtor == compact.None || !l.accounts.GetAccount(debtor).IsSuspended() &&
		l.hasAmpleCapacity(debtor, l.debts.GetPartition(debtor).GetDebtCountBound(debtor)+pendingCount, pendingCount)
}

// isNewAndNettable reports whether an admissible post is due, is the only pending write of its ID, repeats no open
// obligation, and will be among those that one leg can carry.
func (p *Predictor) isNewAndNettable(post *wire.Post) bool {
	l, attributes := p.ledger, &post.Attributes
	if attributes.ValueDate != 0 && cmp.Or(attributes.DueAtMS, l.getDueTimeMS(attributes.ValueDate)) > l.timeMS ||
		attributes.DueAtMS > l.timeMS || p.pendingCounts[writeKey{keyOfObligation, post.Debtor, post.ID}] > 1 {
		return false
	}
	debtor, pair := l.accounts.FindNumber(post.Debtor), compact.None
	partition := l.debts.GetPartition(debtor)
	if debtor != compact.None {
		if _, isOpen := partition.FindObligation(debtor, post.ID); isOpen ||
			l.deferred.HasDebts(debtor, 1) && l.findDeferred(debtor, debts.ComputeKey(post.Debtor, post.ID)) != nil {
			return false
		}
		pair = partition.FindPair(debtor, l.accounts.FindNumber(post.Creditor))
	}
	return partition.CanWindowHold(pair, p.pendingCounts[writeKey{keyOfPair, post.Debtor, post.Creditor}])
}
