package ledger

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// usedSpelling is a spelling of a post's ID that has a debt, or the zero value.
type usedSpelling struct {
	id string
	// isFinal is true for the post's own spelling, and for one whose debt has the post's fields.
	isFinal bool
}

// addSpelling keeps the post's own spelling, or else the first final one, or else the first of all. isEqual compares the
// debt of id with post. One of lookalike.ListOriginals counts only if it is equal.
func (u *usedSpelling) addSpelling(post *wire.Post, id string, isEqual bool) {
	if !isEqual && !lookalike.IsSameID(id, post.ID) {
		return
	}
	if isFinal := isEqual || id == post.ID; id == post.ID || !u.isFinal && (isFinal || u.id == "") {
		*u = usedSpelling{strings.Clone(id), isFinal}
	}
}

// listRelatedIDs returns the spellings of id, and then its originals.
func listRelatedIDs(lister *lookalike.SpellingLister, id string) []string {
	return append(lister.ListSpellings(id), lookalike.ListOriginals(id)...)
}

func computePostDigest(post *wire.Post) uint64 {
	return debts.ComputeDigest(post.Creditor, post.Amount, post.Attributes)
}

// resolveIDs answers a pb.PostsQuery with resolves_ids.
func (l *Ledger) resolveIDs(query *pb.PostsQuery, result *pb.LedgerQueryResult) historyStep {
	posts := make([]wire.Post, len(query.Posts))
	for index, message := range query.Posts {
		posts[index] = wire.ConvertPost(message)
	}
	open, resolver := l.findOpenSpellings(posts), spellingResolver{lookup: l.captureDeferred()}
	result.PostResults = slices.Repeat([]*pb.LedgerResult{accepted}, len(posts))
	return func(history machine.HistoryReader) error {
		defer resolver.lookup.ReleaseView()
		for index := range posts {
			id, err := resolver.resolveSpelling(history, &posts[index], open[index])
			if err != nil {
				return err
			}
			result.ResolvedIds = append(result.ResolvedIds, id)
		}
		return nil
	}
}

// listPendingPosts returns the digest of each post that awaits an approval, by its debtor and ID.
func (l *Ledger) listPendingPosts() map[[2]string]uint64 {
	pendingDigests := map[[2]string]uint64{}
	for _, stored := range l.approvals.IterateItems("") {
		if post := stored.Command.GetPost(); post != nil {
			pendingDigests[[2]string{post.Debtor, post.Id}] = computePostDigest(new(wire.ConvertPost(post)))
		}
	}
	return pendingDigests
}

// findOpenSpellings returns for each of posts the best spelling of its ID that is open or awaits an approval.
func (l *Ledger) findOpenSpellings(posts []wire.Post) []usedSpelling {
	pendingDigests := l.listPendingPosts()
	var lister lookalike.SpellingLister
	var lookup debts.IDLookup
	spellings := make([]usedSpelling, len(posts))
	for index := range posts {
		post, best := &posts[index], &spellings[index]
		debtor := l.accounts.FindNumber(post.Debtor)
		ids := listRelatedIDs(&lister, post.ID)
		for id, open := range lookup.FindObligations(l.getDebts(debtor), debtor, ids) {
			best.addSpelling(post, id, l.repeatOpenPost(post, open).Duplicate)
		}
		if len(pendingDigests) == 0 {
			continue
		}
		for _, id := range ids {
			if digest, isPending := pendingDigests[[2]string{post.Debtor, id}]; isPending {
				best.addSpelling(post, id, digest == computePostDigest(post))
			}
		}
	}
	return spellings
}

// spellingResolver looks up the spellings that are not in memory. It reuses its buffers for each post.
type spellingResolver struct {
	lookup    *deferredLookup
	lister    lookalike.SpellingLister
	keys      []machine.IDKey
	mayBeUsed []bool
}

// resolveSpelling returns the ID under which to send post. open is the result of findOpenSpellings. A spelling with only
// rejected attempts counts if no other has a debt, so that a second operator's rejection is repeated.
func (r *spellingResolver) resolveSpelling(history machine.HistoryReader, post *wire.Post, open usedSpelling) (string, error) {
	if open.id == post.ID {
		return open.id, nil
	}
	spellings := listRelatedIDs(&r.lister, post.ID)
	var best usedSpelling
	var rejectedID string
	// Most repetitions have the post's own spelling, which therefore precedes the hashing of the others.
	for _, ids := range [...][]string{spellings[:1], spellings[1:]} {
		r.keys, r.mayBeUsed = r.keys[:0], slices.Grow(r.mayBeUsed[:0], len(ids))[:len(ids)]
		for _, id := range ids {
			r.keys = append(r.keys, debts.ComputeKey(post.Debtor, id))
		}
		machine.ScreenIDs(history, r.keys, r.mayBeUsed)
		for index, id := range ids {
			stored, err := r.lookup.FindObligation(r.keys[index])
			var record machine.IDRecord
			var isUsed bool
			if err == nil && r.mayBeUsed[index] {
				record, isUsed, err = history.GetID(r.keys[index])
			}
			switch {
			case err != nil:
				return "", err
			case id == open.id:
				best.addSpelling(post, id, open.isFinal)
			case stored != nil:
				best.addSpelling(post, id, compareOpenPost(r.lookup.ledger, post, &stored.Obligation, stored.BuildText(), r.lookup.getName).Duplicate)
			case !isUsed:
			case getClosedState(record) != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED:
				best.addSpelling(post, id, record.Digest == computePostDigest(post))
			case rejectedID == "" && lookalike.IsSameID(id, post.ID):
				rejectedID = strings.Clone(id)
			}
			if best.isFinal {
				return best.id, nil
			}
		}
	}
	return cmp.Or(best.id, rejectedID, lookalike.UnwrapFormula(post.ID)), nil
}
