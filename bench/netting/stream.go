package main

import (
	"errors"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	tickMS = 10
	// messageDelayMS is added to a commit delay for the transport and the shard's log.
	messageDelayMS = 30
	// maxStepsPerTick stands for the work that fits in a tick.
	maxStepsPerTick = 3
	// steadyStateMS starts the part of the day over which the rate of discharges is measured.
	steadyStateMS = 60_000
	incarnation   = "bench"
)

// settlement is a cycle in flight.
type settlement struct {
	finder.Cycle
	submissionID                   string
	plannedAtMS                    int64
	lastPostingMS, dischargedCount int32
	unlockedCount                  uint8
}

type legStep struct {
	cycle    *settlement
	hopIndex int
	isClaim  bool
}

// tickEvents holds what the ledgers commit in one tick.
type tickEvents struct {
	postings []posting
	legs     []legStep
}

// stream runs a finder in virtual time, against ledgers that settle every cycle after their commit delays.
type stream struct {
	config   finder.Config
	finder   *finder.Finder
	ledgers  []modelLedger
	decoders []*finder.Decoder
	nowMS    int64
	endMS    int64
	due      map[int64]*tickEvents
	inputs   []*finder.Input
	batch    []byte
	result   measurement
	// Each step takes timeFactor times its wall time in virtual time, and the next starts at busyUntilMS.
	timeFactor, busyUntilMS float64
	// jobResults holds the result of a job that ends at jobEndMS.
	jobResults []finder.JobResult
	jobEndMS   int64
	// watchedAmount sums the settled cycles in which watchedPayer pays.
	watchedPayer  int32
	watchedAmount int64
}

func (s *stream) getDelayMS(ledger graph.Ledger) int64 {
	return s.config.Ledgers[ledger].CommitDelay.Milliseconds()
}

func (s *stream) getEvents(atMS int64) *tickEvents {
	tick := max(atMS, s.nowMS)/tickMS + 1
	if s.due[tick] == nil {
		s.due[tick] = &tickEvents{}
	}
	return s.due[tick]
}

// measureCPU adds the process's CPU time during run to total.
func measureCPU(total *time.Duration, run func()) {
	getTime := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startTime := getTime()
	run()
	*total += getTime() - startTime
}

func measureFinder(config finder.Config, loaded *day, timeFactor float64) (*stream, error) {
	s := &stream{
		config: config, finder: finder.New(config), ledgers: make([]modelLedger, len(config.Ledgers)),
		due: map[int64]*tickEvents{}, timeFactor: timeFactor,
	}
	for index := range s.ledgers {
		s.decoders = append(s.decoders, s.finder.NewDecoder(uint32(index+1)))
		state := s.ledgers[index].loadOpenState(loaded, graph.Ledger(index), len(s.ledgers))
		if _, err := s.decoders[index].DecodeOpenState(pb.Encode(&pb.LedgerQueryResult{DebtGraph: state}),
			s.finder.Apply); err != nil {
			return nil, err
		}
	}
	s.finder.SetActive(true)
	postings := loaded.postings[loaded.backlogCount:]
	if len(postings) > 0 {
		s.endMS = int64(postings[len(postings)-1].atMS)
	}
	if err := s.runUntilIdle(postings); err != nil {
		return nil, err
	}
	s.result.trafficMS, s.result.idleAfterMS = s.endMS, s.nowMS-s.endMS
	return s, nil
}

func (s *stream) runUntilIdle(postings []posting) error {
	for ; len(postings) > 0 || len(s.due) > 0 || len(s.inputs) > 0 || !s.finder.GetStatus().Idle; s.nowMS += tickMS {
		for ; len(postings) > 0 && int64(postings[0].atMS) <= s.nowMS; postings = postings[1:] {
			events := s.getEvents(int64(postings[0].atMS) + s.getDelayMS(postings[0].ledger))
			events.postings = append(events.postings, postings[0])
		}
		if err := errors.Join(s.commitEvents(), s.decodeEvents()); err != nil {
			return err
		}
		if s.hasTimeInTick() {
			s.applyInputs()
			s.planCycles()
		}
	}
	return nil
}

func (s *stream) commitEvents() error {
	for index := range s.ledgers {
		ledger := &s.ledgers[index]
		ledger.encoder.BeginBatch(journal.Header{TimeMS: s.nowMS, OpenObligationCount: uint32(ledger.obligations.GetCount())})
	}
	events := s.due[s.nowMS/tickMS]
	delete(s.due, s.nowMS/tickMS)
	if events == nil {
		return nil
	}
	for _, posted := range events.postings {
		s.ledgers[posted.ledger].postObligation(posted)
	}
	for _, step := range events.legs {
		cycle, hopCount := step.cycle, int(step.cycle.HopCount)
		ledger, pair := cycle.Ledgers[step.hopIndex], cycle.GetPair(step.hopIndex)
		leg := journal.Leg{
			Payer: uint32(pair.Debtor), Payee: uint32(pair.Creditor), LockedAtMS: s.nowMS,
			SetOff:     s.config.SetOff && cycle.Ledgers[(step.hopIndex+hopCount-1)%hopCount] == ledger,
			IsCredited: step.isClaim && (!s.config.SetOff || cycle.Ledgers[(step.hopIndex+1)%hopCount] != ledger),
		}
		leg.Terms.SubmissionID, leg.Terms.Amount, leg.Terms.HopCount = cycle.submissionID, cycle.Amount, cycle.HopCount
		if step.isClaim {
			s.ledgers[ledger].claimLeg(&leg)
		} else if err := s.ledgers[ledger].lockLeg(&leg, cycle); err != nil {
			return err
		} else if cycle.unlockedCount--; cycle.unlockedCount == 0 {
			s.scheduleClaims(cycle)
		}
	}
	return nil
}

