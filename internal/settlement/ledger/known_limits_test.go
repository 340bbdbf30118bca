package ledger_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// Funded debts of a cycle arrive for two minutes, and netting takes none of them.
func TestKnownIssueBacklogOfPostsLevelsOffWhileNettingIsBehind(t *testing.T) {
	const postsPerSecond = 200
	f := newFundedFixture(t)
	postForOneMinute := func() (growthBytes int) {
		initialBytes := len(f.takeSnapshot())
		for range 60 {
			var posts []any
			for range postsPerSecond / 2 {
				id := f.newRequestID()
				posts = append(posts, &pb.PostCommand{Debtor: "alice", Id: id, Creditor: "bob", Amount: 1},
					&pb.PostCommand{Debtor: "bob", Id: id, Creditor: "alice", Amount: 1})
			}
			f.timeMS += 1000
			f.applyEntry(buildRequestAs(machine.RoleGateway, posts))
		}
		return len(f.takeSnapshot()) - initialBytes
	}

	var err error
	if firstBytes, secondBytes := postForOneMinute(), postForOneMinute(); secondBytes > firstBytes/2 {
		err = fmt.Errorf("the open state keeps growing: by %d bytes in the first minute, and %d in the second",
			firstBytes, secondBytes)
	}
	knownissue.ExpectFailure(t, "the open state keeps growing", err)
}
