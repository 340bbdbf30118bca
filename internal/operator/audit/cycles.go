package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"sync"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// cycleShardCount keeps 14 streams from contending for one lock.
	cycleShardCount = 64
	// recentVerdictCapacity, for each shard, makes the auditor remember at least
	// the last 896,000 concluded submissions.
	recentVerdictCapacity = 14_000
)

// verdict is the part of a submission that is remembered after it concludes.
type verdict struct {
	// reportedStatus is the first final status that a client was told, or UNSPECIFIED.
	reportedStatus pb.CycleStatus
	// fullyClaimed is true once every leg of one attempt is claimed.
	fullyClaimed bool
	// claimedHashlock is the prefix of the first attempt with a claim, or 0.
	claimedHashlock uint64
}

// submission is kept until its outcome is known and agrees with the ledgers.
type submission struct {
	verdict
	id          string
	firstSeenMS int64
	attempts    []*attempt
	// ledgers, firstTimeoutMS and finalTimeoutMS come from the terms if any
	// were seen, and are estimated from the submission otherwise.
	ledgers                        []uint32
	firstTimeoutMS, finalTimeoutMS int64
	// reportedCycleID and the digests of legs (0 if unknown) are compared with the
	// claimed attempt.
	reportedCycleID             string
	reportedLegs, submittedLegs fingerprint
}

type cycleShard struct {
	mutex         sync.Mutex
	open          map[fingerprint]*submission
	concluded     recentMap[verdict]
	outcomeCounts map[pb.CycleStatus]int64
}

// cycleAudit joins the ledgers' legs with what clients were told.
type cycleAudit struct {
	config   *Config
	findings *findings
	shards   [cycleShardCount]cycleShard
}

func newCycleAudit(config *Config, findings *findings) *cycleAudit {
	audit := &cycleAudit{config: config, findings: findings}
	for index := range audit.shards {
		shard := &audit.shards[index]
		shard.open = map[fingerprint]*submission{}
		shard.concluded = newRecentMap[verdict](recentVerdictCapacity)
		shard.outcomeCounts = map[pb.CycleStatus]int64{}
	}
	return audit
}

// updateSubmission runs update on the record of id, which it creates if needed
// and reduces to its verdict once nothing more is expected.
func (c *cycleAudit) updateSubmission(id string, timeMS int64, update func(*submission, *cycleShard)) {
	key := hashText(id)
	shard := &c.shards[key%cycleShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	record := shard.open[key]
	if record == nil {
		record = &submission{id: id, firstSeenMS: timeMS}
		record.verdict, _ = shard.concluded.get(key)
		shard.open[key] = record
	}
	update(record, shard)
	if record.isConcluded() {
		c.compareClaimedAttempt(record)
		delete(shard.open, key)
		shard.concluded.put(key, record.verdict)
	}
}

func (s *submission) isConcluded() bool {
	if s.reportedStatus == pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED || s.reportedStatus == pb.CycleStatus_CYCLE_STATUS_PARTIAL ||
		s.reportedStatus == pb.CycleStatus_CYCLE_STATUS_SETTLED && !s.fullyClaimed {
		return false
	}
	return !slices.ContainsFunc(s.attempts, func(a *attempt) bool { return !a.isConcluded() })
}

func (s *submission) isReportedUnsettled() bool {
	return s.reportedStatus == pb.CycleStatus_CYCLE_STATUS_REFUSED || s.reportedStatus == pb.CycleStatus_CYCLE_STATUS_REFUNDED
}

// compareClaimedAttempt checks that what settled is what was submitted and reported.
func (c *cycleAudit) compareClaimedAttempt(record *submission) {
	index := slices.IndexFunc(record.attempts, (*attempt).isFullyClaimed)
	if index < 0 || record.reportedStatus != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		return
	}
	claimed := record.attempts[index]
	var cycleID [2 * sha256.Size]byte
	hex.Encode(cycleID[:], claimed.terms.Hashlock)
	if record.reportedCycleID != "" && record.reportedCycleID != string(cycleID[:]) {
		c.findings.addFinding(checkSettledOutcome, "submission_id=%q is SETTLED as cycle_id=%s, but cycle_id=%x is claimed",
			record.id, record.reportedCycleID, claimed.terms.Hashlock)
	}
	legs := claimed.legs[:claimed.getHopCount()]
	if slices.Contains(legs, nil) {
		return // A leg was claimed twice, which is already reported.
	}
	claimedLegs := hashLegs(claimed.terms.Amount, legs)
	if cmp.Or(record.reportedLegs, claimedLegs) != claimedLegs || cmp.Or(record.submittedLegs, claimedLegs) != claimedLegs {
		c.findings.addFinding(checkSettledOutcome, "submission_id=%q is SETTLED with another amount or other legs than the claimed cycle_id=%x",
			record.id, claimed.terms.Hashlock)
	}
}

