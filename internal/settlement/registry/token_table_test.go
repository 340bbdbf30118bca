package registry

import (
	"fmt"
	"slices"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestTokenPagesHaveEachValidTokenOnce(t *testing.T) {
	var table tokenTable
	expectedIDs := map[string][]string{}
	for index := range 1000 {
		record := &pb.TokenRecord{
			TokenId: fmt.Sprintf("%04d", index), Subject: fmt.Sprint("member-", index%7),
			ExpiresAtMs: int64(1 + index%3),
		}
		table.recordTokens([]*pb.TokenRecord{record, record}, 0)
		if record.ExpiresAtMs > 1 {
			expectedIDs[""] = append(expectedIDs[""], record.TokenId)
			expectedIDs[record.Subject] = append(expectedIDs[record.Subject], record.TokenId)
		}
	}
	for subject, expected := range expectedIDs {
		var actual []string
		query := &pb.TokensQuery{Subject: subject, ValidAtMs: 1, Limit: 9}
		for page := table.findTokens(query); len(page) > 0; page = table.findTokens(query) {
			for _, record := range page {
				actual, query.AfterTokenId = append(actual, record.TokenId), record.TokenId
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("subject=%q lists %v, expected %v", subject, actual, expected)
		}
	}
	table.recordTokens(nil, tokenPurgeIntervalMS)
	if count := table.byID.Len() + table.bySubject.Len(); count != 0 {
		t.Errorf("%d entries remain after every token has expired, expected 0", count)
	}
}
