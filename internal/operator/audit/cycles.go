package audit

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"sync"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// cycleShardCount keeps 14 streams from contending for one lock.
	cycleShardCount = 32
	// recentVerdictCapacity, for each shard, makes the auditor remember at least
	// the last 1,280,000 concluded submissions.
	recentVerdictCapacity = 40_000
	maxFreeRecords        = 1024
)

// verdict is the part of a submission that is remembered after it concludes.
type verdict struct {
	// reportedStatus is the first final status that a client was told, or UNSPECIFIED.
	reportedStatus pb.CycleStatus
	// fullyClaimed is true once every leg of one attempt is claimed.
	fullyClaimed bool
	// isStreamed is true once the outcome has come from another source than a reply.
	isStreamed bool
	// claimedHashlock is the prefix of the first attempt with a claim, or 0.
	claimedHashlock uint64
}

// submission is kept until its outcome is known and agrees with the ledgers.
type submission struct {
	verdict
	// expectedReplyCount is the number of calls in progress that may return the outcome.
	expectedReplyCount int
	// attempts starts in firstAttempt, which saves an allocation and a cache miss.
	attempts []attempt
	// reportedCycleID and the digests of legs (0 if unknown) are compared with the claimed attempt.
	reportedLegs, submittedLegs fingerprint
	firstAttempt                [1]attempt
	reportedCycleID             string
	id                          string
	firstSeenMS                 int64
	// firstTimeoutMS and finalTimeoutMS come from the terms if any were seen. They
	// and estimatedLedgers come from the submission or the outcome otherwise.
	firstTimeoutMS, finalTimeoutMS int64
	estimatedLedgers               []uint32
}

type cycleShard struct {
	mutex         sync.Mutex
	open          table[*submission]
	concluded     recentMap[verdict]       `checkpoint:"-"`
	outcomeCounts map[pb.CycleStatus]int64 `checkpoint:"-"`
	// freeRecords holds concluded records for reuse.
	freeRecords []*submission `checkpoint:"-"`
}

// cycleAudit joins the ledgers' legs with what clients were told.
type cycleAudit struct {
	config   *Config   `checkpoint:"-"`
	findings *findings `checkpoint:"-"`
	shards   [cycleShardCount]cycleShard
}

func newCycleAudit(config *Config, findings *findings) *cycleAudit {
	audit := &cycleAudit{config: config, findings: findings}
	for index := range audit.shards {
		shard := &audit.shards[index]
		if config.HasWindows {
			shard.concluded.capacity = recentVerdictCapacity
		}
		shard.concluded.source.table = tableVerdicts
		shard.outcomeCounts = map[pb.CycleStatus]int64{}
	}
	return audit
}

