package ledger

import (
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxRevokedTokens bounds the list that every status query carries (S10).
	maxRevokedTokens = 100_000
	// revocationSlackMS keeps a revocation past its token's expiry, because the
	// gateway that checks the expiry has another clock.
	revocationSlackMS = 3_600_000
)

// revokeToken records a revocation for the gateways, which keep no state.
func (l *Ledger) revokeToken(token *pb.RevokedToken) *pb.LedgerResult {
	if err := swap.ValidateID("token_id", token.TokenId); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if slices.ContainsFunc(l.revokedTokens, func(other *pb.RevokedToken) bool {
		return other.TokenId == token.TokenId && other.ExpiresAtMs >= token.ExpiresAtMs
	}) {
		return &pb.LedgerResult{Duplicate: true}
	}
	// Query results share the current list, so it is replaced instead of modified.
	retained := slices.DeleteFunc(slices.Clone(l.revokedTokens), func(other *pb.RevokedToken) bool {
		return other.ExpiresAtMs < l.timeMS-revocationSlackMS
	})
	if len(retained) >= maxRevokedTokens {
		return newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"ledger=%d holds its maximum of %d unexpired revocations", l.config.ID, maxRevokedTokens)
	}
	l.revokedTokens = append(retained, token)
	return accepted
}
