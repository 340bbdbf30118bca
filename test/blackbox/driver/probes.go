package driver

import (
	"context"
	"math/rand/v2"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

const (
	accountReaderCount = 4
	// probeTimeout keeps a probe from waiting out a fault.
	probeTimeout = 10 * time.Second
)

// startProbe repeats probe with a random source of its own.
func (d *Driver) startProbe(interval time.Duration, probe func(context.Context, *rand.Rand)) {
	random := rand.New(rand.NewPCG(d.options.Seed, d.idCounter.Add(1)))
	d.startLoop(interval, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		probe(ctx, random)
	})
}

func (d *Driver) startProbes() {
	for range accountReaderCount {
		d.startProbe(10*time.Millisecond, d.readAccount)
	}
	for _, ledger := range d.network.Ledgers {
		d.startProbe(50*time.Millisecond, func(ctx context.Context, random *rand.Rand) {
			d.transferAndRead(ctx, random, ledger.Ledger)
		})
	}
	d.startProbe(20*time.Millisecond, d.readRecentCycle)
	d.startProbe(300*time.Millisecond, d.readOwnData)
	d.startProbe(time.Second, func(ctx context.Context, _ *rand.Rand) {
		probeCall(ctx, d.prober, record.Call, d.prober.GetClusterStatus, &pb.GetClusterStatusRequest{})
	})
	d.startProbe(500*time.Millisecond, d.probeAccessControl)
	d.startProbe(2*time.Second, d.probeInputValidation)
	d.actors.Go(d.probeTokens)
	d.actors.Go(func() { d.followParticipant(d.population.scarce[0], nil) })
}

func (d *Driver) drawScarceAccount(random *rand.Rand) (participant, uint32) {
	return d.population.scarce[random.IntN(scarceParticipantCount)], 1 +
		random.Uint32N(uint32(min(scarceLedgerCount, len(d.network.Ledgers))))
}

// readAccount reads an account that many cycles change.
func (d *Driver) readAccount(ctx context.Context, random *rand.Rand) {
	member, ledger := d.drawScarceAccount(random)
	probeCall(ctx, member.prober, record.Call, member.prober.GetAccount, &pb.GetAccountRequest{Ledger: ledger})
}

// transferAndRead reads an account directly after a write to it, which exposes a stale read.
func (d *Driver) transferAndRead(ctx context.Context, random *rand.Rand, ledger uint32) {
	s, payer, payee := d.prober, d.population.ample[0], d.population.ample[1]
	probeCall(ctx, s, record.Write, s.executeWrite, d.newTransfer(ledger, payer, payee, 1+random.Int64N(maxAmount)))
	probeCall(ctx, s, record.Call, s.GetAccount, &pb.GetAccountRequest{Ledger: ledger, Participant: payee})
}

// readRecentCycle looks up a submission while it is in flight or shortly after.
func (d *Driver) readRecentCycle(ctx context.Context, random *rand.Rand) {
	recent := d.recentIDs.Load()
	if recent != nil && sleepUnlessDone(ctx, time.Duration(random.IntN(600))*time.Millisecond) {
		probeCall(ctx, d.prober, record.Call, d.prober.GetCycle, &pb.GetCycleRequest{SubmissionId: recent.submissionID})
	}
}

// readOwnData sends unfiltered searches with a participant's token. The replies must show nothing of others.
func (d *Driver) readOwnData(ctx context.Context, random *rand.Rand) {
	member, ledger := d.drawScarceAccount(random)
	s := member.prober
	probeCall(ctx, s, record.Call, s.ListAccounts, &pb.ListAccountsRequest{AllowPartial: true})
	probeCall(ctx, s, record.Call, s.ListObligations, &pb.ListObligationsRequest{Ledger: ledger, Limit: 10})
	probeCall(ctx, s, record.Call, s.ListOpenLegs, &pb.ListOpenLegsRequest{Limit: 10, AllowPartial: true})
	response, _ := recordCall(ctx, s, record.Call, s.ListCycles,
		&pb.ListCyclesRequest{Selection: pb.CycleSelection_CYCLE_SELECTION_RECENT, Limit: 5})
	for _, cycle := range response.GetCycles() {
		probeCall(ctx, s, record.Call, s.GetCycle, &pb.GetCycleRequest{SubmissionId: cycle.SubmissionId})
	}
}
