package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The gateway adds the debtor's name to each post of a participant.
func TestLargestBatchIsAppliedAndAnswered(t *testing.T) {
	f, debtor := startFixture(t, singleProcessGroups...), strings.Repeat("d", swap.MaxIDBytes)
	creditor := strings.Repeat("c", swap.MaxIDBytes)
	f.addMembers(t, debtor, creditor)
	posts, holds := &pb.WriteBatchRequest{}, &pb.WriteBatchRequest{}
	for index := range contract.MaxBatchItems {
		id := fmt.Sprintf("%0*d", swap.MaxIDBytes, index)
		write := newPost(1, "", id, creditor, 1)
		write.GetPost().Reference, write.GetPost().CounterpartyId = strings.Repeat("r", 430), id
		posts.Writes = append(posts.Writes, write)
		hold := &pb.HoldObligationRequest{Ledger: 1, Id: id, RequestId: id}
		holds.Writes = append(holds.Writes, &pb.Write{Kind: &pb.Write_Hold{Hold: hold}})
	}
	if size := posts.SizeVT(); size > contract.MaxRequestBytes || size < contract.MaxRequestBytes*99/100 {
		t.Fatalf("the batch has %d bytes, expected just under %d", size, contract.MaxRequestBytes)
	}
	api := f.newParticipantClient(debtor)
	// The result of each hold has the whole obligation.
	for _, request := range []*pb.WriteBatchRequest{posts, holds} {
		response, err := api.WriteBatch(newTestContext(t), request)
		requireNoError(t, err)
		for _, result := range response.Results {
			if result.Error != nil {
				t.Fatalf("write %d has error=%v, expected none", result.Index, result.Error)
			}
		}
		t.Logf("response_bytes=%d", response.SizeVT())
	}
}
