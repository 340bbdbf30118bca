// Package driver acts as the operator and the participants of a cluster, through the public API only, and records
// each request and reply.
package driver

import (
	"context"
	"fmt"
	"log"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// retryTimeout exceeds every outage that a run is expected to contain, so that each write gets a definite answer.
const retryTimeout = 5 * time.Minute

// Options describes the load.
type Options struct {
	// Connection has an operator's token.
	Connection       client.Config
	CyclesPerSecond  int
	Duration         time.Duration
	ParticipantCount int
	Seed             uint64
}

// Driver runs the phases of one run: NewDriver, RunLoad, WaitUntilQuiescent, ReadFinalState and Close.
type Driver struct {
	options  Options
	recorder *record.Recorder
	// operator retries; prober does not, and so observes the cluster in the middle of faults.
	operator, prober session
	network          *pb.Network
	prefix           string
	population       population
	idCounter        atomic.Uint64

	// pendingCalls counts calls without a reply, and calls that are scheduled.
	pendingCalls sync.WaitGroup
	// actors and streams run in the background until their cancel function is called.
	actors, streams backgroundGroup
	ledgerCursors   []atomic.Uint64 // By ledger - 1.
	shardCursors    []atomic.Uint64 // By shard - 1.
	foundCycles     *foundCycles
	settledCount    atomic.Int64
	finalStatus     *pb.ClusterStatus
	recentIDs       atomic.Pointer[recentIDs]
	// tokensAreInvalid is set once the tokens of probeTokens have expired or been revoked.
	tokensAreInvalid atomic.Bool
}

// backgroundGroup is a set of goroutines that end together.
type backgroundGroup struct {
	sync.WaitGroup
	ctx    context.Context
	cancel context.CancelFunc
}

func (g *backgroundGroup) stopAndWait() {
	g.cancel()
	g.Wait()
}

// NewDriver connects, starts to record the event streams, and funds new participants.
func NewDriver(ctx context.Context, options Options, recorder *record.Recorder) (*Driver, error) {
	d := &Driver{options: options, recorder: recorder, prefix: strconv.FormatInt(time.Now().UnixMilli(), 36) + "-"}
	var err error
	d.operator, err = d.openSession(retryTimeout)
	if err != nil {
		return nil, err
	}
	d.prober, err = d.openSession(-1)
	if err != nil {
		return nil, err
	}
	d.network, err = d.operator.GetNetwork(ctx, &pb.GetNetworkRequest{})
	if err != nil {
		return nil, fmt.Errorf("GetNetwork: %w", err)
	}
	recorder.Append(record.Entry{Label: record.Run, Caller: d.prefix, Response: d.network})
	d.actors.ctx, d.actors.cancel = context.WithCancel(ctx)
	d.streams.ctx, d.streams.cancel = context.WithCancel(ctx)
	d.startStreams()
	if err := d.createPopulation(ctx); err != nil {
		d.Close()
		return nil, fmt.Errorf("create participants: %w", err)
	}
	return d, nil
}

// GetNetwork returns the cluster's ledgers and settings.
func (d *Driver) GetNetwork() *pb.Network { return d.network }

// GetOperator returns a client with the operator's token.
func (d *Driver) GetOperator() *client.Client { return d.operator.Client }

// RunLoad sends traffic for the configured duration. Replies may still be outstanding when it returns.
func (d *Driver) RunLoad(ctx context.Context) {
	d.startSelfLockingParticipants()
	d.startProbes()
	d.scheduleCall(0, func() { d.toggleControls(d.actors.ctx) })
	var workers sync.WaitGroup
	workerCount := (d.options.CyclesPerSecond + maxWorkerRate - 1) / maxWorkerRate
	for index := range workerCount {
		workers.Go(func() { d.runWorker(ctx, index, float64(d.options.CyclesPerSecond)/float64(workerCount)) })
	}
	d.startLoop(5*time.Second, func(context.Context) {
		log.Printf("%5.1fs %d cycles settled", d.recorder.GetTime().Seconds(), d.settledCount.Load())
	})
	workers.Wait()
}

// Close stops all background activity.
func (d *Driver) Close() {
	d.actors.stopAndWait()
	d.streams.stopAndWait()
	d.operator.Close()
	d.prober.Close()
}

func (d *Driver) createID() string {
	return d.prefix + strconv.FormatUint(d.idCounter.Add(1), 36)
}

// scheduleCall runs call after delay, and counts it in pendingCalls until it returns.
func (d *Driver) scheduleCall(delay time.Duration, call func()) {
	d.pendingCalls.Add(1)
	time.AfterFunc(delay, func() {
		defer d.pendingCalls.Done()
		call()
	})
}

// startLoop repeats step, with a pause of interval, until the actors stop.
func (d *Driver) startLoop(interval time.Duration, step func(context.Context)) {
	d.actors.Go(func() {
		for step(d.actors.ctx); sleepUnlessDone(d.actors.ctx, interval); {
			step(d.actors.ctx)
		}
	})
}

// sleepUnlessDone returns false if ctx ends first.
func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
