// Package audit recomputes the five promises from what is visible outside the
// system: the ledgers' event streams, their final accounts, and what clients
// were told. It performs no I/O and shares no code with the state machines.
//
// Memory is proportional to open state (accounts, open obligations, cycles in
// flight, unmatched acknowledgements) plus a fingerprint of each finished ID.
// See also Config.HasWindows and Resume.
//
// All times are Unix milliseconds. Every method may be called concurrently,
// provided that the batches of one ledger arrive in order.
package audit

import (
	"cmp"
	"sync"
	"sync/atomic"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The auditor restates the protocol's constants instead of importing them, so
// that a wrong value in the implementation fails the audit.
const (
	issuer = "$issuer"
	supply = int64(1) << 62

	minHopCount = 2
	maxHopCount = 8

	// MaxLedgerCount is the number of ledgers to which a cluster can grow.
	MaxLedgerCount = 64

	// releaseBoundMS is the time after a cycle's final timeout by which its
	// escrows are released and its outcome is known.
	releaseBoundMS = 30_000

	defaultFirstTimeoutMS = 30_000
	defaultStaggerMS      = 30_000
)

// Config describes the audited cluster. Callbacks are optional. They run on the
// goroutines that feed the auditor, concurrently, and must not call it.
type Config struct {
	// LedgerCount is the number of ledgers, which are numbered from 1. See also ObserveLedgerCount.
	LedgerCount int
	// FirstTimeoutMS and StaggerMS bound the outcome of a submission whose
	// terms never became visible. 0 selects the protocol's default.
	FirstTimeoutMS int64
	StaggerMS      int64
	// Detached is true if the caller audits other clients' traffic. It reports
	// no acknowledgements, so no write is kept to be matched with one.
	Detached bool
	// SinceMS, if not 0, leaves the cycles with an earlier first timeout out of
	// the checks that join ledgers and outcomes, so that older history need not
	// be read. See ObserveSkippedHistory.
	SinceMS int64
	// HasWindows bounds the auditor's memory, for a run of any length and rate. It then notices a write that is applied
	// twice only within recentWriteCapacity, and a changed outcome within recentVerdictCapacity.
	HasWindows bool
	// Partition is zero unless the audit is divided among several auditors.
	Partition Partition

	// OnLegRow receives the rows of legs.csv: when an escrow is released, and
	// from Finish for each escrow that is still locked.
	OnLegRow func(row LegRow)
	// OnCounts receives the counts that one event batch added.
	OnCounts func(ledger uint32, timeMS int64, added Counts)
	// OnFunds receives each change of an account's available funds.
	OnFunds func(change FundsChange)
	// OnOutcome receives the first final outcome of each submission. It must not keep cycle.
	OnOutcome func(cycle *pb.Cycle, receivedAtMS int64)
}

// Auditor checks one history.
type Auditor struct {
	config   Config
	findings *findings
	cycles   *cycleAudit
	// ledgers is valid up to ledgerCount.
	ledgers     [MaxLedgerCount]*ledgerAudit
	ledgerCount atomic.Int32

	mutex      sync.Mutex
	outages    []Outage
	deviations map[string]bool
	// findingsBeforeEnd lacks those of Finish, which the audit after a checkpoint repeats if they still hold.
	findingsBeforeEnd FindingList
}

// New returns an auditor of a cluster at genesis.
func New(config Config) *Auditor {
	config.FirstTimeoutMS = cmp.Or(config.FirstTimeoutMS, defaultFirstTimeoutMS)
	config.StaggerMS = cmp.Or(config.StaggerMS, defaultStaggerMS)
	auditor := &Auditor{config: config, findings: &findings{}, deviations: map[string]bool{}}
	auditor.cycles = newCycleAudit(&auditor.config, auditor.findings)
	auditor.ObserveLedgerCount(config.LedgerCount)
	return auditor
}

// ObserveLedgerCount records that the cluster has grown to at least ledgerCount ledgers.
func (a *Auditor) ObserveLedgerCount(ledgerCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := len(a.listLedgers()); index < min(ledgerCount, MaxLedgerCount); index++ {
		a.ledgers[index] = newLedgerAudit(uint32(index+1), &a.config, a.findings, a.cycles)
		a.ledgerCount.Add(1)
	}
}

// ObserveFirstVersion8Cursor leaves the entries of ledger before cursor out of the checks of rules that they did not have.
func (a *Auditor) ObserveFirstVersion8Cursor(ledger uint32, cursor uint64) {
	if ledgers := a.listLedgers(); int(ledger) <= len(ledgers) {
		ledgers[ledger-1].firstVersion8Cursor.Store(cursor)
	}
}

func (a *Auditor) listLedgers() []*ledgerAudit {
	return a.ledgers[:a.ledgerCount.Load()]
}

// findLedger records a violation, and returns nil, if there is no such ledger.
func (a *Auditor) findLedger(ledger uint32) *ledgerAudit {
	ledgers := a.listLedgers()
	if ledger < 1 || int(ledger) > len(ledgers) {
		a.findings.addFinding(checkStream, "ledger=%d is outside 1..%d", ledger, len(ledgers))
		return nil
	}
	return ledgers[ledger-1]
}

// withLedger runs update under the lock of ledger, if there is such a ledger.
func (a *Auditor) withLedger(ledger uint32, update func(*ledgerAudit)) {
	if state := a.findLedger(ledger); state != nil {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		update(state)
	}
}

// ObserveBatch checks the next batch of a ledger's event stream. A batch without events is a heartbeat.
func (a *Auditor) ObserveBatch(batch *pb.LedgerEventBatch) {
	a.ObserveEncodedBatch(batch, encodeEvents(batch))
}

// ObserveEncodedBatch is ObserveBatch with the events still encoded, which saves
// their allocation. It ignores header.Events. The rows that OnLegRow receives point into events.
func (a *Auditor) ObserveEncodedBatch(header *pb.LedgerEventBatch, events [][]byte) {
	a.withLedger(header.Ledger, func(l *ledgerAudit) { l.observeBatch(header, events) })
}

// ObserveRereadBatch compares a batch from a second reading of a ledger's
// stream, given as to ObserveEncodedBatch, with the first reading. The second
// reading starts where the first did and must reach its last cursor.
func (a *Auditor) ObserveRereadBatch(header *pb.LedgerEventBatch, events [][]byte) {
	a.withLedger(header.Ledger, func(l *ledgerAudit) { l.history.observeReread(header, events) })
}

func encodeEvents(batch *pb.LedgerEventBatch) [][]byte {
	events := make([][]byte, len(batch.Events))
	for index, event := range batch.Events {
		events[index] = pb.Encode(event)
	}
	return events
}

// ObserveFinalState compares a ledger's own totals and accounts with the
// recomputed ones. After the last outcome, read every ledger's status, then the
// accounts, then feed each stream up to its ledger's current cursor, then call
// this method. In that order, traffic may continue meanwhile. A ledger without
// a final state fails the audit unless an outage without end explains it.
func (a *Auditor) ObserveFinalState(status *pb.LedgerStatus, accounts []*pb.Account) {
	a.withLedger(status.Ledger, func(l *ledgerAudit) { l.observeFinalState(status, accounts) })
}

// ObserveUnreadShard fails the audit, because the outcomes of shard could not be read to their end.
func (a *Auditor) ObserveUnreadShard(shard int) {
	a.findings.addFinding(checkStream, "shard=%d could not be read to its end, so its outcomes are unchecked", shard)
}

// ObservePost records that a client was told that an obligation is posted.
func (a *Auditor) ObservePost(ledger uint32, debtor, id, creditor string, amount int64) {
	a.observeAcknowledgement(ledger,
		write{kind: writePost, actor: debtor, id: id, counterparty: creditor, amount: amount})
}

// ObserveAmendment records that a client was told that an obligation's total is
// now amount. Call it once for each request ID.
func (a *Auditor) ObserveAmendment(ledger uint32, debtor, id string, amount int64) {
	a.observeAcknowledgement(ledger, write{kind: writeAmendment, actor: debtor, id: id, amount: amount})
}

// ObserveCancellation records that a client was told that an obligation is cancelled.
func (a *Auditor) ObserveCancellation(ledger uint32, debtor, id string) {
	a.observeAcknowledgement(ledger, write{kind: writeCancellation, actor: debtor, id: id})
}

// ObserveTransfer records that a client was told that a transfer took effect.
// The payer of a deposit and the payee of a withdrawal is "$issuer".
func (a *Auditor) ObserveTransfer(ledger uint32, requestID, payer, payee string, amount int64) {
	a.observeAcknowledgement(ledger,
		write{kind: writeTransfer, actor: payer, id: requestID, counterparty: payee, amount: amount})
}

// ObserveWrite records that a client was told that ledger has applied write.
func (a *Auditor) ObserveWrite(ledger uint32, write *pb.Write) {
	switch kind := write.Kind.(type) {
	case *pb.Write_Post:
		a.ObservePost(ledger, kind.Post.Debtor, kind.Post.Id, kind.Post.Creditor, kind.Post.Amount)
	case *pb.Write_Amend:
		a.ObserveAmendment(ledger, kind.Amend.Debtor, kind.Amend.Id, kind.Amend.Amount)
	case *pb.Write_Cancel:
		a.ObserveCancellation(ledger, kind.Cancel.Debtor, kind.Cancel.Id)
	case *pb.Write_Transfer:
		transfer := kind.Transfer
		a.ObserveTransfer(ledger, transfer.RequestId, transfer.Payer, transfer.Payee, transfer.Amount)
	case *pb.Write_Withdraw:
		a.ObserveTransfer(ledger, kind.Withdraw.RequestId, kind.Withdraw.Participant, issuer, kind.Withdraw.Amount)
	case *pb.Write_Deposit:
		a.ObserveTransfer(ledger, kind.Deposit.RequestId, issuer, kind.Deposit.Participant, kind.Deposit.Amount)
	}
}

func (a *Auditor) observeAcknowledgement(ledger uint32, acknowledged write) {
	if state := a.findLedger(ledger); state != nil {
		state.writes.queueAcknowledgement(acknowledged)
	}
}

// ObserveSubmission records that a client submitted a valid cycle, which must
// therefore get a final outcome.
func (a *Auditor) ObserveSubmission(submission *pb.CycleSubmission, submittedAtMS int64) {
	a.cycles.observeSubmission(submission, submittedAtMS)
}

// ObserveOutcome records what a client was told about a cycle, as often as it
// was told. With receivedAtMS = 0, the cycle's finished_at_ms is checked against
// the outcome bound instead.
func (a *Auditor) ObserveOutcome(cycle *pb.Cycle, receivedAtMS int64) {
	a.cycles.observeOutcome(cycle, receivedAtMS, false)
}

// ObserveChangedOutcomes records that the history of shard lacks the batch that a client received at cursor.
func (a *Auditor) ObserveChangedOutcomes(shard uint32, cursor uint64) {
	a.findings.addFinding(checkOutcomeStable,
		"shard=%d no longer has the outcomes that it published at cursor=%d", shard, cursor)
}

// ExpectReply records the start of a call that may return the outcome of submissionID, which a
// stream also delivers. The auditor then matches the two however far apart they arrive.
func (a *Auditor) ExpectReply(submissionID string, nowMS int64) {
	a.cycles.updateSubmission(submissionID, nowMS,
		func(record *submission, _ *cycleShard) { record.expectedReplyCount++ })
}

// ExpectReplyIfUnresolved is ExpectReply for a result of ListUnresolvedSubmissions. It returns false, and expects
// nothing, if the outcome has arrived since: the auditor may have forgotten the claims that a reply would need.
func (a *Auditor) ExpectReplyIfUnresolved(submissionID string) bool {
	key := hashText(submissionID)
	shard := &a.cycles.shards[key%cycleShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	record, isOpen := shard.open.getValue(key)
	if !isOpen || record.reportedStatus != pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED {
		return false
	}
	record.expectedReplyCount++
	return true
}

// ObserveReply is ObserveOutcome at the end of a call that ExpectReply announced. cycle is nil if the call failed.
func (a *Auditor) ObserveReply(submissionID string, cycle *pb.Cycle, receivedAtMS int64) {
	if cycle != nil {
		a.cycles.observeOutcome(cycle, receivedAtMS, true)
	}
	a.cycles.updateSubmission(submissionID, 0, func(record *submission, _ *cycleShard) { record.expectedReplyCount-- })
}

// ObserveOutage records an injected fault that may explain a missed bound. It
// may be called at any time before Finish.
func (a *Auditor) ObserveOutage(outage Outage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.outages = append(a.outages, outage)
}

// ObserveDeviation records that participant was made to deviate from the
// protocol, so that a loss of its own funds breaks no promise.
func (a *Auditor) ObserveDeviation(participant string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.deviations[participant] = true
}

// ListUnresolvedSubmissions returns, in ascending order, the IDs of submissions
// without a final outcome that were first seen before seenBeforeMS.
func (a *Auditor) ListUnresolvedSubmissions(seenBeforeMS int64) []string {
	return a.cycles.listUnresolved(seenBeforeMS)
}

// GetConfig returns the auditor's configuration.
func (a *Auditor) GetConfig() Config {
	return a.config
}

// GetCursor returns the cursor of the last non-empty batch of ledger.
func (a *Auditor) GetCursor(ledger uint32) (cursor uint64) {
	a.withLedger(ledger, func(l *ledgerAudit) { cursor = l.cursor })
	return cursor
}

// GetCounts returns the totals over all ledgers so far.
func (a *Auditor) GetCounts() Counts {
	var total Counts
	for _, state := range a.listLedgers() {
		a.withLedger(state.ledger, func(l *ledgerAudit) { total.Add(l.counts) })
	}
	return total
}

// GetViolationCount returns the number of violations so far. Those that depend
// on the end of the history are found only by Finish.
func (a *Auditor) GetViolationCount() int {
	return a.findings.getViolationCount()
}
