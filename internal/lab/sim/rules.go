package sim

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxScannedAttempts is the size of a Cluster's run from which S4 and S5 are not
// checked. Each costs a scan of all attempts for each entry.
const maxScannedAttempts = 200

// attempt holds the committed facts about one swap.
type attempt struct {
	// record is the shard's latest version of it.
	record                *pb.CycleRecord
	isRevealed, isAborted bool
	legStates             []pb.LegState
	// The first claim, which every other ledger must learn, or 0.
	revealLedger uint32
	revealTimeMS int64
	// relayedAtMS has the time of each further claim that is no follow-up, by ledger.
	relayedAtMS map[uint32]int64
}

func (a *attempt) countLegs(state pb.LegState) (count int) {
	for _, actual := range a.legStates {
		if actual == state {
			count++
		}
	}
	return count
}

// rules checks the safety rules S1 to S7 at the moment when each could be
// broken. Package audit checks their consequences, the five promises.
type rules struct {
	world *world
	// attempts is in the order of their first commit.
	attempts     []*attempt
	byHashlock   map[string]*attempt
	bySubmission map[string][]*attempt
	// lostCounts has the length of each prefix in bySubmission that a rollback has removed from its shard.
	// The ledgers still have the legs of those attempts.
	lostCounts map[string]int
	// confidential holds the attempts of which no leg is claimed.
	confidential []*attempt
	outcomeRules
	hintRules
	transferIDs map[string]bool
}

func newRules(w *world) *rules {
	return &rules{
		world:        w,
		byHashlock:   map[string]*attempt{},
		bySubmission: map[string][]*attempt{},
		lostCounts:   map[string]int{},
		outcomeRules: newOutcomeRules(),
		hintRules:    hintRules{hintedPosts: map[hintedEntry][]wire.PostHint{}, postedIDs: map[postedID]bool{}},
		transferIDs:  map[string]bool{},
	}
}

func (r *rules) getAttempt(hashlock []byte) *attempt {
	found := r.byHashlock[string(hashlock)]
	if found == nil {
		r.world.failRun("S2", "hashlock=%x is in use before its shard has committed it", hashlock)
	}
	return found
}

// listRetainedAttempts returns the attempts of submissionID that no rollback has removed from their shard.
func (r *rules) listRetainedAttempts(submissionID string) []*attempt {
	return r.bySubmission[submissionID][r.lostCounts[submissionID]:]
}

func (r *rules) getLastRecord(submissionID string) *pb.CycleRecord {
	if attempts := r.listRetainedAttempts(submissionID); len(attempts) > 0 {
		return attempts[len(attempts)-1].record
	}
	return nil
}

// forgetDecisions follows a rollback of every replica of the shard, which S2 cannot survive.
// The shard has lost each submission that began after the first keptCount attempts, and may admit it again.
func (r *rules) forgetDecisions(keptCount int) {
	for _, a := range r.attempts[keptCount:] {
		if terms := a.record.GetTerms(); terms.GetAttempt() == 0 {
			id := terms.GetSubmissionId()
			r.lostCounts[id] = len(r.bySubmission[id])
		}
	}
	for _, a := range r.attempts {
		a.isRevealed, a.isAborted = false, false
	}
}

func (r *rules) isTooLargeToScan() bool {
	return r.world.isTestDriven && len(r.attempts) > maxScannedAttempts
}

func (r *rules) findAttemptOfSecret(secret []byte) *attempt {
	hashlock := sha256.Sum256(secret)
	return r.byHashlock[string(hashlock[:])]
}

// observeRecord takes each committed version of a shard's record.
func (r *rules) observeRecord(record *pb.CycleRecord) {
	terms := record.GetTerms()
	id := terms.GetSubmissionId()
	r.observeStart(id)
	current := r.byHashlock[string(terms.GetHashlock())]
	if current == nil {
		retained := r.listRetainedAttempts(id)
		if int(terms.GetAttempt()) != len(retained) {
			r.world.failRun("S7", "submission_id=%s begins attempt=%d after %d attempts",
				id, terms.GetAttempt(), len(retained))
		}
		for _, superseded := range retained {
			r.recordDecision(superseded, false)
		}
		current = &attempt{legStates: make([]pb.LegState, len(record.GetLegs())), relayedAtMS: map[uint32]int64{}}
		r.byHashlock[string(terms.GetHashlock())] = current
		r.bySubmission[id] = append(r.bySubmission[id], current)
		r.attempts, r.confidential = append(r.attempts, current), append(r.confidential, current)
	}
	current.record = record
	switch record.GetPhase() {
	case pb.CyclePhase_CYCLE_PHASE_REVEALED:
		if !current.isRevealed {
			r.world.triggerRevealFault(terms)
		}
		r.recordDecision(current, true)
	case pb.CyclePhase_CYCLE_PHASE_ABORTED:
		r.recordDecision(current, false)
	}
}