// scheduleClaims follows the last lock. The secret is revealed on the fastest ledger, and then claims the other legs.
func (s *stream) scheduleClaims(cycle *settlement) {
	revealDelayMS := s.getDelayMS(cycle.Ledgers[0])
	for _, ledger := range cycle.Ledgers[:cycle.HopCount] {
		revealDelayMS = min(revealDelayMS, s.getDelayMS(ledger))
	}
	var settledAtMS int64
	for hopIndex, ledger := range cycle.Ledgers[:cycle.HopCount] {
		atMS := s.nowMS + 2*messageDelayMS + revealDelayMS + s.getDelayMS(ledger)
		events := s.getEvents(atMS)
		if ledger == 0 {
			s.result.firstLedgerLegCount++
		}
		events.legs, settledAtMS = append(events.legs, legStep{cycle, hopIndex, true}), max(settledAtMS, atMS)
	}
	if slices.Contains(cycle.GetPayers(), s.watchedPayer) {
		s.watchedAmount += cycle.Amount
	}
	result := &s.result
	result.cycleCount++
	result.legCount += int(cycle.HopCount)
	result.value += float64(cycle.Amount) * float64(cycle.HopCount)
	result.dischargedCount += int(cycle.dischargedCount)
	if settledAtMS >= steadyStateMS && settledAtMS < s.endMS {
		result.steadyDischargedCount += int(cycle.dischargedCount)
	}
	result.delaysMS = append(result.delaysMS, int32(cycle.plannedAtMS)-cycle.lastPostingMS)
}

func (s *stream) decodeEvents() (err error) {
	measureCPU(&s.result.decodeTime, func() {
		for index, decoder := range s.decoders {
			err = errors.Join(err, decoder.DecodeEvents(uint64(s.nowMS), s.ledgers[index].encoder.GetBatch(),
				func(input *finder.Input) { s.inputs = append(s.inputs, input) }))
		}
	})
	return err
}

func (s *stream) hasTimeInTick() bool { return s.busyUntilMS < float64(s.nowMS+tickMS) }

// measureStep is measureCPU for work of the planning goroutine, whose wall time it adds to wallTime.
func (s *stream) measureStep(cpuTime, wallTime *time.Duration, run func()) {
	startTime := time.Now()
	measureCPU(cpuTime, run)
	elapsed := time.Since(startTime)
	*wallTime += elapsed
	s.busyUntilMS = max(s.busyUntilMS, float64(s.nowMS)) + s.timeFactor*1000*elapsed.Seconds()
}

func (s *stream) applyInputs() {
	s.finder.SetTime(s.nowMS)
	s.measureStep(&s.result.applyTime, &s.result.applyWallTime, func() { s.finder.ApplyAll(s.inputs) })
	s.inputs = s.inputs[:0]
}

// runJob runs a new job, and applies the result of one that has ended.
func (s *stream) runJob() {
	if job := s.finder.TakeJob(); job != nil {
		startTime := time.Now()
		measureCPU(&s.result.jobTime, func() {
			job.Run(func(result finder.JobResult) { s.jobResults = append(s.jobResults, result) })
		})
		s.jobEndMS = s.nowMS + int64(s.timeFactor*1000*time.Since(startTime).Seconds())
	}
	for ; s.nowMS >= s.jobEndMS && len(s.jobResults) > 0; s.jobResults = s.jobResults[1:] {
		s.finder.ApplyJobResult(s.jobResults[0])
	}
}

func (s *stream) planCycles() {
	for step := 0; step == 0 || step < maxStepsPerTick && s.hasTimeInTick() && s.finder.HasWork(); step++ {
		var cycles []finder.Cycle
		planTime := &s.result.planTime
		if s.nowMS > s.endMS {
			planTime = &s.result.finishTime
		}
		s.measureStep(planTime, &s.result.planWallTime, func() { cycles = s.finder.Plan(s.nowMS) })
		measureCPU(&s.result.encodeTime, func() { s.batch = s.finder.AppendSubmissions(s.batch[:0], cycles) })
		s.runJob()
		for _, cycle := range cycles {
			started := &settlement{Cycle: cycle, plannedAtMS: s.nowMS, unlockedCount: cycle.HopCount}
			started.submissionID = swap.FinderPrefix + incarnation + "/" + strconv.FormatUint(cycle.Number, 10)
			for hopIndex, ledger := range cycle.Ledgers[:cycle.HopCount] {
				events := s.getEvents(s.nowMS + messageDelayMS + s.getDelayMS(ledger))
				events.legs = append(events.legs, legStep{cycle: started, hopIndex: hopIndex})
			}
		}
	}
}
