package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/succession"
)

const (
	// rateWindow is the time constant of the moving averages.
	rateWindow = time.Second
	// A follower requests throttling once its backlog has grown by what it applies in maxBacklogGrowth, which keeps it
	// ready, and by minThrottledBytes.
	maxBacklogGrowth  = 1500 * time.Millisecond
	minThrottledBytes = 4 << 20
	// backlogSurcharge is the share of its rate by which a throttled follower reduces an earlier backlog.
	backlogSurcharge = 1.0 / 16
	// A follower that is slower than minRelativeRate of its log, or has finished no entry for
	// maxApplySilence, has failed. It requests nothing, and the group carries on without it.
	minRelativeRate = 0.5
	maxApplySilence = 200 * time.Millisecond
	// retainedGrowthShare is the part of the limit that such a follower still counts.
	retainedGrowthShare = 0.9
	// maxGrowthShare of the limit is counted at most. A follower whose requests were ignored, while the others kept
	// up, then only asks not to fall further behind.
	maxGrowthShare = 1.25
	// maxThrottledShare bounds the share of the time for which a follower stops new work. Clients resend what was
	// refused, so the share that is needed exceeds the follower's deficit.
	maxThrottledShare = 0.75
	// The average of that share stays above recentThrottlingShare for about 2 s after the last request.
	recentThrottlingShare = 0.05
	// throttleDuration is the effect of one request. It exceeds the interval between requests.
	throttleDuration = fencedQuestionInterval * 3 / 2
)

// backlog measures the entries that wait for a member's Applier. See journal/measurements/failover-under-load.md.
type backlog struct {
	// queuedBytes have been released and not applied.
	queuedBytes int
	// releaseTimes has an element for each of those entries.
	releaseTimes []time.Duration
	// waits and busyTime cover the present round of the delayMeter, the latter up to progressAt.
	waits    succession.QueueMeter
	busyTime time.Duration
	// progressAt is the last time at which an entry was applied or none was queued.
	progressAt time.Duration
	// growthBytes is the growth of the backlog since the member was last idle or catching up.
	growthBytes float64

	// These are moving sums over rateWindow, as of updatedAt.
	receivedBytes, appliedBytes, throttledShare float64
	updatedAt                                   time.Duration
	// requestsThrottling is the decision at updatedAt.
	requestsThrottling bool
}

// countEntryBytes measures the work of applying entries, which compression does not reduce.
func countEntryBytes(entries ...*raftpb.Entry) (bytes int) {
	for _, entry := range entries {
		bytes += getDecompressedSize(entry.GetData()) + entryOverheadBytes
	}
	return bytes
}

// decaySums brings the moving sums to now.
func (b *backlog) decaySums(now time.Duration) {
	weight := min(float64(now-b.updatedAt)/float64(rateWindow), 1)
	b.receivedBytes *= 1 - weight
	b.appliedBytes *= 1 - weight
	b.throttledShare *= 1 - weight
	if b.requestsThrottling {
		b.throttledShare += weight
	}
	b.updatedAt = now
}

func (b *backlog) observeAppend(now time.Duration, message *raftpb.Message) {
	b.decaySums(now)
	bytes := float64(countEntryBytes(message.GetEntries()...))
	b.receivedBytes += bytes
	b.growthBytes += bytes * (1 + backlogSurcharge)
	// Entries that are committed already are the catch-up of a member that was absent. Throttling would not slow them.
	if message.GetIndex() < message.GetCommit() {
		b.growthBytes = 0
	}
}

func (b *backlog) observeRelease(now time.Duration, entry *raftpb.Entry) {
	if b.queuedBytes == 0 {
		b.progressAt = now
	}
	b.queuedBytes += countEntryBytes(entry)
	b.releaseTimes = append(b.releaseTimes, now)
}

func (b *backlog) observeApplied(now time.Duration, entries []*raftpb.Entry) {
	b.decaySums(now)
	bytes := countEntryBytes(entries...)
	for range entries {
		b.waits.ObserveInput(now - popFront(&b.releaseTimes))
	}
	b.queuedBytes, b.busyTime, b.progressAt = b.queuedBytes-bytes, b.busyTime+now-b.progressAt, now
	b.appliedBytes += float64(bytes)
	b.growthBytes = max(b.growthBytes-float64(bytes), 0)
}

// finishRound returns the backlog and the busy share of a round that has lasted roundLength.
func (b *backlog) finishRound(roundLength time.Duration) (wait time.Duration, busyShare float64) {
	busyShare, b.busyTime = min(float64(b.busyTime)/float64(roundLength), 1), 0
	return b.waits.FinishRound(), busyShare
}

// GetApplyWait returns the time for which the oldest unapplied entry has been due.
func (c *Core) GetApplyWait(now Instant) time.Duration {
	if len(c.backlog.releaseTimes) == 0 {
		return 0
	}
	return now.Monotonic - c.backlog.releaseTimes[0]
}

// updateThrottling decides whether the member asks its leader to refuse new work.
func (c *Core) updateThrottling() {
	b, now := &c.backlog, c.now.Monotonic
	b.decaySums(now)
	limitBytes := max(b.appliedBytes*float64(maxBacklogGrowth)/float64(rateWindow), minThrottledBytes)
	isTooSlow := b.appliedBytes < minRelativeRate*b.receivedBytes
	switch {
	case b.queuedBytes == 0 || c.IsFenced() || c.leadership.isLeading:
		b.growthBytes = 0
	case isTooSlow && b.throttledShare < recentThrottlingShare:
		// The rates are noisy, most of all when clients resend what throttling has refused. Forgetting all of the
		// growth at each dip would let a slow follower fall behind.
		b.growthBytes = min(b.growthBytes, retainedGrowthShare*limitBytes)
	}
	// The surcharge alone must not throttle for a follower that is never idle, but has a short queue.
	b.growthBytes = min(b.growthBytes, maxGrowthShare*min(limitBytes, float64(b.queuedBytes)))
	b.requestsThrottling = b.growthBytes > limitBytes && !isTooSlow && now-b.progressAt < maxApplySilence &&
		b.throttledShare < maxThrottledShare
}

// getCampaignDelay returns the time that the member needed for its queued entries at its recent rate, up to the
// election timeout. It would serve nobody meanwhile, so a member that is up to date campaigns first. Until the first
// leader of a cold start, every member has a backlog.
func (c *Core) getCampaignDelay() time.Duration {
	b := &c.backlog
	if b.queuedBytes < minOverloadBytes || c.election.leaderID == raft.None {
		return 0
	}
	delay := float64(rateWindow) * float64(b.queuedBytes) / max(b.appliedBytes, 1)
	return time.Duration(min(delay, float64(c.config.ElectionTimeout)))
}
