// Package driver implements what the leader of a coordinator shard does. It performs no I/O.
//
// A Driver follows the committed changes of its coordinator.Machine, sends the ledger commands that they
// permit, and proposes the next decisions. It holds nothing that its successor cannot learn again from the ledgers.
//
// Invariant (S2): a secret is sent only for a record in phase REVEALED, and a
// cancellation only for an attempt that is aborted or superseded.
package driver

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/capacity"
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// TickIntervalMS is the longest interval that a caller should leave between calls of Advance.
	TickIntervalMS = 50
	// recheckIntervalMS is the precision of a cycle's deadlines. One sweep over
	// all cycles replaces a timer for each.
	recheckIntervalMS = 200
	// maxSweptCycles bounds the work of a tick. With 100,000 cycles in flight, a sweep takes 350 ms.
	maxSweptCycles = 16_384
	// proposalTimeoutMS is the time after which an uncommitted proposal is repeated.
	proposalTimeoutMS = 1_000
)

// Driver carries the cycles of one shard to their outcomes, for one term of
// leadership. It is not safe for concurrent use.
//
// Every nowMS is a reading of one monotonic clock with any origin. Inputs may be
// lost, repeated or reordered, except for Changes. They take effect in the
// Output of the next call of Advance.
type Driver struct {
	config Config
	policy *pb.CoordinatorPolicy
	nowMS  int64
	// committed has no records.
	committed  coordinator.Changes
	shardClock clockEstimate
	// links has every possible ledger. One that is not in configuredLinks stays unavailable,
	// for the cycles that a leader with more ledgers has admitted.
	links           wire.ByLedger[link]
	configuredLinks []*link

	// slots is indexed like the Machine's records. usedSlots lists those in use, and positions has each one's index in it.
	slots      compact.Table[cycle]
	usedSlots  []int32
	positions  compact.Table[int32]
	byHashlock compact.HashIndex
	// sweepPosition is the index in usedSlots at which the next tick continues.
	sweepPosition int
	takeover      takeover
	// lockWindows is keyed by the hash of a payer; see enterLockWindows.
	lockWindows map[uint64]*lockWindow

	// update collects the next proposal if hasUpdate is true. proposals holds the complete ones.
	update    pb.DriverUpdate
	hasUpdate bool
	proposals [][]byte
	// admission is the latest proposed value, or the committed one at takeover.
	admission                   *pb.AdmissionConditions
	settingsRetryMS, lastTickMS int64
	nextRetainMS                int64
	// refusalCopyCount is the number of markers that copyRefusal has queued in this tick.
	refusalCopyCount int
	// revealedCount cycles are in phase REVEALED, and meter counts those that have retired from it.
	revealedCount int
	meter         capacity.Meter

	// submission is decoded from the record with submissionSequence.
	submission         wire.Submission
	submissionSequence uint64

	// The remaining fields are memory that calls reuse.
	command    wire.Command
	results    wire.ResultReader
	prefetcher compact.Prefetcher
}

// Output is the work that a Driver asks its caller to start.
type Output struct {
	Calls []*Call
	// Proposals are requests to the shard's own log, from machine.RoleSelf and
	// with high priority. Their responses are not needed.
	Proposals [][]byte
}

// New takes over the cycles in initial, which is the result of coordinator.Machine.BeginChanges, and the memory of standby.
func New(config Config, initial coordinator.Changes, standby Standby, nowMS int64) *Driver {
	d := &Driver{
		config:          config,
		policy:          config.buildPolicy(),
		nowMS:           nowMS,
		slots:           standby.slots,
		admission:       initial.Admission,
		settingsRetryMS: nowMS,
		nextRetainMS:    nowMS,
		lastTickMS:      nowMS - TickIntervalMS,

		lockWindows: map[uint64]*lockWindow{},
	}
	for ledger := range d.links {
		d.links[ledger] = link{ledger: uint32(ledger), health: health{isUnavailable: true}}
	}
	d.configureLinks(&initial)
	d.HandleChanges(initial, nowMS)
	d.startTakeover()
	// An ordered attempt would otherwise find its position one commit at a time.
	for inherited := range d.iterateCycles {
		if inherited.record.Phase == coordinator.PhaseUndecided && !inherited.isOptimistic() {
			d.requestOnLedgers(inherited, taskQuery, inherited.allLegs)
		}
	}
	return d
}