func (r *rules) recordDecision(a *attempt, isReveal bool) {
	a.isRevealed, a.isAborted = a.isRevealed || isReveal, a.isAborted || !isReveal
	if a.isRevealed && a.isAborted {
		r.world.failRun("S2", "submission_id=%s has both REVEAL and ABORT for one attempt",
			a.record.GetTerms().GetSubmissionId())
	}
}

// checkCoordinatorCall runs when a driver sends commands to a ledger.
func (r *rules) checkCoordinatorCall(ledger uint32, commands []wire.Command) {
	for index := range commands {
		command, id := &commands[index], commands[index].Terms.SubmissionID
		if r.world.isTestDriven {
			r.checkCurrentCommand(command)
		}
		if command.Kind == wire.CommandCancel && !r.getAttempt(command.Terms.Hashlock[:]).isAborted &&
			!r.hasFailedReveal(&command.Terms) {
			r.world.failRun("S2", "submission_id=%s is cancelled before ABORT has committed", id)
		}
		if command.Kind != wire.CommandClaim {
			continue
		}
		a := r.findAttemptOfSecret(command.Secret[:])
		if a == nil || !a.isRevealed {
			r.world.failRun("S2", "the secret of submission_id=%s is sent before REVEAL has committed", id)
		}
		terms := a.record.GetTerms()
		isLastLedger := ledger == terms.GetLedgers()[len(terms.GetLedgers())-1]
		if a.revealLedger == 0 &&
			(command.NotAfterMS != terms.GetFirstTimeoutMs() || command.FollowUp ||
				!isLastLedger && !terms.GetRefundGuard()) {
			r.world.failRun("S3",
				"submission_id=%s has no committed claim, "+
					"and its secret goes to ledger=%d with not_after_ms=%d, follow_up=%t",
				terms.GetSubmissionId(), ledger, command.NotAfterMS, command.FollowUp)
		}
	}
}

// hasFailedReveal reports whether a guarded attempt is revealed, and has reached its
// first timeout on each of its ledgers without a claim, so that none can follow.
func (r *rules) hasFailedReveal(terms *wire.Terms) bool {
	a := r.getAttempt(terms.Hashlock[:])
	return a.isRevealed && terms.RefundGuard && a.revealLedger == 0 &&
		!slices.ContainsFunc(terms.GetLedgers(), func(ledger uint8) bool {
			return r.world.ledgers[ledger-1].reference.timeMS < terms.FirstTimeoutMS
		})
}

// checkCurrentCommand holds for a driver that has seen every commit of its shard.
func (r *rules) checkCurrentCommand(command *wire.Command) {
	switch terms := &command.Terms; {
	case command.Kind == wire.CommandReserve && command.WaitUntilMS != 0:
		states := r.getAttempt(terms.Hashlock[:]).legStates
		if isRepeated := states[command.LegIndex] != pb.LegState_LEG_STATE_UNSPECIFIED; !isRepeated {
			r.checkHeldLegs(command, true)
		}
	case command.Kind == wire.CommandClaim:
		record := r.getLastRecord(terms.SubmissionID)
		if record.GetPhase() != pb.CyclePhase_CYCLE_PHASE_REVEALED ||
			!bytes.Equal(record.GetSecret(), command.Secret[:]) {
			r.world.failRun("S2", "the secret of submission_id=%s is sent in phase=%s",
				terms.SubmissionID, record.GetPhase())
		}
	case command.Kind == wire.CommandCancel && !r.hasFailedReveal(terms):
		record := r.getLastRecord(terms.SubmissionID)
		phase, isSuperseded := record.GetPhase(), uint32(terms.Attempt) < record.GetTerms().GetAttempt()
		isAborted := phase == pb.CyclePhase_CYCLE_PHASE_ABORTED || phase == pb.CyclePhase_CYCLE_PHASE_CANCELLING
		if command.Superseded != isSuperseded || !isAborted && !isSuperseded {
			r.world.failRun("S2", "attempt=%d of submission_id=%s is cancelled while attempt=%d has phase=%s",
				terms.Attempt, terms.SubmissionID, record.GetTerms().GetAttempt(), phase)
		}
	}
}

// checkSecrecy requires that output has no secret of a swap without a claimed leg.
func (r *rules) checkSecrecy(source string, output []byte) {
	if r.isTooLargeToScan() {
		return
	}
	for _, a := range r.confidential {
		if bytes.Contains(output, a.record.GetSecret()) {
			r.world.failRun("S4", "%s the secret of submission_id=%s, of which no leg is claimed",
				source, a.record.GetTerms().GetSubmissionId())
		}
	}
}

