package sim

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/driver"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// epoch is the true wall time at the start of a run, in 2027.
	epoch = 1_800_000_000 * time.Second
	// maxMessageDelay is the longest delay of a degraded link.
	maxMessageDelay = 3 * time.Second
	// shortIDRetention outlasts every fault, because a client's repetition after it would count as a new request.
	shortIDRetention = 2 * time.Minute
)

// world is one run: a cluster, its environment and its checks.
type world struct {
	scheduler
	random  *rand.Rand
	entropy *rand.ChaCha8
	logger  *slog.Logger

	settings          config.Settings
	coordinatorConfig driver.Config
	// shardAdditionTimes holds, by shard, when it learns of each later shard that was added.
	shardAdditionTimes map[int][]time.Duration
	maxHopCount        int
	// isRevealSerial sets parallel_reveal=false.
	isRevealSerial bool
	// shardLossMS stands for an accept-loss of every shard at that time, if it is not 0.
	shardLossMS int64
	// maxVersion is the version that every group logs.
	maxVersion      uint8
	snapshotBytes   int64
	memtableBytes   int
	maxWakeLatency  time.Duration
	maxWriteLatency time.Duration
	maxApplyLatency time.Duration
	network         network
	// stalePercent is the share of a role's own commands that are delayed.
	stalePercent int

	processes, finders      []*process
	groups, ledgers, shards []*group
	gateways                []*gateway
	hasArchive              bool
	// archive is nil in a run without a log archive. archiveWipedAt is the time of its last wipe, or 0.
	archive        *archiveProcess
	archiveWipedAt time.Duration
	workload       *workload

	watcherLags         map[uint32]time.Duration
	isWatcherPaused     map[uint32]bool
	areNoticesLost      bool
	isRevealFaultArmed  bool
	areCoordinatorsLost bool
	// healedAt is the end of the last fault that ends.
	healedAt time.Duration
	// reachesHorizon is true if the retention is as short as the settings permit.
	reachesHorizon bool
	// finderEnvironments has that of each incarnation of a finder.
	finderEnvironments []*gateway
	// hasLongShardOutage is true once the coordinators have been stopped past the retention.
	hasLongShardOutage bool
	// isDraining stops new cycles.
	isDraining bool

	// isTestDriven is true for a Cluster. It has no workload, and its driver sees each commit of its shard at once.
	isTestDriven bool
	// onViolation does not return.
	onViolation func(violation *Violation)
	// These receive what each committed entry has produced.
	onLoggedOutcome func(cycle *pb.Cycle)
	onLegEvent      func(ledger uint32, event *pb.LegEvent)

	auditor    *audit.Auditor
	rules      *rules
	digest     uint64
	statistics map[string]int
}

func newWorld(seed uint64) *world {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	return &world{
		random:             rand.New(rand.NewPCG(seed, 0)),
		entropy:            rand.NewChaCha8(key),
		logger:             slog.New(slog.DiscardHandler),
		shardAdditionTimes: map[int][]time.Duration{},
		watcherLags:        map[uint32]time.Duration{},
		onViolation:        func(violation *Violation) { panic(violation) },
		isWatcherPaused:    map[uint32]bool{},
		memtableBytes:      8 << 10,
		maxVersion:         machine.NewestVersion,
		maxWakeLatency:     2 * time.Millisecond,
		onLoggedOutcome:    func(*pb.Cycle) {},
		healedAt:           faultDuration,
		statistics:         map[string]int{},
	}
}

