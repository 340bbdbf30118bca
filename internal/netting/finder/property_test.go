package finder_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// randomRun interleaves clients, the coordinator and the delivery of events at random.
type randomRun struct {
	*fixture
	random           *rand.Rand
	participantCount int
	posted           []*pb.Obligation
	locked           []*attempt
}

// The runs from firstSweepSeed on leave their searches to sweeps. Of those from
// firstConcurrentSeed on, which have several workers and some ample accounts, half do.
const firstSweepSeed, firstConcurrentSeed = 1000, 2000

// listSeeds returns count seeds of each kind.
func listSeeds(count uint64) (seeds []uint64) {
	for seed := range count {
		seeds = append(seeds, seed, firstSweepSeed+seed)
	}
	return seeds
}

func newRandomRun(t *testing.T, seed uint64) *randomRun {
	random, config := rand.New(rand.NewPCG(seed, 0)), newConfig()
	config.SetOff, config.MaxInFlight = random.IntN(4) > 0, 1+random.IntN(20)
	config.NettingWindow = time.Duration(random.IntN(3)) * 400 * time.Millisecond
	if random.IntN(4) == 0 {
		config.Ledgers[2].Currency = "EUR"
	}
	if seed >= firstConcurrentSeed {
		// Each of the concurrent tasks gets a sixteenth of the capacity.
		config.WorkerCount, config.MaxInFlight = 3, 20*config.MaxInFlight
	}
	run := &randomRun{fixture: newFixture(t, config), random: random, participantCount: 3 + random.IntN(22)}
	if seed >= firstSweepSeed && (seed < firstConcurrentSeed || seed%2 == 0) {
		run.hubDegree = 1 + int32(seed%6)
		run.restartFinder()
	}
	for count := 0; seed >= firstConcurrentSeed && count < 3*run.participantCount; count++ {
		run.depositFunds(run.drawLedger(), run.drawParticipant(), 10+random.Int64N(100))
	}
	return run
}

func (r *randomRun) drawLedger() uint32 {
	return 1 + r.random.Uint32N(3)
}

func (r *randomRun) drawParticipant() string {
	return fmt.Sprint("p", r.random.IntN(r.participantCount))
}

// drawAmount stays small enough that no cycle is dust.
func (r *randomRun) drawAmount() int64 {
	return 1 + r.random.Int64N(12)
}

// takeOrderlyStep does something that never invalidates a planned cycle.
func (r *randomRun) takeOrderlyStep() {
	switch choice := r.random.IntN(12); {
	case choice < 3:
		obligation := &pb.Obligation{Ledger: r.drawLedger(), Debtor: r.drawParticipant()}
		obligation.Id = r.postObligation(obligation.Ledger, obligation.Debtor, r.drawParticipant(), r.drawAmount())
		r.posted = append(r.posted, obligation)
	case choice < 4:
		r.depositFunds(r.drawLedger(), r.drawParticipant(), r.drawAmount())
	case choice < 7:
		r.deliverEvents(r.drawLedger())
	case choice < 9:
		r.planCycles()
	case choice < 11 && len(r.queued) > 0:
		if started := r.lockLegs(takeRandom(r.random, &r.queued), 0); started != nil {
			r.locked = append(r.locked, started)
		}
	case len(r.locked) > 0:
		started := takeRandom(r.random, &r.locked)
		if r.random.IntN(3) == 0 {
			// The finder must not spend what a superseded attempt releases.
			r.cancelLegs(started, true)
			r.runStep()
			started = r.lockLegs(started.submission, 1)
		}
		if started != nil {
			r.claimLegs(started)
		}
	}
}

func (r *randomRun) takeDisruptiveStep() {
	switch choice := r.random.IntN(16); {
	case choice < 6 && len(r.posted) > 0:
		if target := r.posted[r.random.IntN(len(r.posted))]; choice < 2 {
			r.cancelObligation(target.Ledger, target.Debtor, target.Id)
		} else {
			r.amendObligation(target.Ledger, target.Debtor, target.Id, r.drawAmount())
		}
	case choice < 9:
		r.transferFunds(r.drawLedger(), r.drawParticipant(), r.drawParticipant(), r.drawAmount())
	case choice < 11:
		r.configureAccount(r.drawLedger(), &pb.ConfigureAccountCommand{
			Participant: r.drawParticipant(), Suspended: proto.Bool(r.random.IntN(4) == 0),
			EscrowCap: proto.Int64(r.random.Int64N(6)),
		})
	case choice < 13:
		r.setPaused(r.drawLedger(), r.random.IntN(5) == 0)
	case choice < 15:
		r.finder.SetLedgerReachable(r.drawLedger(), r.random.IntN(2) == 0)
	default:
		r.restartFinder()
	}
}

func takeRandom[T any](random *rand.Rand, elements *[]T) T {
	index := random.IntN(len(*elements))
	element := (*elements)[index]
	*elements = slices.Delete(*elements, index, index+1)
	return element
}

