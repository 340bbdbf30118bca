package cli

import (
	"context"
	"strings"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// singleBatchGateway refuses the token after the first call of AddMembers.
type singleBatchGateway struct{ answeringGateway }

func (g *singleBatchGateway) AddMembers(context.Context, *pb.AddMembersRequest) (*pb.AddMembersResponse, error) {
	if g.writeCount.Add(1) > 1 {
		return nil, contract.EncodeError(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the token has expired"))
	}
	return &pb.AddMembersResponse{}, nil
}

func TestMemberImportReportsItsAppliedBatches(t *testing.T) {
	api, err := client.New(startGateway(t, &singleBatchGateway{}))
	require.NoError(t, err)
	job := &memberImportJob{session: &session{ctx: t.Context(), api: api}}
	_, err = job.addMembers(make([]dayfile.Member, client.MaxBatchItems+1))
	const expected = "member_count=10000 rows have applied, so repeat the command"
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected %q", err, expected)
	}
}