// drawConfiguration shortens the timeouts, so that faults of seconds reach them.
func (w *world) drawConfiguration() {
	overrides := []string{
		fmt.Sprint("ledger_count=", 2+w.random.IntN(3)),
		fmt.Sprint("replica_count=", drawElement(w, []int{3, 3, 3, 3, 3, 3, 3, 5})),
		fmt.Sprint("shard_count=", drawElement(w, []int{1, 1, 2})),
		fmt.Sprint("finder_count=", w.random.IntN(3)),
		fmt.Sprint("min_commit_delay=", drawElement(w, []string{"0s", "20ms"})),
		fmt.Sprint("max_commit_delay=", drawElement(w, []string{"20ms", "100ms", "250ms"})),
		fmt.Sprint("max_clock_skew=", drawElement(w, []string{"0s", "300ms", "1s"})),
		fmt.Sprint("max_clock_drift_ppm=", drawElement(w, []int{0, 100})),
		fmt.Sprint("first_timeout=", drawElement(w, []string{"4s", "6s", "8s"})),
		fmt.Sprint("reveal_margin=", drawElement(w, []string{"0s", "1s"})),
		fmt.Sprint("reservation=", drawElement(w, []string{"ordered", "optimistic"})),
		fmt.Sprint("set_off=", w.drawPercent(70)),
		fmt.Sprint("max_in_flight_cycles=", drawElement(w, []int{6, 1000, 1000})),
		fmt.Sprint("parallel_reveal=", !w.isRevealSerial),
		"lock_timeout=1s", "reservation_timeout=2s",
	}
	// Without the guard, atomicity holds only if the stagger outlasts the fault period.
	w.maxHopCount = 8
	if w.drawPercent(10) {
		w.maxHopCount = 3
		overrides = append(overrides, "refund_guard=false", "stagger=40s")
	} else {
		overrides = append(overrides, "stagger=1s", "max_stagger=3s")
	}
	w.applySettings(overrides...)
	w.drawAddedShards()
	w.reachesHorizon = w.settings.RefundGuard && w.drawPercent(30)
	if w.reachesHorizon {
		w.settings.HistoryRetention = w.settings.GetMinRetention()
		w.settings.IDRetention, w.coordinatorConfig.IDRetention = shortIDRetention, shortIDRetention
	}

	w.snapshotBytes = drawElement(w, []int64{8 << 10, 32 << 10, 128 << 10})
	w.maxWriteLatency = drawElement(w, []time.Duration{time.Millisecond, 20 * time.Millisecond})
	w.maxApplyLatency = drawElement(w, []time.Duration{100 * time.Microsecond, 10 * time.Millisecond})
	w.stalePercent = drawElement(w, []int{0, 0, 5, 20})
	w.network = network{
		maxLatency:         drawElement(w, []time.Duration{time.Millisecond, 10 * time.Millisecond}),
		lossPercent:        drawElement(w, []int{0, 0, 1, 3}),
		duplicationPercent: drawElement(w, []int{0, 2, 10}),
	}
}

func (w *world) applySettings(overrides ...string) {
	w.logger.Info("configuration", "overrides", overrides)
	var err error
	w.settings, err = config.NewSettings(overrides...)
	w.requireNoError(err)
	w.coordinatorConfig = w.settings.BuildCoordinatorConfig()
}

// addGroups creates the checks and the groups, whose members are down.
func (w *world) addGroups() {
	w.rules = newRules(w)
	w.auditor = audit.New(audit.Config{
		LedgerCount:    w.settings.LedgerCount,
		FirstTimeoutMS: w.settings.FirstTimeout.Milliseconds(),
		StaggerMS:      w.settings.Stagger.Milliseconds(),
		Detached:       w.isTestDriven,
	})
	for id := uint32(1); int(id) <= w.settings.LedgerCount; id++ {
		w.addLedger(id)
	}
	for id := 1; id <= w.settings.ShardCount; id++ {
		w.addShard(id)
	}
}

func (w *world) startCluster() {
	w.addGroups()
	for _, g := range w.groups {
		for _, m := range g.members {
			m.isUp, m.killCount = false, 1
			w.scheduleEvent(w.drawDuration(0, 300*time.Millisecond), m.endDowntime)
		}
	}
	for index := range w.settings.FinderCount {
		w.finders = append(w.finders, w.newProcess(fmt.Sprint("finder-", index+1)))
		startFinder(w.finders[index])
	}
	w.startGateway("gateway-1")
	w.startGateway("gateway-2")
}