// finishRun stops the traffic and checks the ledgers' final state by brute force.
func (r *randomRun) finishRun() {
	for _, started := range r.locked {
		r.claimLegs(started)
	}
	for index := range r.ledgers {
		r.finder.SetLedgerReachable(uint32(index+1), true)
	}
	r.runUntilIdle()
	var open []*pb.Obligation
	var usable []*pb.Obligation
	accounts := map[string]*pb.Account{}
	for index := range r.ledgers {
		state := r.getOpenState(uint32(index + 1))
		for _, account := range state.Accounts {
			accounts[fmt.Sprint(account.Participant, "/", account.Ledger)] = account
		}
		open = append(open, state.Obligations...)
		if !state.Status.Paused {
			usable = append(usable, state.Obligations...)
		}
	}
	if actual := r.finder.GetStatus().OpenObligationCount; actual != uint64(len(open)) {
		r.t.Fatalf("the view has %d open obligations, expected %d", actual, len(open))
	}
	for _, obligation := range open {
		explanation := r.explainObligation(obligation.Ledger, obligation.Id)
		if explanation.GetRemainder() != obligation.Amount-obligation.Settled ||
			explanation.Cause == pb.OpenCause_OPEN_CAUSE_SCHEDULED {
			r.t.Fatalf("obligation %v is explained as %v", obligation, explanation)
		}
	}
	getAccount := func(participant string, ledger uint32) *pb.Account {
		return accounts[fmt.Sprint(participant, "/", ledger)]
	}
	for _, first := range usable {
		r.rejectFundableCycle([]*pb.Obligation{first}, usable, getAccount)
	}
}

// rejectFundableCycle fails the test if path extends to a cycle that can carry one minor unit.
func (r *randomRun) rejectFundableCycle(path, usable []*pb.Obligation, getAccount func(string, uint32) *pb.Account) {
	last := path[len(path)-1]
	canFollow := func(next *pb.Obligation) bool {
		payer := getAccount(next.Debtor, next.Ledger)
		return next.Debtor == last.Creditor && !payer.Suspended && !getAccount(next.Creditor, next.Ledger).Suspended &&
			r.config.Ledgers[next.Ledger-1].Currency == r.config.Ledgers[last.Ledger-1].Currency &&
			(payer.Balance > 0 && payer.EscrowCap != swap.LeastEscrowCap || r.config.SetOff && next.Ledger == last.Ledger)
	}
	if canFollow(path[0]) {
		r.t.Fatalf("the idle finder left the fundable cycle %v", path)
	}
	if len(path) == swap.MaxHops ||
		slices.ContainsFunc(path, func(hop *pb.Obligation) bool { return hop.Debtor == last.Creditor }) {
		return
	}
	for _, next := range usable {
		if next.Debtor == last.Creditor && canFollow(next) {
			r.rejectFundableCycle(append(path, next), usable, getAccount)
		}
	}
}

func checkOrderlyRun(t *testing.T, seed uint64) {
	run := newRandomRun(t, seed)
	for range 400 {
		run.takeOrderlyStep()
	}
	run.finishRun()
	if run.refusedCount > 0 {
		t.Errorf("%d cycles were refused, expected 0", run.refusedCount)
	}
}

func TestFinderNeverCompetesWithItself(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, seed := range listSeeds(150) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { checkOrderlyRun(t, seed) })
	}
}

func runWithDisruptions(t *testing.T, seed uint64) *randomRun {
	run := newRandomRun(t, seed)
	for range 500 {
		run.takeOrderlyStep()
		if run.random.IntN(6) == 0 {
			run.takeDisruptiveStep()
		}
	}
	run.finishRun()
	return run
}

func TestFinderLeavesNoFundableCycleAfterDisruptions(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, seed := range listSeeds(300) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runWithDisruptions(t, seed) })
	}
}

func TestFinderLeavesNoFundableCycleBehindLockWindows(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, seed := range listSeeds(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			run := newRandomRun(t, seed)
			// The windows start at their minimum.
			run.config.LockTimeout, run.config.MaxInFlight = time.Millisecond, 1000
			run.restartFinder()
			run.approveLock = func(*pb.CycleSubmission) bool { return true }
			for index := range 3 {
				run.setSelfLocking(fmt.Sprint("p", index), true)
			}
			for range 200 {
				run.postFunded(run.drawLedger(), run.drawParticipant(), run.drawParticipant(), run.drawAmount())
			}
			for range 400 {
				run.takeOrderlyStep()
			}
			run.finishRun()
		})
	}
}

func TestConcurrentWorkersLeaveNoFundableCycle(t *testing.T) {
	longtest.SkipIfShort(t)
	for seed := uint64(firstConcurrentSeed); seed < firstConcurrentSeed+100; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithDisruptions(t, seed)
			checkOrderlyRun(t, seed)
		})
	}
}

// Every cycle has a multiple of swap.MaxHops hops, so one search lists several.
func TestListedPathsLeaveNoFundableCycle(t *testing.T) {
	for seed := range uint64(60) {
		run, width := newRandomRun(t, seed+seed%2*firstConcurrentSeed), 3
		for range 90 {
			debtor := run.random.IntN(swap.MaxHops * width)
			creditor := (debtor + 1 + swap.MaxHops*run.random.IntN(width)) % (swap.MaxHops * width)
			ledger, amount := run.drawLedger(), run.drawAmount()
			run.postObligation(ledger, fmt.Sprint("p", debtor), fmt.Sprint("p", creditor), amount)
			run.depositFunds(ledger, fmt.Sprint("p", debtor), max(amount-run.random.Int64N(2), 1))
			run.runStep()
			run.settleQueued()
		}
		run.finishRun()
	}
}

func TestFinderIsDeterministic(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, seed := range listSeeds(20) {
		first, second := runWithDisruptions(t, seed).settled, runWithDisruptions(t, seed).settled
		if !slices.EqualFunc(first, second, func(left, right *pb.CycleSubmission) bool {
			return proto.Equal(left, right)
		}) {
			t.Fatalf("seed=%d settled different cycles in two runs", seed)
		}
	}
}
