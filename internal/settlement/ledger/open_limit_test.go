package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLimitOfOpenObligationsFollowsTheVersion(t *testing.T) {
	for version, limit := range map[uint8]int{2: 10_000_000, 3: 20_000_000} {
		f := newFixture(t)
		f.ledger.SetOpenObligationCount(limit - 1)
		request := buildRequest([]any{
			&pb.PostCommand{Debtor: "alice", Id: "last", Creditor: "bob", Amount: 1},
			&pb.PostCommand{Debtor: "alice", Id: "beyond", Creditor: "bob", Amount: 1},
		})
		responses := f.history.Apply(f.ledger, &machine.Entry{
			Version: version, Index: 1, TimeMS: f.timeMS, Requests: []machine.Request{request}, NeedsResponses: true,
		})
		response := &pb.LedgerResponse{}
		f.decodeMessage(responses[0], response)
		if len(response.Results) != 1 || response.ResultIndexes[0] != 1 ||
			response.Results[0].Error.GetCode() != pb.ErrorCode_ERROR_CODE_OVERLOADED {
			t.Errorf("version=%d: response is %v, expected OVERLOADED for the second post only", version, response)
		}
	}
}
