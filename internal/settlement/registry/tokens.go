package registry

import (
	"cmp"
	"iter"
	"slices"

	"github.com/google/btree"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// tokenPurgeIntervalMS separates the passes that drop expired tokens.
	tokenPurgeIntervalMS = 3_600_000
	tokenTreeDegree      = 32

	// These bound the tokens that one member can issue, and so the records and the revocations that it can cause.
	maxValidMemberTokens, maxRecordedMemberTokens = 100, 1000
	participantScope                              = "participant"
)

// tokenTable holds the tokens that a gateway has issued or seen. Its records are replaced, never modified.
type tokenTable struct {
	// Both trees hold every record. They are nil until the first call of recordTokens.
	byID, bySubject *btree.BTreeG[*pb.TokenRecord]
	purgedAtMS      int64
	// entryTimeMS and skippedMS are the fields of pb.RegistrySnapshot.
	entryTimeMS, skippedMS int64
}

// advanceTime runs before each entry.
func (t *tokenTable) advanceTime(entry *machine.Entry) {
	if entry.Version >= machine.VersionTokenExpirySkipsGaps {
		t.skippedMS += machine.GetTimeGapMS(t.entryTimeMS, entry.TimeMS)
		t.entryTimeMS = entry.TimeMS
	}
}

// prepareRecords prepares the records of a command for recordTokens with timeMS.
func (t *tokenTable) prepareRecords(records []*pb.TokenRecord, entry *machine.Entry, timeMS int64) {
	if entry.Version >= machine.VersionTokenExpirySkipsGaps {
		for _, record := range records {
			record.SkippedBeforeMs = t.skippedMS - (entry.TimeMS - timeMS)
			t.keepFirstObservation(record)
		}
	}
}

// keepFirstObservation gives record and the stored record of its token the first of their observations, which only
// release 0.4.0 sends.
func (t *tokenTable) keepFirstObservation(record *pb.TokenRecord) {
	if t.byID == nil {
		return
	}
	previous, isStored := t.byID.Get(record)
	record.Observation = cmp.Or(previous.GetObservation(), record.Observation)
	if isStored && previous.Observation != record.Observation {
		observed := proto.CloneOf(previous)
		observed.Observation = record.Observation
		t.byID.ReplaceOrInsert(observed)
		t.bySubject.ReplaceOrInsert(observed)
	}
}

// isExpired requires that both timeMS and the entries' time without its gaps have passed the record's last renewal.
func (t *tokenTable) isExpired(record *pb.TokenRecord, timeMS int64) bool {
	// A gateway may have renewed the token without a record.
	expiryMS := max(record.ExpiresAtMs, record.RenewableUntilMs)
	isBeforeGapVersion := t.entryTimeMS == 0
	return expiryMS < timeMS && (isBeforeGapVersion || expiryMS < t.entryTimeMS-t.skippedMS+record.SkippedBeforeMs)
}

func hasLowerID(left, right *pb.TokenRecord) bool { return left.TokenId < right.TokenId }

func hasLowerSubjectAndID(left, right *pb.TokenRecord) bool {
	return cmp.Or(cmp.Compare(left.Subject, right.Subject), cmp.Compare(left.TokenId, right.TokenId)) < 0
}

// recordTokens keeps the latest expiry of each token, which a renewal extends.
func (t *tokenTable) recordTokens(records []*pb.TokenRecord, timeMS int64) {
	if t.byID == nil {
		t.byID, t.bySubject = btree.NewG(tokenTreeDegree, hasLowerID), btree.NewG(tokenTreeDegree, hasLowerSubjectAndID)
	}
	if timeMS >= t.purgedAtMS+tokenPurgeIntervalMS {
		t.purgedAtMS = timeMS
		for _, record := range t.listRecords() {
			if t.isExpired(record, timeMS) {
				t.byID.Delete(record)
				t.bySubject.Delete(record)
			}
		}
	}
	for _, record := range records {
		previous, _ := t.byID.Get(record)
		if record.ExpiresAtMs > previous.GetExpiresAtMs() {
			if len(previous.GetAncestorIds()) > 0 {
				// A renewal by a gateway of release 0.3.0 has neither field.
				record.AncestorIds, record.RenewableUntilMs = previous.AncestorIds, previous.RenewableUntilMs
			}
			t.byID.ReplaceOrInsert(record)
			t.bySubject.ReplaceOrInsert(record)
		}
	}
}

// CheckMemberTokens returns an error unless a member in epoch that has records may issue another token at timeMS.
func CheckMemberTokens(records iter.Seq[*pb.TokenRecord], epoch uint64, timeMS int64) *pb.Error {
	var validCount, recordCount int
	for record := range records {
		if record.Scope != participantScope || record.Epoch != epoch {
			continue
		}
		if recordCount++; record.ExpiresAtMs > timeMS {
			validCount++
		}
		if validCount >= maxValidMemberTokens || recordCount >= maxRecordedMemberTokens {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "participant=%q has token_count=%d of at most %d that are unexpired, "+
				"revoked ones included, and %d of at most %d within their renewable_ms; an operator's revocation of the member ends them all",
				record.Subject, validCount, maxValidMemberTokens, recordCount, maxRecordedMemberTokens)
		}
	}
	return nil
}

// checkIssueByMember applies pb.TokenRecords.is_by_member. A repeated record does not count against itself.
func (t *tokenTable) checkIssueByMember(records *pb.TokenRecords) *pb.Error {
	if !records.GetIsByMember() || len(records.Tokens) != 1 || t.bySubject == nil || t.byID.Has(records.Tokens[0]) {
		return nil
	}
	added := records.Tokens[0]
	return CheckMemberTokens(func(yield func(*pb.TokenRecord) bool) {
		t.bySubject.AscendGreaterOrEqual(&pb.TokenRecord{Subject: added.Subject}, func(other *pb.TokenRecord) bool {
			return other.Subject == added.Subject && yield(other)
		})
	}, added.Epoch, records.SentAtMs)
}

func (t *tokenTable) countRecords() int {
	if t.byID == nil {
		return 0
	}
	return t.byID.Len()
}

// listRecords returns the records in ID order.
func (t *tokenTable) listRecords() (records []*pb.TokenRecord) {
	if t.byID != nil {
		t.byID.Ascend(func(record *pb.TokenRecord) bool {
			records = append(records, record)
			return true
		})
	}
	return records
}

// findTokens returns one page of the records that match query, in ID order. With
// query.Subject, it reads no other subject's records.
func (t *tokenTable) findTokens(query *pb.TokensQuery) (matches []*pb.TokenRecord) {
	if t.byID == nil {
		return nil
	}
	if query.TokenId != "" {
		record, isFound := t.byID.Get(&pb.TokenRecord{TokenId: query.TokenId})
		if isFound {
			matches = append(matches, record)
		}
		return matches
	}
	tree, pageSize := t.byID, pb.GetPageSize(query.Limit)
	if query.Subject != "" {
		tree = t.bySubject
	}
	start := &pb.TokenRecord{Subject: query.Subject, TokenId: query.AfterTokenId}
	tree.AscendGreaterOrEqual(start, func(record *pb.TokenRecord) bool {
		if query.Subject != "" && record.Subject != query.Subject {
			return false
		}
		if record.TokenId != query.AfterTokenId && record.ExpiresAtMs > query.ValidAtMs &&
			(query.AncestorId == "" || slices.Contains(record.AncestorIds, query.AncestorId)) {
			matches = append(matches, record)
		}
		return len(matches) < pageSize
	})
	return matches
}
