package core

import (
	"slices"
	"time"
)

const (
	// minRoundLength is less than any interval between two periodic questions. Additional questions start no round.
	minRoundLength = unfencedQuestionInterval - idleInterval
	// The shortest round trip rises by this in each round, so that a longer route stops counting as a delay.
	roundTripRise = 100 * time.Microsecond
)

// delayMeter measures, in rounds of about a second, how much slower the member would commit than its distance from
// the others requires. Leaders and followers measure in the same way, from the periodic questions.
type delayMeter struct {
	startedAt time.Duration
	// dueAt is the planned time of the next question. lateness is that of the question that started the round.
	dueAt, lateness time.Duration
	// writeDuration is that of the last log write.
	writeDuration time.Duration

	// These are the results of the last complete round.
	delay, applyWait time.Duration
	busyShare        float64
	reachedCount     int
	driverBusyShare  float64
	// driverBusyTime is the total at startedAt.
	driverBusyTime time.Duration
}

// peerDelay is one peer's part of a delayMeter.
type peerDelay struct {
	minRoundTrip time.Duration
	// excess is the wait for the round's first answer, less minRoundTrip. It is valid if isAnswered.
	excess     time.Duration
	isAnswered bool
}

func (d *peerDelay) observeAnswer(now, askedAt, roundStartedAt time.Duration) {
	if roundTrip := now - askedAt; d.minRoundTrip == 0 || roundTrip < d.minRoundTrip {
		d.minRoundTrip = roundTrip
	}
	if !d.isAnswered && askedAt >= roundStartedAt {
		d.excess, d.isAnswered = now-roundStartedAt-d.minRoundTrip, true
	}
}

// startDelayRound follows each question. It reports whether that has completed a round. The delay is the sum of the
// timer's lateness (CPU), the excess of a quorum's answers (links and CPU) and the duration of a log write (disk).
func (c *Core) startDelayRound() bool {
	m, now := &c.delayMeter, c.now.Monotonic
	lateness := max(now-m.dueAt, 0)
	m.dueAt = c.fence.nextQuestionAt
	if now-m.startedAt < minRoundLength {
		return false
	}
	excesses := []time.Duration{0}
	m.reachedCount = 0
	for _, other := range c.peers {
		d := &other.delay
		if d.isAnswered {
			m.reachedCount++
			d.minRoundTrip += roundTripRise
		} else {
			d.excess = now - m.startedAt
		}
		excesses, d.isAnswered = append(excesses, d.excess), false
	}
	slices.Sort(excesses)
	m.delay = m.lateness + excesses[c.config.MemberCount/2] + max(m.writeDuration, c.progress.getWriteWait(now))
	m.applyWait, m.busyShare = c.backlog.finishRound(now - m.startedAt)
	if c.config.Driver != nil {
		busyTime := c.config.Driver.GetBusyTime()
		m.driverBusyShare, m.driverBusyTime = min(float64(busyTime-m.driverBusyTime)/float64(now-m.startedAt), 1), busyTime
	}
	m.startedAt, m.lateness = now, lateness
	return true
}