// updateSubmission runs update on the record of id, under the lock of its shard.
func (c *cycleAudit) updateSubmission(id string, timeMS int64, update func(*submission, *cycleShard)) {
	key := hashText(id)
	if partition := &c.config.Partition; partition.getOwner(key) != partition.Index {
		return
	}
	shard := &c.shards[key%cycleShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	record := shard.openSubmission(key, id, timeMS)
	update(record, shard)
	c.concludeSubmission(shard, key, record)
}

// openSubmission returns the record of id, whose fingerprint is key, and creates it if needed.
func (s *cycleShard) openSubmission(key fingerprint, id string, timeMS int64) *submission {
	stored, isNew := s.open.findOrAddValue(key)
	if !isNew {
		return *stored
	}
	if last := len(s.freeRecords) - 1; last >= 0 {
		*stored, s.freeRecords = s.freeRecords[last], s.freeRecords[:last]
	} else {
		*stored = &submission{}
	}
	record := *stored
	*record = submission{id: strings.Clone(id), firstSeenMS: timeMS, attempts: record.firstAttempt[:0]}
	record.verdict, _ = s.concluded.getValue(key)
	return record
}

// concludeSubmission reduces record to its verdict if nothing more is expected.
func (c *cycleAudit) concludeSubmission(shard *cycleShard, key fingerprint, record *submission) {
	switch {
	case record.expectedReplyCount > 0:
		return
	case record.isConcluded():
		c.compareClaimedAttempt(record)
		shard.concluded.putValue(key, record.verdict, max(record.firstSeenMS, record.finalTimeoutMS))
	case record.verdict != (verdict{}) || record.firstTimeoutMS != 0 || len(record.attempts) > 0:
		return
	default: // Its only call was rejected.
	}
	shard.open.removeKey(key)
	if len(shard.freeRecords) < maxFreeRecords {
		shard.freeRecords = append(shard.freeRecords, record)
	}
}

// findAttempt returns the first attempt that isMatch accepts, or nil.
func (s *submission) findAttempt(isMatch func(*attempt) bool) *attempt {
	for index := range s.attempts {
		if isMatch(&s.attempts[index]) {
			return &s.attempts[index]
		}
	}
	return nil
}

// listLedgers returns the ledger of each leg, or nil if they are unknown.
func (s *submission) listLedgers() (ledgers []uint32) {
	if len(s.attempts) == 0 {
		return s.estimatedLedgers
	}
	last := &s.attempts[len(s.attempts)-1]
	for _, ledger := range last.ledgers[:last.hopCount] {
		ledgers = append(ledgers, uint32(ledger))
	}
	return ledgers
}

func (s *submission) isConcluded() bool {
	// A stream may trail a reply by more than the window of verdicts, and its copy would then count as a new outcome.
	if !s.isStreamed || s.reportedStatus == pb.CycleStatus_CYCLE_STATUS_PARTIAL ||
		s.reportedStatus == pb.CycleStatus_CYCLE_STATUS_SETTLED && !s.fullyClaimed {
		return false
	}
	return s.findAttempt(func(a *attempt) bool { return !a.isConcluded() }) == nil
}

func (s *submission) isReportedUnsettled() bool {
	return s.reportedStatus == pb.CycleStatus_CYCLE_STATUS_REFUSED ||
		s.reportedStatus == pb.CycleStatus_CYCLE_STATUS_REFUNDED
}

// compareClaimedAttempt checks that what settled is what was submitted and reported.
func (c *cycleAudit) compareClaimedAttempt(record *submission) {
	claimed := record.findAttempt((*attempt).isFullyClaimed)
	if claimed == nil || record.reportedStatus != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		return
	}
	var cycleID [2 * sha256.Size]byte
	hex.Encode(cycleID[:], claimed.hashlock[:])
	if record.reportedCycleID != "" && record.reportedCycleID != string(cycleID[:]) {
		c.findings.addFinding(checkSettledOutcome,
			"submission_id=%q is SETTLED as cycle_id=%s, but cycle_id=%x is claimed",
			record.id, record.reportedCycleID, claimed.hashlock)
	}
	claimedLegs := claimed.hashLegs()
	if cmp.Or(record.reportedLegs, claimedLegs) != claimedLegs ||
		cmp.Or(record.submittedLegs, claimedLegs) != claimedLegs {
		c.findings.addFinding(checkSettledOutcome,
			"submission_id=%q is SETTLED with another amount or other legs than the claimed cycle_id=%x",
			record.id, claimed.hashlock)
	}
}

func (c *cycleAudit) checkUnsettledOutcome(record *submission) {
	if record.isReportedUnsettled() && record.claimedHashlock != 0 {
		c.findings.addFinding(checkUnsettledOutcome, "submission_id=%q is %s, but a leg is claimed", record.id,
			record.reportedStatus)
	}
}

// setSchedule gives record its ledgers and timeouts, unless it has terms.
func (s *submission) setSchedule(legs []*pb.Leg, hopCount int, firstTimeoutMS, staggerMS int64) {
	if len(s.attempts) > 0 {
		return
	}
	if len(legs) > 0 {
		s.estimatedLedgers = make([]uint32, len(legs))
		for index, leg := range legs {
			s.estimatedLedgers[index] = leg.GetLedger()
		}
	}
	s.firstTimeoutMS = firstTimeoutMS
	s.finalTimeoutMS = firstTimeoutMS + int64(max(hopCount, len(s.estimatedLedgers), minHopCount)-1)*staggerMS
}

func (c *cycleAudit) observeSubmission(submitted *pb.CycleSubmission, submittedAtMS int64) {
	c.updateSubmission(submitted.SubmissionId, submittedAtMS, func(record *submission, _ *cycleShard) {
		record.submittedLegs = hashLegs(submitted.Amount, submitted.Legs)
		if record.firstTimeoutMS == 0 {
			firstTimeoutMS := max(submittedAtMS+c.config.FirstTimeoutMS, submitted.DeadlineMs)
			record.setSchedule(submitted.Legs, 0, firstTimeoutMS, c.config.StaggerMS)
		}
	})
}

func (c *cycleAudit) listUnresolved(seenBeforeMS int64) []string {
	var ids []string
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		for _, stored := range shard.open.iterateEntries() {
			record := *stored
			if record.reportedStatus == pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED && record.firstSeenMS < seenBeforeMS {
				ids = append(ids, record.id)
			}
		}
		shard.mutex.Unlock()
	}
	slices.Sort(ids)
	return ids
}
