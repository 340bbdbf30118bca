package cervanev1

import (
	"crypto/sha256"
	"slices"
)

// Short names of the states of a withdrawal and of an approval.
const (
	WithdrawalPending   = WithdrawalState_WITHDRAWAL_STATE_PENDING
	WithdrawalConfirmed = WithdrawalState_WITHDRAWAL_STATE_CONFIRMED
	WithdrawalVoided    = WithdrawalState_WITHDRAWAL_STATE_VOIDED

	ApprovalPending  = ApprovalState_APPROVAL_STATE_PENDING
	ApprovalApproved = ApprovalState_APPROVAL_STATE_APPROVED
	ApprovalRejected = ApprovalState_APPROVAL_STATE_REJECTED
)

// ExtendChainDigest returns the value of Backing.events_sha256 after events, given its value before them.
func ExtendChainDigest(digest []byte, events []*ChainEvent) []byte {
	for _, event := range events {
		sum := sha256.Sum256(slices.Concat(digest, Encode(event)))
		digest = sum[:]
	}
	return digest
}
