package audit

import (
	"crypto/sha256"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxQueuedUpdates keeps a legQueue within a core's cache.
const maxQueuedUpdates = 1024

// legQueue holds the transitions of one batch by shard, so that many share one lock and one prefetch.
type legQueue struct {
	updates [cycleShardCount][]legUpdate
	count   int
}

// queueLegUpdate takes an event without a defect.
func (l *ledgerAudit) queueLegUpdate(event *legEvent) {
	terms := event.Terms
	if l.config.beginsBeforeAudit(terms.FirstTimeoutMs) {
		return
	}
	amount, _ := event.getCycleAmount()
	update := legUpdate{
		terms: attemptTerms{
			hashlock: [sha256.Size]byte(terms.Hashlock), digest: event.termsDigest, hopCount: len(terms.Ledgers),
			amount: amount, leaseUntilMS: terms.LeaseUntilMs,
		},
		submissionID: terms.SubmissionId, submissionKey: event.submissionKey,
		payer: event.payer, payee: event.payee, index: int(event.Status.LegIndex), state: event.Status.State,
		firstTimeoutMS: terms.FirstTimeoutMs, finalTimeoutMS: getFinalTimeoutMS(terms),
		isTimelyClaim: event.Status.State == pb.LegState_LEG_STATE_CLAIMED && !isRelayed(event) &&
			l.timeMS < terms.FirstTimeoutMs,
		isCompletion: isCompletion(event),
	}
	update.terms.isGuarded = terms.RefundGuard
	for index, ledger := range terms.Ledgers {
		update.terms.ledgers[index] = uint8(ledger)
	}
	updates := &l.queue.updates[update.submissionKey%cycleShardCount]
	*updates = append(*updates, update)
	l.queue.count++
	if l.queue.count == maxQueuedUpdates {
		l.joinQueuedLegs()
	}
}

func (l *ledgerAudit) joinQueuedLegs() {
	if l.queue.count == 0 {
		return
	}
	for offset := range uint32(cycleShardCount) {
		// Each ledger starts at another shard, so that they do not queue behind each other.
		index := (l.ledger + offset) % cycleShardCount
		updates, partition := l.queue.updates[index], &l.config.Partition
		if len(updates) == 0 {
			continue
		}
		if owner := partition.getOwner(fingerprint(index)); owner == partition.Index {
			l.cycles.joinLegs(updates, l.cursor, l.timeMS)
		} else {
			partition.Forward(owner, encodeLegUpdates(updates, l.cursor, l.timeMS))
		}
		l.queue.updates[index] = updates[:0]
	}
	l.queue.count = 0
}

// joinLegs takes at least one update, all of one shard and from the batch at cursor and timeMS.
func (c *cycleAudit) joinLegs(updates []legUpdate, cursor uint64, timeMS int64) {
	shard := &c.shards[updates[0].submissionKey%cycleShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	for chunk := range slices.Chunk(updates, chunkSize) {
		shard.prefetchSubmissions(chunk)
		for index := range chunk {
			update := &chunk[index]
			record := shard.openSubmission(update.submissionKey, update.submissionID, timeMS)
			c.observeLeg(record, update, cursor)
			c.concludeSubmission(shard, update.submissionKey, record)
		}
	}
}

// prefetchSubmissions loads what the checks of at most chunkSize updates will read.
func (s *cycleShard) prefetchSubmissions(updates []legUpdate) {
	keys := make([]fingerprint, 0, chunkSize)
	for index := range updates {
		keys = append(keys, updates[index].submissionKey)
	}
	s.open.prefetchKeys(keys)
	var records [chunkSize]*submission
	recordCount, newKeys := 0, keys[:0]
	for _, key := range keys {
		if record, found := s.open.getValue(key); found {
			records[recordCount] = record
			recordCount++
		} else {
			newKeys = append(newKeys, key)
		}
	}
	var sum fingerprint
	for _, record := range records[:recordCount] {
		first := &record.firstAttempt[0]
		sum += fingerprint(record.claimedHashlock) + record.reportedLegs + first.digest + fingerprint(first.states[0]) +
			first.payers[maxHopCount-1] + first.payees[maxHopCount-1] + fingerprint(first.claimCursors[maxHopCount-1])
	}
	s.open.prefetchSum = sum
	s.concluded.prefetchKeys(newKeys)
}

func (c *cycleAudit) observeLeg(record *submission, update *legUpdate, cursor uint64) {
	prefix := update.terms.getHashlockPrefix()
	if record.fullyClaimed && record.claimedHashlock == prefix {
		c.findings.addFinding(checkLegTransition, "%s goes to %s after the whole cycle was claimed",
			update.describeLeg(), update.state)
		return
	}
	current := record.findOrAddAttempt(update)
	if update.index >= current.hopCount {
		c.findings.addFinding(checkRing, "%s is beyond the hop_count=%d of an earlier leg",
			update.describeLeg(), current.hopCount)
		return
	}
	current.observeLeg(update, cursor, c.findings)
	if update.state != pb.LegState_LEG_STATE_CLAIMED {
		return
	}
	if record.claimedHashlock == 0 {
		record.claimedHashlock = prefix
		c.checkUnsettledOutcome(record)
	} else if record.claimedHashlock != prefix && current.claimedCount == 1 {
		c.findings.addFinding(checkSingleAttempt, "submission_id=%q has claims in a second attempt, cycle_id=%x",
			record.id, current.hashlock)
	}
	record.fullyClaimed = record.fullyClaimed || current.isFullyClaimed()
}

func (s *submission) findOrAddAttempt(update *legUpdate) *attempt {
	for index := range s.attempts {
		if s.attempts[index].hashlock == update.terms.hashlock {
			return &s.attempts[index]
		}
	}
	s.firstTimeoutMS, s.finalTimeoutMS = update.firstTimeoutMS, update.finalTimeoutMS
	s.attempts = append(s.attempts, attempt{attemptTerms: update.terms})
	return &s.attempts[len(s.attempts)-1]
}
