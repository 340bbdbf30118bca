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
	maxPauseLeaseMS   = 24 * 3_600_000
)

// changePause stops or resumes new reservations. Locks, claims and refunds continue.
func (l *Ledger) changePause(command *pb.SetPausedCommand) *pb.LedgerResult {
	switch leaseMS := command.GetLeaseMs(); {
	case command.LeaseMs == nil:
		if !command.Paused || command.ResumePayments {
			l.paymentsSuspended = false
		}
		l.setPaused(command.Paused, 0)
	case !command.Paused || leaseMS < 0 || leaseMS > maxPauseLeaseMS:
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"paused=%t and lease_ms=%d, expected paused=true and 0 to %d", command.Paused, leaseMS, maxPauseLeaseMS)
	case l.paused && l.resumeAtMS == 0:
		// Only an operator ends a pause that has no lease.
	case leaseMS == 0:
		l.setPaused(false, 0)
	default:
		l.setPaused(true, l.timeMS+leaseMS)
	}
	return accepted
}

func (l *Ledger) expirePauseLease() {
	if l.resumeAtMS != 0 && l.timeMS >= l.resumeAtMS {
		l.setPaused(false, 0)
	}
}

func (l *Ledger) setPaused(paused bool, resumeAtMS int64) {
	l.paused, l.resumeAtMS = paused, resumeAtMS
	l.emitPaused()
}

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
