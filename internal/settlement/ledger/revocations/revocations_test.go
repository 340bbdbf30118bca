package revocations_test

import (
	"math"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/revocations"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestTableKeepsTheHighestEpochOfAMember(t *testing.T) {
	t.Parallel()
	const version, yearMS = machine.VersionTokenEpochs, 366 * 86_400_000
	var table revocations.Table
	for index, step := range []struct {
		epoch           uint64
		isAddedExpected bool
	}{{1, true}, {1, false}, {3, true}, {2, false}, {4, true}} {
		entry := &pb.RevokedToken{TokenId: "epoch/alice", Epoch: step.epoch, ExpiresAtMs: math.MaxInt64}
		if isAdded, err := table.AddEntry(entry, version, 1); isAdded != step.isAddedExpected || err != nil {
			t.Errorf("AddEntry = %t, %v at index=%d with step=%+v", isAdded, err, index, step)
		}
		table = revocations.LoadTable(table.ListEntries(), version)
	}
	if _, err := table.AddEntry(&pb.RevokedToken{TokenId: "other", ExpiresAtMs: 3 * yearMS}, version, 2*yearMS); err != nil {
		t.Fatal(err)
	}
	if page := table.ListPage(0); len(page) != 2 || page[0].Epoch != 4 || page[0].Sequence != 3 {
		t.Errorf("page=%v, expected epoch=4 at sequence=3 and one other entry", page)
	}
}

func TestVersion6KeepsSupersededEntriesAndStoresNoEpoch(t *testing.T) {
	t.Parallel()
	var table revocations.Table
	for expiresAtMS := range int64(3) {
		if isAdded, err := table.AddEntry(&pb.RevokedToken{TokenId: "member/alice", ExpiresAtMs: expiresAtMS}, 6, 1); !isAdded {
			t.Fatalf("AddEntry = false, %v with expires_at_ms=%d, expected true", err, expiresAtMS)
		}
	}
	if _, err := table.AddEntry(&pb.RevokedToken{TokenId: "epoch/alice", Epoch: 1}, 6, 1); !err.GetRetryable() {
		t.Errorf("an entry with an epoch has error=%v, expected a retryable one", err)
	}
	if entryCount := len(table.ListEntries()); entryCount != 3 {
		t.Errorf("entry_count=%d, expected 3", entryCount)
	}
}
