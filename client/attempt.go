package client

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// NewPostAttempt returns request as a new attempt, or nil unless rejection is a
// ledger's rejection of an attempt to post it. A rejected attempt stays rejected
// however often it is repeated, so the client never sends a new one by itself.
func NewPostAttempt(request *pb.PostObligationRequest, rejection *pb.Error) *pb.PostObligationRequest {
	if rejection.GetNextAttempt() == 0 {
		return nil
	}
	attempt := proto.CloneOf(request)
	attempt.Attempt = rejection.NextAttempt
	return attempt
}
