package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestListAfterALargeEntryHasFullPages(t *testing.T) {
	// The cancellations take over 16 MiB.
	const debtCount, maxPageCount = 36_000, 12
	for _, participant := range []string{"alice", ""} {
		f := newFixture(t)
		var posts, cancellations []any
		for index := range debtCount {
			id := fmt.Sprint(index)
			posts = append(posts, &pb.PostCommand{
				Debtor: "alice", Id: id, Creditor: "bob", Amount: 1, Reference: strings.Repeat("r", 500),
			})
			cancellations = append(cancellations, &pb.CancelObligationCommand{RequestId: id, Debtor: "alice", Id: id})
		}
		f.applyEntry(buildRequestAs(machine.RoleGateway, posts))
		f.applyEntry(buildRequestAs(machine.RoleGateway, cancellations))
		query, listedCount := &pb.ObligationsQuery{Participant: participant, Limit: 10_000}, 0
		for pageCount := 0; pageCount == 0 || len(query.PageToken) > 0 && pageCount < maxPageCount; pageCount++ {
			page := f.listObligations(query)
			query.PageToken, listedCount = page.NextPageToken, listedCount+len(page.Obligations)
		}
		if listedCount != debtCount {
			t.Errorf("participant=%q: %d pages list %d debts, expected %d",
				participant, maxPageCount, listedCount, debtCount)
		}
	}
}