func (c *cycleAudit) observeLeg(event *pb.LegEvent, cursor uint64, timeMS int64) {
	terms := event.Terms
	if c.config.beginsBeforeAudit(terms.FirstTimeoutMs) {
		return
	}
	c.updateSubmission(terms.SubmissionId, timeMS, func(record *submission, _ *cycleShard) {
		prefix := getHashlockPrefix(terms.Hashlock)
		if record.fullyClaimed && record.claimedHashlock == prefix {
			c.findings.addFinding(checkLegTransition, "%s goes to %s after the whole cycle was claimed", describeLeg(event), event.Status.State)
			return
		}
		current := record.findOrAddAttempt(terms)
		if int(event.Status.LegIndex) >= current.getHopCount() {
			c.findings.addFinding(checkRing, "%s is beyond the hop_count=%d of an earlier leg", describeLeg(event), current.getHopCount())
			return
		}
		current.observeLeg(event, cursor, c.findings)
		if event.Status.State != pb.LegState_LEG_STATE_CLAIMED {
			return
		}
		if record.claimedHashlock == 0 {
			record.claimedHashlock = prefix
			c.checkUnsettledOutcome(record)
		} else if record.claimedHashlock != prefix && current.claimedCount == 1 {
			c.findings.addFinding(checkSingleAttempt, "submission_id=%q has claims in a second attempt, cycle_id=%x", record.id, terms.Hashlock)
		}
		record.fullyClaimed = record.fullyClaimed || current.isFullyClaimed()
	})
}

func (s *submission) findOrAddAttempt(terms *pb.SwapTerms) *attempt {
	for _, known := range s.attempts {
		if bytes.Equal(known.terms.Hashlock, terms.Hashlock) {
			return known
		}
	}
	s.ledgers, s.firstTimeoutMS, s.finalTimeoutMS = terms.Ledgers, terms.FirstTimeoutMs, getFinalTimeoutMS(terms)
	s.attempts = append(s.attempts, &attempt{terms: terms})
	return s.attempts[len(s.attempts)-1]
}

func (c *cycleAudit) checkUnsettledOutcome(record *submission) {
	if record.isReportedUnsettled() && record.claimedHashlock != 0 {
		c.findings.addFinding(checkUnsettledOutcome, "submission_id=%q is %s, but a leg is claimed", record.id, record.reportedStatus)
	}
}

// setSchedule gives record its ledgers and timeouts, unless it has terms.
func (s *submission) setSchedule(legs []*pb.Leg, hopCount int, firstTimeoutMS, staggerMS int64) {
	if len(s.attempts) > 0 {
		return
	}
	if len(legs) > 0 {
		s.ledgers = make([]uint32, len(legs))
		for index, leg := range legs {
			s.ledgers[index] = leg.GetLedger()
		}
	}
	s.firstTimeoutMS = firstTimeoutMS
	s.finalTimeoutMS = firstTimeoutMS + int64(max(hopCount, len(s.ledgers), minHopCount)-1)*staggerMS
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
		for _, record := range shard.open {
			if record.reportedStatus == pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED && record.firstSeenMS < seenBeforeMS {
				ids = append(ids, record.id)
			}
		}
		shard.mutex.Unlock()
	}
	slices.Sort(ids)
	return ids
}
