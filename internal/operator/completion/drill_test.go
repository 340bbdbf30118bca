package completion_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/audit"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	firstDrillSeed = flag.Uint64("drill.seed", 3, "the first seed of TestAcceptedLossLeavesNoCycleSplit")
	drillSeedCount = flag.Uint64("drill.seed-count", 2, "the number of its seeds")
)

const (
	drillLedgerCount = 3
	drillRingCount   = 60
	// A ring takes between half of drillDuration and all of it.
	drillDuration = 6 * time.Second
	// maxRunbookRoundCount exceeds the length of each chain of lost writes that funds a leg.
	maxRunbookRoundCount = 8
)

type drill struct {
	*fixture
	// sender repeats no request by itself.
	sender *client.Client
	rings  []*drillRing
}

func (d *drill) newClient(changeConfig func(*client.Config)) *client.Client {
	config, err := d.NewClientConfig()
	require.NoError(d.t, err)
	config.RetryTimeout = -1
	changeConfig(&config)
	created, err := client.New(config)
	require.NoError(d.t, err)
	return created
}

// The drill loses random groups during traffic with every kind of write, each back to one of two random moments. It then
// follows docs/guides/recovery.md with the operator's commands, and audits the cycles.
func TestAcceptedLossLeavesNoCycleSplit(t *testing.T) {
	t.Parallel()
	for seed := *firstDrillSeed; seed < *firstDrillSeed+*drillSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runDrill(t, rand.New(rand.NewPCG(seed, seed)))
		})
	}
}

func runDrill(t *testing.T, random *rand.Rand) {
	ledgers, hasFinder := random.Perm(drillLedgerCount), random.IntN(2) == 0
	var groups []string
	for _, index := range ledgers[1 : 2+random.IntN(drillLedgerCount-1)] {
		groups = append(groups, fmt.Sprint("ledger-", index+1))
	}
	if random.IntN(2) == 0 {
		groups = slices.Insert(groups, random.IntN(len(groups)+1), "coordinator-1")
	}
	t.Logf("lost_groups=%v has_finder=%t", groups, hasFinder)
	d := &drill{fixture: startFixture(t, fmt.Sprint("ledger_count=", drillLedgerCount), map[bool]string{true: "finder_count=1", false: "finder_count=0"}[hasFinder])}
	d.sender = d.newClient(func(*client.Config) {})
	defer d.sender.Close()
	for index := range drillRingCount {
		d.rings = append(d.rings, planRing(fmt.Sprint("ring-", index), rand.New(rand.NewPCG(random.Uint64(), 0)), uint32(ledgers[0]+1), !hasFinder))
	}
	d.addMembers()

	backups := d.loseGroups(random, groups)
	for _, group := range groups {
		// The exit status is 1 while a leg waits.
		err := d.runCommand("cluster", "accept-loss", group, "--backup", backups[random.IntN(len(backups))])
		if err != nil && !strings.Contains(err.Error(), group+" continues") {
			t.Fatal(err)
		}
	}
	d.RequireReady()
	require.NoError(t, d.followRunbook(groups))
	d.checkAudit()
}

func (d *drill) addMembers() {
	request := &pb.AddMembersRequest{}
	for _, ring := range d.rings {
		request.Participants = append(request.Participants, ring.members...)
	}
	_, err := d.api.AddMembers(d.t.Context(), request)
	require.NoError(d.t, err)
}

// loseGroups returns the backups that it has taken during the traffic.
func (d *drill) loseGroups(random *rand.Rand, groups []string) (backups []string) {
	ctx, stopTraffic := context.WithCancel(d.t.Context())
	var traffic sync.WaitGroup
	defer traffic.Wait()
	defer stopTraffic()
	startedAt := time.Now()
	// Half of the rings settle after the backups, and the loss follows most rings, however slow the machine is.
	backupsTaken, finishedRings := make(chan struct{}), make(chan struct{}, len(d.rings))
	for index, ring := range d.rings {
		traffic.Go(func() {
			if ring.sendSteps(ctx, d, ring.fundedStepCount); index%2 == 0 {
				select {
				case <-backupsTaken:
				case <-ctx.Done():
				}
			}
			ring.sendSteps(ctx, d, len(ring.steps))
			finishedRings <- struct{}{}
		})
	}
	for _, earliest := range []float64{0.1, 0.35} {
		time.Sleep(time.Until(startedAt.Add(time.Duration((earliest + 0.25*random.Float64()) * float64(drillDuration)))))
		backups = append(backups, d.createBackup())
	}
	if close(backupsTaken); random.IntN(2) == 0 {
		request := &pb.CloseDayRequest{Date: time.Now().AddDate(0, 0, -1).Format(time.DateOnly), PayDue: random.IntN(2) == 0}
		traffic.Go(func() { _, _ = d.sender.CloseDay(ctx, request) })
	}
	for range int((0.8 + 0.2*random.Float64()) * drillRingCount) {
		<-finishedRings
	}
	targets := []string{"archive-1"}
	for _, group := range groups {
		targets = append(targets, strings.ReplaceAll(group, "-", "/"))
	}
	d.wipeNodes(targets...)
	return backups
}

// followRunbook repeats the lost writes and the completions until no leg waits.
func (d *drill) followRunbook(groups []string) (err error) {
	d.addMembers()
	for range maxRunbookRoundCount {
		var repetitions sync.WaitGroup
		for _, ring := range d.rings {
			repetitions.Go(func() { ring.repeatWrites(d.t.Context(), d) })
		}
		repetitions.Wait()
		err = nil
		for _, group := range groups {
			if strings.HasPrefix(group, "ledger-") {
				err = errors.Join(err, d.runCommand("cluster", "complete-legs", group))
			}
		}
		if err == nil {
			return nil
		}
	}
	for _, ring := range d.rings {
		if strings.Contains(err.Error(), ring.name+"-") {
			d.t.Logf("%s waits after:\n%s", ring.name, strings.Join(ring.results, "\n"))
		}
	}
	return err
}

func (d *drill) checkAudit() {
	report, _ := d.runAudit()
	d.t.Logf("completed_legs=%d", report.Counts.CompletedLegs)
	if report.Counts.CompletedLegs == 0 || len(report.UnpaidLegs) > 0 {
		d.t.Errorf("completed_legs=%d and unpaid_legs=%+v, expected some completed and no unpaid", report.Counts.CompletedLegs, report.UnpaidLegs)
	}
	for _, verdict := range report.Promises {
		if (verdict.Promise == audit.PromiseAtomicity || verdict.Promise == audit.PromiseConservation) && !verdict.Passed {
			d.t.Errorf("promise=%s has violations=%v", verdict.Promise, verdict.Violations)
		}
	}
}
