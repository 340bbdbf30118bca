package machine

// Retainer is implemented by a StateMachine whose unfinished work depends on its history.
type Retainer interface {
	// GetRetainedFromMS returns the time from which no write may expire, whatever the retention period.
	GetRetainedFromMS() int64
}

// LimitHorizonMS returns the horizon with which stateMachine applies its next
// entry, for which the retention period alone gives horizonMS.
func LimitHorizonMS(stateMachine StateMachine, horizonMS int64) int64 {
	if retainer, isRetainer := stateMachine.(Retainer); isRetainer {
		return min(horizonMS, retainer.GetRetainedFromMS())
	}
	return horizonMS
}

// ArchiveReleaser is implemented by a StateMachine that gives up the oldest records of StreamArchive.
type ArchiveReleaser interface {
	// GetReleasedArchiveCursor returns the cursor up to which it reads no record any more. It never decreases.
	GetReleasedArchiveCursor() uint64
}
