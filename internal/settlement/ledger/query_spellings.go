package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// findOpenSpellings returns for each of posts the spelling of its ID that is open or awaits an approval, or "".
func (l *Ledger) findOpenSpellings(posts []*pb.PostCommand) []string {
	isPending := map[[2]string]bool{}
	for _, stored := range l.approvals.IterateItems("") {
		if post := stored.Command.GetPost(); post != nil {
			isPending[[2]string{post.Debtor, post.Id}] = true
		}
	}
	spellings := make([]string, len(posts))
	for index, post := range posts {
		debtor := l.accounts.FindNumber(post.Debtor)
		if spelling, isFound := lookalike.FindSpelling(post.Id, func(id string) bool {
			_, isOpen := l.findOpenObligation(debtor, id)
			return isOpen || isPending[[2]string{post.Debtor, id}]
		}); isFound {
			spellings[index] = spelling
		}
	}
	return spellings
}

// resolveSpelling returns the ID under which to send post. openID is the result of findOpenSpellings. A spelling with only
// rejected attempts counts if no other has a debt, so that a second operator's rejection is repeated.
func resolveSpelling(history machine.HistoryReader, lookup *deferredLookup, post *pb.PostCommand, openID string) (_ string, err error) {
	var rejectedID string
	spelling, isFound := lookalike.FindSpelling(post.Id, func(id string) bool {
		if id == openID {
			return true
		}
		key := debts.ComputeKey(post.Debtor, id)
		stored, lookupError := lookup.FindObligation(key)
		record, isUsed, historyError := history.GetID(key)
		if isUsed {
			rejectedID = cmp.Or(rejectedID, id)
		}
		err = cmp.Or(err, lookupError, historyError)
		return err != nil || stored != nil || getClosedState(record) != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED
	})
	if isFound {
		return spelling, err
	}
	return cmp.Or(rejectedID, spelling), nil
}
