package sim

import (
	"slices"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// hintStream is the simulated counterpart of replica.Client.SubscribeHints at one leader. It may lose hints, and stays
// with a deposed leader for as long as that claims to lead.
type hintStream struct {
	leader      *member
	incarnation *incarnationState
	feed        *core.AdmissionFeed
	predictor   machine.Predictor
	subscriber  *process
	handle      func(machine.Hint)
	isClosed    bool
	// A message is dropped unless its number exceeds receivedNumber.
	sentNumber, receivedNumber int
}

// followHints replaces the ledger's stream if that has ended.
func (r *finderRole) followHints(id uint32, decoder *finder.Decoder) {
	if stream := r.hintStreams[id]; stream != nil {
		if !stream.isClosed && stream.leader.incarnationState == stream.incarnation && stream.leader.isLeading() {
			return
		}
		stream.isClosed = true
		delete(r.hintStreams, id)
		decoder.RetractHints(r.finder.Apply)
	}
	leader := r.world.ledgers[id-1].drawLeader()
	if leader == nil || leader.pauseCount > 0 || !r.finder.NeedsHints() {
		return
	}
	if feed := leader.core.NewAdmissionFeed(leader.readClocks()); feed != nil {
		incarnation := r.incarnation
		stream := &hintStream{
			leader: leader, incarnation: leader.incarnationState, feed: feed, subscriber: r.process,
			predictor: leader.role.(*ledgerRole).state.NewPredictor(),
			handle: func(hint machine.Hint) {
				if r.incarnation == incarnation {
					r.world.requireNoError(decoder.DecodeHint(hint, r.finder.Apply))
				}
			},
		}
		r.hintStreams[id], leader.hintStreams = stream, append(leader.hintStreams, stream)
	}
}

// publishAdmission directly follows each successful core.Core.Submit.
func (m *member) publishAdmission(request machine.Request) {
	m.hintStreams = slices.DeleteFunc(m.hintStreams, func(s *hintStream) bool { return s.isClosed })
	for _, stream := range m.hintStreams {
		if stream.feed.AddRequest(request) {
			m.runAfter(m.world.drawDuration(0, m.world.maxWakeLatency), stream.sendHints)
		}
	}
}

func (s *hintStream) sendHints() {
	m, w := s.leader, s.leader.world
	admissions, isOpen := s.feed.TakeAdmissions(m.readClocks())
	if s.isClosed = s.isClosed || !isOpen; s.isClosed {
		return
	}
	hints, err := s.predictor.PredictRecords(admissions, m.store.History.GetReader())
	if m.checkStorage(err) || len(hints) == 0 {
		return
	}
	term, _ := m.core.GetLeadership()
	for _, hint := range hints {
		w.rules.observeHint(m.role.(*ledgerRole).id, term, hint, admissions.Requests)
	}
	s.sentNumber++
	number := s.sentNumber
	w.sendMessage(m.process, s.subscriber, func() {
		if !s.isClosed && number > s.receivedNumber {
			s.receivedNumber = number
			for _, hint := range hints {
				s.handle(hint)
			}
		}
	})
}

// hintRules checks S12.
type hintRules struct {
	// hintedPosts holds the hints for each entry. An entry of another term at that cursor owes them nothing.
	hintedPosts map[hintedEntry][]wire.PostHint
	postedIDs   map[postedID]bool
}

type hintedEntry struct {
	ledger       uint32
	term, cursor uint64
}

type postedID struct {
	ledger     uint32
	debtor, id string
}

// observeHint requires that each post of hint is in requests, with an ID that no entry of any term has used.
func (r *rules) observeHint(ledger uint32, term uint64, hint machine.Hint, requests []machine.AdmittedRequest) {
	posts, err := wire.DecodePostHints(hint.Data)
	r.world.requireNoError(err)
	newPosts := map[wire.PostHint]bool{}
	for _, request := range requests {
		var write wire.Write
		for reader := wire.NewWriteReader(request.Payload); reader.ReadWrite(&write); {
			if post := write.Post; !r.postedIDs[postedID{ledger, post.Debtor, post.ID}] {
				newPosts[wire.PostHint{Debtor: post.Debtor, Creditor: post.Creditor, Amount: post.Amount}] = true
			}
		}
	}
	for _, post := range posts {
		if !newPosts[post] {
			r.world.failRun("S12", "ledger=%d gives hint=%+v for no new post", ledger, post)
		}
	}
	entry := hintedEntry{ledger, term, hint.Cursor}
	r.hintedPosts[entry] = append(r.hintedPosts[entry], posts...)
}

// checkHintedPosts requires that an entry posts each of its hints, and that the obligation is due.
func (r *rules) checkHintedPosts(ledger uint32, cursor uint64, batch *pb.LedgerEventBatch) {
	w, duePosts := r.world, map[wire.PostHint]bool{}
	for _, event := range batch.GetEvents() {
		if change := event.GetObligation(); change.GetAction() == pb.ObligationAction_OBLIGATION_ACTION_POSTED {
			posted := change.GetObligation()
			r.postedIDs[postedID{ledger, posted.Debtor, posted.Id}] = true
			if posted.DueAtMs <= event.GetTimeMs() {
				duePosts[wire.PostHint{Debtor: posted.Debtor, Creditor: posted.Creditor, Amount: posted.Amount}] = true
			}
		}
	}
	for _, post := range r.hintedPosts[hintedEntry{ledger, w.ledgers[ledger-1].reference.term, cursor}] {
		if !duePosts[post] {
			w.failRun("S12", "ledger=%d has no due post for hint=%+v at cursor=%d", ledger, post, cursor)
		}
		w.statistics["hints confirmed"]++
	}
}

// writePost is writeCommand for a post in a gateway's batch, which is the form that gets hints.
func (l *workload) writePost(ledger uint32, post wire.Post, done func(rejection *pb.Error)) {
	l.writeRequest(ledger, wire.AppendPost(wire.StartWrites(nil, wire.Actor{}), &post), done)
}

// postDoubtfulDebts sends posts that must get no hint: a forward-dated one, an invalid one, and the loser of a race for one ID.
func (l *workload) postDoubtfulDebts() {
	w, ledger, parties := l.world, l.drawLedger(), l.drawParticipants(2)
	valid := wire.Post{Debtor: parties[0], Creditor: parties[1], Amount: 1 + w.random.Int64N(maxDebt)}
	forwardDated, invalid, first, second := valid, valid, valid, valid
	forwardDated.ID, forwardDated.Amount = l.newID(), valid.Amount+1
	forwardDated.Attributes.DueAtMS = (w.getWallTime() + 1000*loadDuration).Milliseconds()
	invalid.ID, invalid.Creditor = l.newID(), invalid.Debtor
	first.ID = l.newID()
	second.ID, second.Amount = first.ID, valid.Amount+2
	for _, post := range []wire.Post{forwardDated, invalid, first, second} {
		l.writePost(ledger, post, func(rejection *pb.Error) {
			if rejection == nil {
				w.auditor.ObservePost(ledger, post.Debtor, post.ID, post.Creditor, post.Amount)
			}
		})
	}
}
