package cervanev1

// Short names of the LegState values.
const (
	LegUnknown  = LegState_LEG_STATE_UNSPECIFIED
	LegQueued   = LegState_LEG_STATE_QUEUED
	LegReserved = LegState_LEG_STATE_RESERVED
	LegLocked   = LegState_LEG_STATE_LOCKED
	LegClaimed  = LegState_LEG_STATE_CLAIMED
	LegRefunded = LegState_LEG_STATE_REFUNDED
	LegReleased = LegState_LEG_STATE_RELEASED
	LegRefused  = LegState_LEG_STATE_REFUSED
)
