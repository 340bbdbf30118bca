package cervanev1

// Short names of the states of a withdrawal and of an approval.
const (
	WithdrawalPending   = WithdrawalState_WITHDRAWAL_STATE_PENDING
	WithdrawalConfirmed = WithdrawalState_WITHDRAWAL_STATE_CONFIRMED
	WithdrawalVoided    = WithdrawalState_WITHDRAWAL_STATE_VOIDED

	ApprovalPending  = ApprovalState_APPROVAL_STATE_PENDING
	ApprovalApproved = ApprovalState_APPROVAL_STATE_APPROVED
	ApprovalRejected = ApprovalState_APPROVAL_STATE_REJECTED
)
