package registry

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestSectionOfAnySizeIsReadBack(t *testing.T) {
	const partBytes, content, following = 4, "0123456789", "primary"
	for size := range len(content) + 1 {
		var snapshot bytes.Buffer
		require.NoError(t, writeSection(&snapshot, []byte(content[:size]), partBytes))
		snapshot.WriteString(following)
		reader := bufio.NewReader(&snapshot)
		section, err := readSection(reader, partBytes)
		require.NoError(t, err)
		if rest, _ := io.ReadAll(reader); string(section) != content[:size] || string(rest) != following {
			t.Errorf("section=%q and rest=%q, expected %q and %q", section, rest, content[:size], following)
		}
	}
}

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
