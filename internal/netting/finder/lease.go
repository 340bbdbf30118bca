package finder

import (
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A standby takes over within LeaseDuration + LeaseInterval of the holder's last renewal.
const (
	LeaseDuration = 500 * time.Millisecond
	LeaseInterval = 100 * time.Millisecond

	// silentAnswerCount answers without a renewal take as long as the lease while the shard is prompt.
	silentAnswerCount = int(LeaseDuration / LeaseInterval)
	// After an outage of the shard, the holder gets outageAnswerCount answers to reach its new leader.
	outageAnswerCount = 7
	// outageGapMS between two answers means that the shard may have been unable to hear the holder.
	outageGapMS = int64(3 * LeaseInterval / time.Millisecond)
)

// Lease decides what one finder asks of shard 1 at each LeaseInterval, and whether it is the active one.
//
// An expired lease alone proves nothing about its holder, because it also expires while the shard fails over or is
// overloaded. A standby therefore only reads it, until the shard has answered silentAnswerCount times since the last
// renewal. The count restarts after the first gap in those answers, and not after later ones, so that a shard that
// stays slow still allows a takeover.
type Lease struct {
	// Holder is the name of this finder.
	Holder string
	// IsHolderUnreachable, which the caller sets before ObserveAnswer, makes an expired lease vacant without that count.
	IsHolderUnreachable bool

	isRequested, hasRestartedCount bool
	// expiresAtMS and answeredAtMS are those of the last answer, on the shard's clock.
	expiresAtMS, answeredAtMS int64
	silentCount               int
}

// BuildRequest returns a request to acquire, renew or only read the lease.
func (l *Lease) BuildRequest() *pb.FinderLeaseRequest {
	request := &pb.FinderLeaseRequest{Holder: l.Holder}
	if l.isRequested {
		request.DurationMs = LeaseDuration.Milliseconds()
	}
	return request
}

// BuildRelease returns a request that ends the lease of holder, whose process has exited. It has no effect if another
// finder holds the lease. The next request, which must follow it, acquires the lease.
func (l *Lease) BuildRelease(holder string) *pb.FinderLeaseRequest {
	l.isRequested = true
	return &pb.FinderLeaseRequest{Holder: holder}
}

// IsRequested reports whether the next request acquires or renews the lease.
func (l *Lease) IsRequested() bool { return l.isRequested }

// ObserveAnswer takes the lease that the shard had at timeMS, and reports whether this finder holds it.
func (l *Lease) ObserveAnswer(lease *pb.FinderLease, timeMS int64) (isHeld bool) {
	// A renewal postpones the expiry, and a release advances it.
	isReleased := lease.GetExpiresAtMs() < l.expiresAtMS
	switch {
	case lease.GetExpiresAtMs() != l.expiresAtMS:
		l.silentCount, l.hasRestartedCount = 0, false
	case timeMS-l.answeredAtMS >= outageGapMS && !l.hasRestartedCount:
		l.silentCount, l.hasRestartedCount = 0, true
	default:
		l.silentCount++
	}
	l.expiresAtMS, l.answeredAtMS = lease.GetExpiresAtMs(), timeMS
	isExpired, isOwn := l.expiresAtMS <= timeMS, lease.GetHolder() == l.Holder
	isSilent := l.silentCount >= outageAnswerCount || l.silentCount >= silentAnswerCount && !l.hasRestartedCount
	isVacant := lease.GetHolder() == "" || isReleased || isSilent || l.IsHolderUnreachable
	l.isRequested = isOwn || isExpired && isVacant
	return isOwn && !isExpired
}