// observeLedgerEntry takes each committed entry of a ledger.
func (r *rules) observeLedgerEntry(
	ledger uint32, entry *machine.Entry, responses [][]byte, batch *pb.LedgerEventBatch,
) {
	w := r.world
	r.checkHintedPosts(ledger, entry.Index, batch)
	for _, event := range batch.GetEvents() {
		if transfer := event.GetTransfer(); transfer != nil {
			if r.transferIDs[transfer.GetRequestId()] {
				w.failRun("S7", "request_id=%s transfers twice", transfer.GetRequestId())
			}
			r.transferIDs[transfer.GetRequestId()] = true
		}
		if leg := event.GetLeg(); leg != nil {
			r.observeLeg(ledger, event.GetTimeMs(), leg)
		}
	}
	for requestIndex, request := range entry.Requests {
		results := w.decodeResults(request.Payload, responses[requestIndex])
		for index, command := range w.decodeCommands(request.Payload) {
			r.checkResult(ledger, &command, results[index], entry.TimeMS)
		}
	}
}

func (r *rules) observeLeg(ledger uint32, timeMS int64, event *pb.LegEvent) {
	a, status := r.getAttempt(event.GetTerms().GetHashlock()), event.GetStatus()
	isFirstClaim := status.GetState() == pb.LegState_LEG_STATE_CLAIMED && a.revealLedger == 0
	a.legStates[status.GetLegIndex()] = status.GetState()
	if isFirstClaim {
		a.revealLedger, a.revealTimeMS = ledger, timeMS
	}
	if isFirstClaim && !r.isTooLargeToScan() {
		r.confidential = slices.DeleteFunc(r.confidential, func(other *attempt) bool { return other == a })
	}
	if event.GetCause() != pb.ReleaseCause_RELEASE_CAUSE_UNSPECIFIED {
		r.world.statistics[status.GetState().String()+" by "+event.GetCause().String()]++
	}
}

func (r *rules) observeClaim(ledger uint32, command *wire.Command, result *pb.LedgerResult, timeMS int64) {
	switch a := r.findAttemptOfSecret(command.Secret[:]); {
	case a == nil:
	case a.revealLedger == 0:
		r.world.statistics["rejected reveals"]++
	case command.FollowUp || ledger == a.revealLedger || result.GetDuplicate():
	case result.GetError() == nil:
		a.relayedAtMS[ledger] = timeMS
		r.world.statistics["parallel reveals"]++
	case result.GetError().GetCode() == pb.ErrorCode_ERROR_CODE_EXPIRED:
		r.world.statistics["parallel reveals that expired"]++
	}
}

func (r *rules) checkResult(ledger uint32, command *wire.Command, result *pb.LedgerResult, timeMS int64) {
	if command.Kind == wire.CommandClaim {
		r.observeClaim(ledger, command, result, timeMS)
	}
	legs := result.GetLegs()
	if len(legs) == 0 || command.Kind != wire.CommandReserve || legs[0].GetState() != pb.LegState_LEG_STATE_QUEUED {
		return
	}
	r.world.statistics["queued reservations"]++
	if timeMS >= command.Terms.FirstTimeoutMS {
		r.world.failRun("S1", "submission_id=%s still waits at its first timeout", command.Terms.SubmissionID)
	}
	r.checkHeldLegs(command, false)
}

// checkHeldLegs requires that a cycle holds no later payer while reserve may wait.
func (r *rules) checkHeldLegs(reserve *wire.Command, includesOwnPayer bool) {
	id, payer := reserve.Terms.SubmissionID, reserve.Payer
	for _, a := range r.bySubmission[id] {
		for index, state := range a.legStates {
			isHeld := state == pb.LegState_LEG_STATE_RESERVED || state == pb.LegState_LEG_STATE_LOCKED
			holder := a.record.GetLegs()[index].GetPayer()
			if isHeld && (holder > payer || includesOwnPayer && holder == payer) {
				r.world.failRun("S1", "submission_id=%s waits for payer=%s while it holds payer=%s", id, payer, holder)
			}
		}
	}
}

// checkWatermark requires that ledger has applied every reveal that source made
// before watermarkMS.
func (r *rules) checkWatermark(ledger, source uint32, watermarkMS int64) {
	if sourceTimeMS := r.world.ledgers[source-1].reference.timeMS; watermarkMS > sourceTimeMS {
		r.world.failRun("S5", "ledger=%d has watermark_ms=%d of ledger=%d, whose clock is at %d",
			ledger, watermarkMS, source, sourceTimeMS)
	}
	if r.isTooLargeToScan() {
		return
	}
	for _, a := range r.attempts {
		revealTimeMS, isRelayed := a.relayedAtMS[source]
		if a.revealLedger == source {
			revealTimeMS, isRelayed = a.revealTimeMS, true
		}
		if !isRelayed || revealTimeMS >= watermarkMS {
			continue
		}
		for index, leg := range a.record.GetLegs() {
			if leg.GetLedger() == ledger && a.legStates[index] == pb.LegState_LEG_STATE_LOCKED {
				r.world.failRun("S5",
					"ledger=%d has watermark_ms=%d of ledger=%d and has not applied the reveal of submission_id=%s",
					ledger, watermarkMS, source, a.record.GetTerms().GetSubmissionId())
			}
		}
	}
}
