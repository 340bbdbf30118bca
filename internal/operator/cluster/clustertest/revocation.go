package clustertest

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RevokeMemberAt revokes the tokens of participant like a gateway whose clock shows revokedAt, which is in the future.
// It returns once a gateway refuses them.
func (c *Cluster) RevokeMemberAt(participant string, revokedAt time.Time) {
	c.t.Helper()
	ledger := c.NewGroupClient(config.RoleLedger, 1)
	defer ledger.Close()
	command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_RevokeToken{RevokeToken: &pb.RevokedToken{
		TokenId:     fmt.Sprintf("member/%x", sha256.Sum256([]byte(participant))),
		ExpiresAtMs: revokedAt.Add(auth.MaxTokenLifetime).UnixMilli(),
	}}}
	batch := wire.AppendLedgerCommand(wire.StartWrites(nil, wire.Actor{}), command)
	if _, err := ledger.Execute(c.t.Context(), batch, replica.PriorityHigh); err != nil {
		c.t.Fatalf("revoke the tokens of participant=%q: %v", participant, err)
	}
	api := c.NewOperatorClient().WithToken(c.IssueParticipantToken(participant))
	WaitUntil(c.t, func() error {
		_, err := api.GetIdentity(c.t.Context(), &pb.GetIdentityRequest{})
		if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED {
			return fmt.Errorf("a token of participant=%q has error=%w, expected a revoked token", participant, err)
		}
		return nil
	})
}
