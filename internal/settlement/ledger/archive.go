package ledger

import (
	"fmt"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// archiveSubmission records a submission that has no open leg, unless the journal alone holds it.
func (l *Ledger) archiveSubmission(record *pb.SubmissionRecord) {
	l.storeMessage(l.buildKey(keySubmission, record.SubmissionId), record)
	recordSubmissionID(l.history, record, l.buildUsedID(record))
	l.recordRefusedID(record)
}

// indexHashlock lets a swap that times out, or that a client claims, be found by its cycle ID.
func (l *Ledger) indexHashlock(state *swaps.Swap) {
	l.history.Put(l.buildKey(keyHashlock, string(state.Hashlock[:])), []byte(l.swaps.GetSubmissionID(state)))
}

// startHashlockLookup returns a search for the submission ID of a swap that a timeout or a relay has ended.
func (l *Ledger) startHashlockLookup(hashlock wire.Hash) func(*journal.View) (string, error) {
	findRelayed := l.journal.CaptureRelayed(hashlock)
	return func(view *journal.View) (string, error) {
		if id, err := view.Source.Get(appendKey(nil, keyHashlock, string(hashlock[:]))); id != nil || err != nil {
			return string(id), err
		}
		return findRelayed(view)
	}
}

// findClosedObligation is readClosedObligation during Apply. From machine.VersionKeyedLookups on, it returns nil.
func (l *Ledger) findClosedObligation(debtor, id string) *pb.Obligation {
	if l.version >= machine.VersionKeyedLookups {
		return nil
	}
	closed, _, err := readClosedObligation(l.drainJournal().GetLookup(), l.accounts.FindNumber(debtor), debtor, id)
	requireReadable(err)
	return closed
}

// isClaimedInJournal reports whether a submission that findSubmission has not found ended with a claim of its legs.
// Before machine.VersionKeyedLookups, findSubmission finds those too.
func (l *Ledger) isClaimedInJournal(id string) bool {
	if l.version < machine.VersionKeyedLookups {
		return false
	}
	cursor, err := findClaimCursor(l.drainJournal().GetLookup(), id)
	requireReadable(err)
	return cursor != 0
}

// loadSubmission is readSubmission during Apply.
func (l *Ledger) loadSubmission(id string, depth searchDepth) *pb.SubmissionRecord {
	if depth == searchKeys || l.version >= machine.VersionKeyedLookups {
		if record := loadMessage[pb.SubmissionRecord](l, l.buildKey(keySubmission, id)); record != nil {
			return record
		}
		return l.loadMarker(id)
	}
	record, err := readSubmission(l.drainJournal().GetLookup(), l.buildKey(keySubmission, id), id)
	requireReadable(err)
	return record
}

func requireReadable(err error) {
	if err != nil {
		// The data passed its checksum, so this package wrote it. Continuing would let replicas diverge.
		panic(fmt.Sprintf("decode history: %v", err))
	}
}

// readClosedObligation returns a retained obligation and the cursor that closed it, or nil. number is debtor's account.
func readClosedObligation(
	lookup *journal.Lookup, number int32, debtor, id string,
) (closed *pb.Obligation, cursor uint64, err error) {
	record, _, err := lookup.Source.GetID(debts.ComputeKey(debtor, id))
	if err != nil {
		return nil, 0, err
	}
	closed, err = lookup.FindClosedObligation(record.Cursor, uint32(number), id)
	return closed, record.Cursor, err
}

// readSubmission returns a retained submission that has no open leg, or nil. key is its history key.
func readSubmission(lookup *journal.Lookup, key []byte, id string) (*pb.SubmissionRecord, error) {
	record, cursor, err := locateSubmission(lookup, key, id)
	if cursor == 0 || err != nil {
		return record, err
	}
	return lookup.FindClaimedSubmission(id, cursor)
}

// locateSubmission returns the record under key, or else the result of findClaimCursor.
func locateSubmission(
	lookup *journal.Lookup, key []byte, id string,
) (record *pb.SubmissionRecord, cursor uint64, err error) {
	value, err := lookup.Source.Get(key)
	if err != nil {
		return nil, 0, err
	}
	if value != nil {
		record = &pb.SubmissionRecord{}
		return record, 0, record.UnmarshalVT(value)
	}
	cursor, err = findClaimCursor(lookup, id)
	return nil, cursor, err
}

// findClaimCursor returns the cursor of the batch that claimed a submission without a history key, or 0.
// The journal indexes a finder's submissions, and a client's has a used ID.
func findClaimCursor(lookup *journal.Lookup, id string) (uint64, error) {
	if swaps.IsFinderID(id) {
		return lookup.FindClaimCursor(id)
	}
	used, _, err := lookup.Source.GetID(getSubmissionIDKey(id))
	return used.Cursor, err
}
