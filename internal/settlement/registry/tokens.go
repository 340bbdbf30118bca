package registry

import (
	"maps"
	"slices"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// tokenPurgeIntervalMS separates the passes that drop expired tokens.
const tokenPurgeIntervalMS = 3_600_000

// tokenTable holds the tokens that a gateway has issued or seen, by ID. Its values are replaced, never modified.
type tokenTable struct {
	byID       map[string]*pb.TokenRecord
	purgedAtMS int64
}

// recordTokens keeps the latest expiry of each token, which a renewal extends.
func (t *tokenTable) recordTokens(records []*pb.TokenRecord, timeMS int64) {
	if t.byID == nil {
		t.byID = map[string]*pb.TokenRecord{}
	}
	if timeMS >= t.purgedAtMS+tokenPurgeIntervalMS {
		t.purgedAtMS = timeMS
		maps.DeleteFunc(t.byID, func(_ string, record *pb.TokenRecord) bool { return record.ExpiresAtMs < timeMS })
	}
	for _, record := range records {
		if record.ExpiresAtMs > t.byID[record.TokenId].GetExpiresAtMs() {
			t.byID[record.TokenId] = record
		}
	}
}

// listRecords returns the records in no particular order.
func (t *tokenTable) listRecords() []*pb.TokenRecord {
	return slices.Collect(maps.Values(t.byID))
}

func sortTokens(records []*pb.TokenRecord) []*pb.TokenRecord {
	slices.SortFunc(records, func(left, right *pb.TokenRecord) int { return strings.Compare(left.TokenId, right.TokenId) })
	return records
}

// findTokens returns one page of the records that match query, in ID order.
func (t *tokenTable) findTokens(query *pb.TokensQuery) []*pb.TokenRecord {
	if query.TokenId != "" {
		if record := t.byID[query.TokenId]; record != nil {
			return []*pb.TokenRecord{record}
		}
		return nil
	}
	var matches []*pb.TokenRecord
	for id, record := range t.byID {
		if id > query.AfterTokenId && record.ExpiresAtMs > query.ValidAtMs &&
			(query.Subject == "" || record.Subject == query.Subject) {
			matches = append(matches, record)
		}
	}
	return sortTokens(matches)[:min(len(matches), pb.GetPageSize(query.Limit))]
}