func (w *world) addLedger(id uint32) {
	settings := w.settings.GetLedger(id)
	config := core.Config{
		CommitDelay: settings.CommitDelay, ClockSkew: settings.ClockSkew, ClockDriftPPM: int64(settings.ClockDriftPPM),
	}
	g := w.newGroup(fmt.Sprint("ledger-", id), config, func(m *member) role { return startLedgerRole(m, id) })
	g.reference = newReference(g, w.newLedger(id))
	g.reference.observe = func(entry *machine.Entry, responses [][]byte, records [machine.StreamCount][]byte) {
		state := g.reference.stateMachine.(*ledger.Ledger)
		batch := &pb.LedgerEventBatch{Ledger: id, Cursor: entry.Index, TimeMs: entry.TimeMS}
		rendered, err := state.GetRenderer().AppendBatch(nil, entry.Index, records[machine.StreamEvents])
		w.requireNoError(err)
		w.requireNoError(batch.UnmarshalVT(rendered))
		w.rules.observeLedgerEntry(id, entry, responses, batch)
		for source := uint32(1); int(source) <= len(w.ledgers); source++ {
			if source != id {
				w.rules.checkWatermark(id, source, state.GetWatermarkMS(source))
			}
		}
		w.auditor.ObserveBatch(batch)
		for _, event := range batch.GetEvents() {
			if leg := event.GetLeg(); leg != nil {
				w.logger.Info("leg", "ledger", id, "submission_id", leg.GetTerms().GetSubmissionId(),
					"attempt", leg.GetTerms().GetAttempt(),
					"leg_index", leg.GetStatus().GetLegIndex(), "state", leg.GetStatus().GetState(),
					"cause", leg.GetCause(), "time_ms", event.GetTimeMs())
				w.onLegEvent(id, leg)
			} else if event.GetActor().GetRole() == pb.ActorRole_ACTOR_ROLE_LEDGER && event.GetTransfer() != nil {
				w.statistics[map[bool]string{false: "intraday payments", true: "intraday set-offs"}[event.GetTransfer().SetOff]]++
			} else if event.GetObligation().GetAction() == pb.ObligationAction_OBLIGATION_ACTION_DEADLINE_MISSED {
				w.statistics["missed deadlines"]++
			}
		}
	}
	w.ledgers = append(w.ledgers, g)
}

func (w *world) addShard(id int) {
	newMachine := func() *coordinator.Machine { return coordinator.NewMachine(id) }
	g := w.newGroup(fmt.Sprint("coordinator-", id), core.Config{}, func(m *member) role {
		return newCoordinatorRole(m, newMachine())
	})
	state := newMachine()
	state.BeginChanges(nil)
	g.reference = newReference(g, state)
	g.reference.observe = func(_ *machine.Entry, _ [][]byte, records [machine.StreamCount][]byte) {
		changes := g.reference.stateMachine.(*coordinator.Machine).TakeChanges()
		for _, changed := range changes.Records {
			record := changed.BuildMessage()
			terms := record.GetTerms()
			w.logger.Info("record", "submission_id", terms.GetSubmissionId(), "attempt", terms.GetAttempt(),
				"phase", record.GetPhase(),
				"reason", record.GetReason(), "ledgers", terms.GetLedgers(),
				"first_timeout_ms", terms.GetFirstTimeoutMs())
			w.rules.observeRecord(record)
		}
		for _, cycle := range w.decodeCycles(records[machine.StreamEvents]) {
			w.rules.observeAdmission(cycle)
			w.observeOutcome(cycle)
			w.onLoggedOutcome(cycle)
		}
	}
	w.shards = append(w.shards, g)
}

// getWallTime returns the true time since the Unix epoch.
func (w *world) getWallTime() time.Duration { return epoch + w.now }

func (w *world) drawPercent(percent int) bool { return percent > 0 && w.random.IntN(100) < percent }

func (w *world) drawDuration(shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(w.random.Int64N(int64(longest-shortest)+1))
}

// drawLatency returns 0 if longest is 0.
func (w *world) drawLatency(shortest, longest time.Duration) time.Duration {
	return w.drawDuration(min(shortest, longest), longest)
}

func drawElement[T any](w *world, elements []T) T { return elements[w.random.IntN(len(elements))] }

// failRun ends the run with a Violation.
func (w *world) failRun(rule, format string, arguments ...any) {
	w.onViolation(&Violation{Rule: rule, Time: w.now, Message: fmt.Sprintf(format, arguments...)})
}

// requireNoError fails the run on an error that no injected fault can cause.
func (w *world) requireNoError(err error) {
	if err != nil {
		w.failRun("error", "%v", err)
	}
}

func decodeMessage[T any, P interface {
	*T
	UnmarshalVT([]byte) error
}](w *world, encoded []byte) P {
	message := P(new(T))
	w.requireNoError(message.UnmarshalVT(encoded))
	return message
}
