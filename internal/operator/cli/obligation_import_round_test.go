package cli

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// rejectingGateway repeats an earlier rejection of its one post.
type rejectingGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
}

func (rejectingGateway) WriteStream(
	_ context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	if _, err := stream.Receive(); err != nil {
		return err
	}
	rejection := &pb.Error{Code: pb.ErrorCode_ERROR_CODE_SUSPENDED, NextAttempt: 1}
	return stream.Send(&pb.WriteBatchResponse{Results: []*pb.WriteResult{{Error: rejection}}})
}

func TestFirstRejectionCountsAsAnAnswer(t *testing.T) {
	api, err := client.New(startGateway(t, rejectingGateway{}))
	require.NoError(t, err)
	job := &importJob{session: &session{api: api}, attempts: map[int]*pb.PostObligationRequest{}}
	answerCount := 0
	unanswered, err := job.postRound(t.Context(), []*dayfile.Obligation{{}}, nil, func() { answerCount++ })
	if err != nil || len(unanswered) != 1 || answerCount != 1 {
		t.Errorf("error=%v, unanswered_count=%d and answer_count=%d, expected one answer and one new attempt",
			err, len(unanswered), answerCount)
	}
}
