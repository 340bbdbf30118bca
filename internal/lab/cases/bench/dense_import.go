package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	maxDenseParticipantCount = 5000
	probeInterval            = 100 * time.Millisecond
	probePrefix              = "probe"
)

// probeAmounts are the debts of a probe's two participants to each other.
var probeAmounts = [2]int64{100_00, 70_00}

// probeSet posts, as a client of its own, one pair of mutual debts in each probeInterval.
type probeSet struct {
	count, ledgerCount int

	mutex     sync.Mutex
	startTime time.Time
	latencies []time.Duration
}

// createDebt returns the debt of one side, 0 or 1, of a probe.
func (p *probeSet) createDebt(index, side int) *pb.PostObligationRequest {
	getName := func(side int) string { return fmt.Sprintf("%s-%d-%d", probePrefix, side, index) }
	return &pb.PostObligationRequest{
		Ledger: uint32(1 + (index+side)%p.ledgerCount), Id: strconv.Itoa(index),
		Debtor: getName(side), Creditor: getName(1 - side), Amount: probeAmounts[side],
	}
}

func (p *probeSet) postPairs(ctx context.Context, traffic replay.Traffic) error {
	p.mutex.Lock()
	p.startTime = traffic.StartTime
	p.mutex.Unlock()
	var posts errgroup.Group
	for index := 0; index < p.count; index++ {
		if wait.SleepFor(ctx, time.Duration(index)*probeInterval-time.Since(traffic.StartTime)) != nil {
			break
		}
		for side := range probeAmounts {
			posts.Go(func() error { return getError(traffic.Client.PostObligation(ctx, p.createDebt(index, side))) })
		}
	}
	return posts.Wait()
}

func (p *probeSet) observeOutcome(cycle *pb.Cycle) {
	if cycle.Status != pb.CycleStatus_CYCLE_STATUS_SETTLED || !strings.HasPrefix(cycle.Legs[0].Payer, probePrefix) {
		return
	}
	index, _ := strconv.Atoi(cycle.Legs[0].Allocations[0].ObligationId)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latencies = append(p.latencies, time.Since(p.startTime)-time.Duration(index)*probeInterval)
}

// executeDenseImport sends, at at_ms = 0, a debt from every participant to every other.
func executeDenseImport(ctx context.Context, s *session) error {
	parameters := s.load.Parameters
	if parameters.ParticipantCount > maxDenseParticipantCount {
		return fmt.Errorf("participants=%d, expected at most %d", parameters.ParticipantCount, maxDenseParticipantCount)
	}
	parameters.LedgerCount = s.Settings.LedgerCount
	generator, err := workload.New(parameters)
	if err != nil {
		return err
	}
	posts, accounts := generator.GenerateCompleteGraph()
	probes := &probeSet{count: max(int(parameters.Duration/probeInterval), 1), ledgerCount: parameters.LedgerCount}
	for index := range probes.count {
		for side := range probeAmounts {
			debt := probes.createDebt(index, side)
			accounts = append(accounts,
				dayfile.Account{Participant: debt.Debtor, Ledger: debt.Ledger, Balance: debt.Amount})
		}
	}
	day := &replay.Day{Accounts: slices.Values(accounts), Events: posts, Length: parameters.Duration}
	_, err = s.Replay(ctx, s.name, day, replay.Options{During: probes.postPairs, OnOutcome: probes.observeOutcome})
	if err != nil {
		return err
	}
	s.addLatencyFigures("unrelated pair", probes.latencies)
	s.AddCheck(len(probes.latencies) == probes.count, "every unrelated pair settles once",
		"%d settlements of %d pairs", len(probes.latencies), probes.count)
	return nil
}