// HandleChanges takes each result of Machine.TakeChanges, in order.
func (d *Driver) HandleChanges(changes coordinator.Changes, nowMS int64) {
	d.nowMS = nowMS
	d.shardClock.observeTime(changes.TimeMS, nowMS)
	d.committed = changes
	d.committed.Records = nil
	records := changes.Records
	for index := -prefetchCount; index < len(records); index++ {
		if index%prefetchCount == 0 {
			d.prefetchChanges(getChunk(records, index+prefetchCount))
		}
		if index >= 0 {
			d.handleRecord(&records[index])
		}
	}
}

func (d *Driver) handleRecord(record *coordinator.Record) {
	tracked := d.slots.Get(record.Slot)
	d.observePhase(tracked, record.Phase)
	if record.Phase != coordinator.PhaseUndecided {
		d.leaveLockWindows(tracked, tracked.allLegs)
	}
	switch {
	case record.Phase == coordinator.PhaseRetired:
		d.removeCycle(tracked)
		return
	case tracked.sequence == 0:
		*d.positions.Extend(record.Slot), d.usedSlots = int32(len(d.usedSlots)), append(d.usedSlots, record.Slot)
		if !swap.IsFinderID(record.Terms.SubmissionID) {
			tracked.digest = d.getSubmission(record).ComputeMarkerDigest()
		}
		d.beginAttempt(tracked, record)
	case tracked.attempt != record.Terms.Attempt:
		d.byHashlock.Remove(hashHashlock(&tracked.record.Terms.Hashlock), record.Slot)
		d.leaveLockWindows(tracked, tracked.allLegs)
		tracked.attemptProgress, tracked.allocations, tracked.lockWindowEntries = attemptProgress{}, [swap.MaxHops]string{}, nil
		d.beginAttempt(tracked, record)
	case tracked.record.Phase != record.Phase:
		tracked.proposal = proposal{}
	}
	tracked.record = *record
	d.advanceCycle(tracked)
}

// beginAttempt requires that tracked has no progress.
func (d *Driver) beginAttempt(tracked *cycle, record *coordinator.Record) {
	tracked.sequence, tracked.attempt, tracked.pairLegs = record.Sequence, record.Terms.Attempt, record.PairLegs
	tracked.allLegs = ^wire.LegSet(0) >> (swap.MaxHops - record.Terms.HopCount)
	tracked.observed[pb.LegUnknown] = tracked.allLegs
	d.byHashlock.Insert(hashHashlock(&record.Terms.Hashlock), record.Slot)
}

func (d *Driver) removeCycle(tracked *cycle) {
	d.byHashlock.Remove(hashHashlock(&tracked.record.Terms.Hashlock), tracked.record.Slot)
	lastIndex, position := len(d.usedSlots)-1, *d.positions.Get(tracked.record.Slot)
	moved := d.usedSlots[lastIndex]
	d.usedSlots[position], *d.positions.Get(moved) = moved, position
	d.usedSlots = d.usedSlots[:lastIndex]
	*tracked = cycle{}
}

// iterateCycles yields the cycles in flight.
func (d *Driver) iterateCycles(yield func(*cycle) bool) {
	for _, slot := range d.usedSlots {
		if !yield(d.slots.Get(slot)) {
			return
		}
	}
}

func hashHashlock(hashlock *wire.Hash) uint64 { return binary.LittleEndian.Uint64(hashlock[:]) }

// findCycle returns the cycle whose current attempt has hashlock, or nil.
func (d *Driver) findCycle(hashlock *wire.Hash) *cycle {
	for slot := range d.byHashlock.Find(hashHashlock(hashlock)) {
		if tracked := d.slots.Get(slot); tracked.record.Terms.Hashlock == *hashlock {
			return tracked
		}
	}
	return nil
}

