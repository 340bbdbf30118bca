package registry

import (
	"cmp"
	"slices"

	"github.com/google/btree"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// tokenPurgeIntervalMS separates the passes that drop expired tokens.
	tokenPurgeIntervalMS = 3_600_000
	tokenTreeDegree      = 32
)

// tokenTable holds the tokens that a gateway has issued or seen. Its records are replaced, never modified.
type tokenTable struct {
	// Both trees hold every record. They are nil until the first call of recordTokens.
	byID, bySubject *btree.BTreeG[*pb.TokenRecord]
	purgedAtMS      int64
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
			// A gateway may have renewed the token without a record.
			if max(record.ExpiresAtMs, record.RenewableUntilMs) < timeMS {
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
