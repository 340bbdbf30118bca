package coordinator

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// TickIntervalMS is the longest interval that a caller should leave between calls of Advance.
	TickIntervalMS = 50
	// recheckIntervalMS is the precision of a cycle's deadlines. One sweep over
	// all cycles replaces a timer for each.
	recheckIntervalMS = 200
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
	committed  Changes
	shardClock clockEstimate
	// links is indexed by ledger - 1.
	links []*link

	cycles     []*cycle
	bySequence map[uint64]*cycle
	byHashlock map[[swap.SecretSize]byte]*cycle

	// update collects the next proposal; it is nil while that is empty.
	update *pb.DriverUpdate
	// admission is the latest proposed value, or the committed one at takeover.
	admission                   *pb.AdmissionConditions
	settingsRetryMS, lastTickMS int64
	nextRetainMS                int64

	// scratch and payload are reused by each call's encoding.
	scratch commandScratch
	payload []byte
}

// Output is the work that a Driver asks its caller to start.
type Output struct {
	Calls []*Call
	// Proposal, unless nil, is a request to the shard's own log, from
	// machine.RoleSelf and with high priority. Its response is not needed.
	Proposal []byte
}

// NewDriver takes over the cycles in initial, which is the result of Machine.BeginChanges.
func NewDriver(config Config, initial Changes, nowMS int64) *Driver {
	d := &Driver{
		config:          config,
		policy:          config.buildPolicy(),
		nowMS:           nowMS,
		bySequence:      map[uint64]*cycle{},
		byHashlock:      map[[swap.SecretSize]byte]*cycle{},
		admission:       initial.Admission,
		settingsRetryMS: nowMS,
		nextRetainMS:    nowMS,
		lastTickMS:      nowMS - TickIntervalMS,
	}
	for index, ledger := range config.Ledgers {
		condition := getCondition(initial.Admission, uint32(index+1))
		d.links = append(d.links, &link{
			ledger:        uint32(index + 1),
			commitDelayMS: ledger.CommitDelay.Milliseconds(),
			health:        newHealth(len(config.Ledgers), condition, initial.TimeMS, nowMS),
		})
	}
	d.HandleChanges(initial, nowMS)
	// An ordered attempt would otherwise find its position one commit at a time.
	for _, inherited := range d.cycles {
		if inherited.record.Phase == pb.CyclePhase_CYCLE_PHASE_UNDECIDED && !inherited.isOptimistic() {
			d.requestOnLedgers(inherited, taskQuery, inherited.getAllLegs())
		}
	}
	return d
}

// HandleChanges takes each result of Machine.TakeChanges, in order.
func (d *Driver) HandleChanges(changes Changes, nowMS int64) {
	d.nowMS = nowMS
	d.shardClock.observeTime(changes.TimeMS, nowMS)
	d.committed = changes
	d.committed.Records = nil
	for _, record := range changes.Records {
		tracked := d.bySequence[record.Sequence]
		switch {
		case record.Phase == pb.CyclePhase_CYCLE_PHASE_RETIRED:
			d.removeCycle(tracked, record)
			continue
		case tracked == nil:
			tracked = &cycle{position: len(d.cycles)}
			d.cycles = append(d.cycles, tracked)
			d.bySequence[record.Sequence] = tracked
			d.beginAttempt(tracked, record)
		case tracked.record.Terms.Attempt != record.Terms.Attempt:
			delete(d.byHashlock, tracked.getHashlock())
			d.beginAttempt(tracked, record)
		case tracked.record.Phase != record.Phase:
			tracked.proposal = proposal{}
		}
		tracked.record = record
		d.advanceCycle(tracked)
	}
}

func (d *Driver) beginAttempt(tracked *cycle, record *pb.CycleRecord) {
	tracked.record, tracked.attemptProgress = record, attemptProgress{}
	d.byHashlock[tracked.getHashlock()] = tracked
}

func (d *Driver) removeCycle(tracked *cycle, record *pb.CycleRecord) {
	delete(d.bySequence, record.Sequence)
	delete(d.byHashlock, tracked.getHashlock())
	tracked.record = record
	lastIndex := len(d.cycles) - 1
	moved := d.cycles[lastIndex]
	d.cycles[tracked.position], moved.position = moved, tracked.position
	d.cycles[lastIndex] = nil
	d.cycles = d.cycles[:lastIndex]
}

// HandleNotices takes a record of a ledger's notice stream. Notices only save
// time: a cycle that waits also polls its ledgers.
func (d *Driver) HandleNotices(record []byte, nowMS int64) error {
	d.nowMS = nowMS
	batch := &pb.NoticeBatch{}
	if err := batch.UnmarshalVT(record); err != nil {
		return fmt.Errorf("decode NoticeBatch: %w", err)
	}
	for _, notice := range batch.Notices {
		if len(notice.Hashlock) != swap.SecretSize {
			return fmt.Errorf("notice has a hashlock of %d bytes, expected %d", len(notice.Hashlock), swap.SecretSize)
		}
		if tracked := d.byHashlock[[swap.SecretSize]byte(notice.Hashlock)]; tracked != nil {
			tracked.observeLeg(notice.Status)
			d.advanceCycle(tracked)
		}
	}
	return nil
}

// Advance fires the deadlines up to nowMS and returns everything that is ready to be sent.
func (d *Driver) Advance(nowMS int64) Output {
	d.nowMS = nowMS
	if elapsedMS := nowMS - d.lastTickMS; elapsedMS >= TickIntervalMS {
		d.lastTickMS = nowMS
		d.fireDeadlines(elapsedMS)
	}
	output := Output{Calls: d.appendRetainCalls(nil)}
	for _, target := range d.links {
		output.Calls = d.appendCalls(output.Calls, target)
	}
	if d.update != nil {
		output.Proposal = pb.Encode(&pb.CoordinatorRequest{DriverUpdate: d.update})
		d.update = nil
	}
	return output
}

func (d *Driver) fireDeadlines(elapsedMS int64) {
	for _, target := range d.links {
		target.health.addSilence(elapsedMS, target.commitDelayMS)
		target.expireCalls(d.nowMS)
	}
	d.proposeSettings()
	for _, tracked := range d.cycles {
		if d.nowMS >= tracked.recheckMS {
			d.advanceCycle(tracked)
		}
	}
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

func (d *Driver) getUpdate() *pb.DriverUpdate {
	if d.update == nil {
		d.update = &pb.DriverUpdate{}
	}
	return d.update
}

// Inspect adds to a description of a cycle in flight the states of its legs and
// the leg that it waits for, as far as the Driver knows them.
func (d *Driver) Inspect(description *pb.Cycle) {
	hashlock, err := swap.ParseCycleID(description.CycleId)
	if err != nil {
		return
	}
	tracked := d.byHashlock[[swap.SecretSize]byte(hashlock)]
	if tracked == nil {
		return
	}
	for index, leg := range tracked.getLegs() {
		description.LegStatuses = append(description.LegStatuses, &pb.LegStatus{
			LegIndex: uint32(index), State: leg.state, Reason: leg.reason, AwaitsPayer: leg.awaitsPayer,
		})
	}
	if description.BlockingLegIndex == nil {
		description.BlockingLegIndex = tracked.findBlockingLeg()
	}
}