// HandleNotices takes a record of a ledger's notice stream, and retains it. Notices
// only save time: a cycle that waits also polls its ledgers.
func (d *Driver) HandleNotices(record []byte, nowMS int64) error {
	d.nowMS = nowMS
	var notice wire.Notice
	reader := wire.NewNoticeReader(record)
	for reader.ReadNotice(&notice) {
		if tracked := d.findCycle(&notice.Hashlock); tracked != nil {
			tracked.observeLeg(&notice.Status)
			d.advanceCycle(tracked)
		}
	}
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("decode notices: %w", err)
	}
	return nil
}

// Advance fires the deadlines up to nowMS and returns everything that is ready to be sent.
func (d *Driver) Advance(nowMS int64) Output {
	d.nowMS = nowMS
	if elapsedMS := nowMS - d.lastTickMS; elapsedMS >= TickIntervalMS {
		d.lastTickMS, d.refusalCopyCount = nowMS, 0
		d.fireDeadlines(elapsedMS)
	}
	output := Output{Calls: d.appendRetainCalls(nil)}
	for _, target := range d.configuredLinks {
		output.Calls = d.appendCalls(output.Calls, target)
	}
	output.Calls = d.appendProgressCalls(output.Calls)
	if d.hasUpdate {
		d.closeUpdate()
	}
	output.Proposals, d.proposals = d.proposals, nil
	return output
}

func (d *Driver) fireDeadlines(elapsedMS int64) {
	for _, target := range d.configuredLinks {
		target.health.addSilence(elapsedMS, target.commitDelayMS)
		target.expireCalls(d.nowMS)
	}
	d.proposeSettings()
	if len(d.usedSlots) <= maxSweptCycles || d.sweepPosition >= len(d.usedSlots) {
		d.sweepPosition = 0
	}
	swept := d.usedSlots[d.sweepPosition:min(d.sweepPosition+maxSweptCycles, len(d.usedSlots))]
	for index, slot := range swept {
		if index%prefetchCount == 0 {
			d.prefetchSlots(getChunk(swept, index+prefetchDepth*prefetchCount))
		}
		if tracked := d.slots.Get(slot); d.nowMS >= tracked.recheckMS {
			d.advanceCycle(tracked)
		}
	}
	d.sweepPosition += maxSweptCycles
}

// proposeSettings logs the policy and the admission conditions when they differ from the committed ones.
func (d *Driver) proposeSettings() {
	measured := d.measureAdmission()
	hasChanged := !proto.Equal(measured, d.admission)
	if !hasChanged && d.nowMS < d.settingsRetryMS {
		return
	}
	d.admission, d.settingsRetryMS = measured, d.nowMS+proposalTimeoutMS
	if !proto.Equal(d.policy, d.committed.Policy) {
		d.getUpdate().Policy = d.policy
	}
	if hasChanged || !proto.Equal(measured, d.committed.Admission) {
		d.getUpdate().Admission = measured
	}
}

// GetCycleCount returns the number of cycles in flight.
func (d *Driver) GetCycleCount() int { return len(d.usedSlots) }

// Inspect adds to a description of a cycle in flight the states of its legs and
// the leg that it waits for, as far as the Driver knows them.
func (d *Driver) Inspect(description *pb.Cycle) {
	hashlock, err := swap.ParseCycleID(description.CycleId)
	if err != nil {
		return
	}
	tracked := d.findCycle((*wire.Hash)(hashlock))
	if tracked == nil {
		return
	}
	for index := range int(tracked.record.Terms.HopCount) {
		description.LegStatuses = append(description.LegStatuses, &pb.LegStatus{
			LegIndex: uint32(index), State: tracked.getLegState(index),
			Reason:      pb.RefusalReason(tracked.reasons[index]),
			AwaitsPayer: tracked.awaitsPayer&wire.SelectLeg(index) != 0,
		})
	}
	if description.BlockingLegIndex == nil {
		description.BlockingLegIndex = wire.BuildLegIndex(tracked.selectBlockingLegs().FindFirst())
	}
}
