package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/replay"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	maxReadsPerSecond = 10_000
	// One settled cycle in cyclesPerSample becomes a possible subject of reads.
	cyclesPerSample = 256
	// statementLag ends a statement's period in the past of every ledger's clock, so that the call does not wait.
	statementLag = 5 * time.Second
)

// readSubject is a leg of a settled cycle. Busy participants are drawn as often as they pay.
type readSubject struct {
	submissionID, cycleID, payer, payee, obligationID string
	ledger                                            uint32
}

type readKind struct {
	name string
	call func(ctx context.Context, api *client.Client, subject readSubject) error
}

func getError[Response any](_ Response, err error) error { return err }

var readKinds = []readKind{
	{"obligation", func(ctx context.Context, api *client.Client, s readSubject) error {
		request := &pb.GetObligationRequest{Ledger: s.ledger, Debtor: s.payer, Id: s.obligationID}
		return getError(api.GetObligation(ctx, request))
	}},
	{"account", func(ctx context.Context, api *client.Client, s readSubject) error {
		return getError(api.GetAccount(ctx, &pb.GetAccountRequest{Ledger: s.ledger, Participant: s.payer}))
	}},
	{"cycle by submission ID", func(ctx context.Context, api *client.Client, s readSubject) error {
		return getError(api.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: s.submissionID}))
	}},
	{"cycle by cycle ID", func(ctx context.Context, api *client.Client, s readSubject) error {
		return getError(api.GetCycle(ctx, &pb.GetCycleRequest{CycleId: s.cycleID}))
	}},
	{"statement", func(ctx context.Context, api *client.Client, s readSubject) error {
		request := &pb.GetStatementRequest{Ledger: s.ledger, Participant: s.payer}
		request.UntilMs = time.Now().Add(-statementLag).UnixMilli()
		return getError(api.GetStatement(ctx, request))
	}},
	{"list of obligations", func(ctx context.Context, api *client.Client, s readSubject) error {
		return getError(api.ListObligations(ctx, &pb.ListObligationsRequest{Participant: s.payer}))
	}},
	{"list of cycles", func(ctx context.Context, api *client.Client, s readSubject) error {
		return getError(api.ListCycles(ctx, &pb.ListCyclesRequest{Participant: s.payer}))
	}},
}

var treasuryReadKinds = []readKind{
	{"position", func(ctx context.Context, api *client.Client, s readSubject) error {
		return getError(api.ListPositions(ctx, &pb.ListPositionsRequest{Participant: s.payer}))
	}},
	{"position by counterparty", func(ctx context.Context, api *client.Client, s readSubject) error {
		return getError(api.ListPositions(ctx, &pb.ListPositionsRequest{Participant: s.payer, ByCounterparty: true}))
	}},
	{"search by counterparty", func(ctx context.Context, api *client.Client, s readSubject) error {
		request := &pb.ListObligationsRequest{Participant: s.payer, Counterparty: s.payee}
		return getError(api.ListObligations(ctx, request))
	}},
	{"funding advice", func(ctx context.Context, api *client.Client, s readSubject) error {
		return getError(api.GetFundingAdvice(ctx, &pb.GetFundingAdviceRequest{Participant: s.payer}))
	}},
}

// readLoad makes reads of every kind, in an open loop, about cycles from the whole run so far.
type readLoad struct {
	load         Load
	outcomeCount atomic.Int64

	mutex    sync.Mutex
	subjects []readSubject
	// latencies is keyed by the name of a readKind.
	latencies    map[string][]time.Duration
	failureCount int
	firstFailure error
}

func newReadLoad(load Load) *readLoad {
	return &readLoad{load: load, latencies: map[string][]time.Duration{}}
}

func (r *readLoad) listTasks() (tasks []func(context.Context, replay.Traffic) error) {
	addTask := func(kinds []readKind, perSecond float64) {
		if perSecond > 0 {
			tasks = append(tasks, func(ctx context.Context, traffic replay.Traffic) error {
				return r.sendReads(ctx, traffic, kinds, perSecond)
			})
		}
	}
	addTask(readKinds, r.load.ReadsPerSecond)
	addTask(treasuryReadKinds, r.load.TreasuryReadsPerSecond)
	return tasks
}

func (r *readLoad) observeOutcome(cycle *pb.Cycle) {
	if cycle.Status != pb.CycleStatus_CYCLE_STATUS_SETTLED || r.outcomeCount.Add(1)%cyclesPerSample != 1 {
		return
	}
	leg := cycle.Legs[rand.IntN(len(cycle.Legs))]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.subjects = append(r.subjects, readSubject{
		submissionID: strings.Clone(cycle.SubmissionId), cycleID: strings.Clone(cycle.CycleId), ledger: leg.Ledger,
		payer: strings.Clone(leg.Payer), payee: strings.Clone(leg.Payee),
		obligationID: strings.Clone(leg.Allocations[0].ObligationId),
	})
}

func (r *readLoad) drawSubject() (subject readSubject, found bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.subjects) == 0 {
		return subject, false
	}
	return r.subjects[rand.IntN(len(r.subjects))], true
}

func (r *readLoad) sendReads(ctx context.Context, traffic replay.Traffic, kinds []readKind, perSecond float64) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	interval := max(time.Duration(float64(time.Second)/perSecond/float64(len(kinds))), 1)
	for index := range int(r.load.Duration / interval) {
		dueAt, kind := traffic.StartTime.Add(time.Duration(index)*interval), kinds[index%len(kinds)]
		if err := wait.SleepFor(ctx, time.Until(dueAt)); err != nil {
			return err
		}
		if subject, found := r.drawSubject(); found {
			calls.Go(func() {
				err := kind.call(ctx, traffic.Client, subject)
				latency := time.Since(dueAt)
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.latencies[kind.name] = append(r.latencies[kind.name], latency)
				if err != nil {
					r.failureCount++
					r.firstFailure = cmp.Or(r.firstFailure, err)
				}
			})
		}
	}
	return nil
}

func (r *readLoad) addFigures(s *session) {
	readCount := 0
	for _, kind := range slices.Concat(readKinds, treasuryReadKinds) {
		readCount += len(r.latencies[kind.name])
		s.addLatencyFigures(kind.name, r.latencies[kind.name])
	}
	s.AddCheck(readCount > 0 && r.failureCount == 0, "every read is answered",
		"%d of %d failed; first error: %v", r.failureCount, readCount, r.firstFailure)
}

func (s *session) addLatencyFigures(name string, latencies []time.Duration) {
	slices.Sort(latencies)
	if len(latencies) > 0 {
		getMS := func(percent int) float64 {
			return float64(latencies[((len(latencies)*percent)+99)/100-1].Milliseconds())
		}
		s.AddFigure(name+": p50", getMS(50), "ms")
		s.AddFigure(name+": p99", getMS(99), "ms")
		s.AddFigure(name+": longest", getMS(100), "ms")
	}
}
