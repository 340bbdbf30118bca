package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkPosts gives each post the result that a new attempt of it would have now. It checks each one by itself.
// An attempt whose approval was rejected gets that rejection.
func (l *Ledger) checkPosts(query *pb.PostsQuery, result *pb.LedgerQueryResult) historyStep {
	if query.ResolvesIds {
		return l.resolveIDs(query, result)
	}
	result.PostResults = make([]*pb.LedgerResult, len(query.Posts))
	// unopenedIndexes lists the posts whose IDs may be those of deferred or closed obligations.
	var unopenedIndexes []int
	pendingError := pb.NewError(pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING, "the post would await a second operator on ledger=%d", l.config.ID)
	var pendingDigests map[[2]string]uint64
	if query.IsByOperator || l.version >= machine.VersionPendingIDs {
		pendingDigests = l.listPendingPosts()
	}
	for index, message := range query.Posts {
		post := wire.ConvertPost(message)
		debtor := l.accounts.FindNumber(post.Debtor)
		if open, isOpen := l.findOpenObligation(debtor, post.ID); isOpen {
			result.PostResults[index] = l.repeatOpenPost(&post, open)
			continue
		}
		unopenedIndexes = append(unopenedIndexes, index)
		// The cases have the order of applyOperatorWrite, which leaves a post's own checks to its approval.
		var err *pb.Error
		switch digest, isPending := pendingDigests[[2]string{post.Debtor, post.ID}]; {
		case isPending && digest != computePostDigest(&post):
			err = pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
				"a write with that ID and other fields awaits an approval on ledger=%d", l.config.ID)
		case isPending && query.IsByOperator && (message.Rejection == nil || l.version >= machine.VersionGuardTable):
			err = pendingError
		case message.Rejection != nil:
			err = message.Rejection
		case query.IsByOperator && l.needsPostApproval(&post):
			err = cmp.Or(l.checkNewApproval(query.IsDelegated), pendingError)
		default:
			if err = l.checkNewPost(&post).GetError(); err == nil && debtor != compact.None {
				err = l.rejectNewDebt(&post, debtor).GetError()
			}
		}
		result.PostResults[index] = &pb.LedgerResult{Error: err}
	}
	ledgerID, lookup := l.config.ID, l.captureDeferred()
	return func(history machine.HistoryReader) error {
		defer lookup.ReleaseView()
		for _, index := range unopenedIndexes {
			post := wire.ConvertPost(query.Posts[index])
			key := debts.ComputeKey(post.Debtor, post.ID)
			stored, err := lookup.FindObligation(key)
			if err != nil {
				return err
			}
			if stored != nil {
				result.PostResults[index] = compareOpenPost(ledgerID, &post, &stored.Obligation, stored.BuildText(), lookup.getName)
				continue
			}
			record, _, err := history.GetID(key)
			if err != nil {
				return err
			}
			switch state := getClosedState(record); {
			case state == pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED:
				if pb.ErrorCode(record.Verdict) != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
					continue
				}
				if repeated := repeatRejectedPost(ledgerID, &post, record); repeated.GetDuplicate() {
					result.PostResults[index].Error = repeated.Error
				}
			case record.Digest == computePostDigest(&post):
				result.PostResults[index] = &pb.LedgerResult{Duplicate: true, ObligationState: state}
			default:
				result.PostResults[index] = newRejection(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
					"id=%q of debtor=%q has closed on ledger=%d with other fields", post.ID, post.Debtor, ledgerID)
			}
		}
		return acceptRestoredPosts(history, ledgerID, query.Posts, result.PostResults)
	}
}

// acceptRestoredPosts replaces each of results that is a conflict with a restored debt; see postRemainder.
func acceptRestoredPosts(history machine.HistoryReader, ledgerID uint32, posts []*pb.PostCommand, results []*pb.LedgerResult) error {
	for index, message := range posts {
		isConflict := results[index].Error.GetCode() == pb.ErrorCode_ERROR_CODE_ID_CONFLICT
		if !isConflict && !results[index].Duplicate {
			continue
		}
		post := wire.ConvertPost(message)
		record, isRestored, err := history.GetID(getRestoredDebtKey(&post))
		if err != nil {
			return err
		}
		if !isRestored {
			continue
		}
		switch first, isRepeated, err := history.GetID(getRepeatedPostKey(&post)); {
		case err != nil:
			return err
		case isRepeated && int64(first.Digest) != post.Amount:
			results[index] = rejectConflict(ledgerID, post.Debtor, post.ID)
		case isConflict:
			results[index] = &pb.LedgerResult{Duplicate: post.Amount <= int64(record.Digest)}
		}
	}
	return nil
}
