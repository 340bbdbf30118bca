package replay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay/mesh"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/usage"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Options describes what a run produces besides its Report.
type Options struct {
	// GatewayNumber, unless it is 0, selects the only gateway that the run uses.
	GatewayNumber int
	// OutputDirectory receives the output files. With "", none is written.
	OutputDirectory string
	// Observer may be nil.
	Observer Observer
	// OnOutcome and OnLegRow, if set, receive the rows of cycles.csv and legs.csv, concurrently.
	// They copy what they keep.
	OnOutcome func(cycle *pb.Cycle)
	OnLegRow  func(row audit.LegRow)

	// During, if set, runs beside the day's traffic, which does not end before it returns.
	During func(ctx context.Context, traffic Traffic) error

	// Before and After, if set, run on the fresh cluster of RunLocal: before the day, and after an audit that passed.
	Before, After func(ctx context.Context, local *cluster.Local) error

	// Runners, if it lists several, needs a cluster that is running.
	Runners Runners

	// clusterDirectory holds the nodes' data, if they run on this machine.
	clusterDirectory string
}

// Traffic describes a day in progress to Options.During.
type Traffic struct {
	// Client has an operator's token, and a connection that carries none of the day's rows or events.
	Client *client.Client
	// StartTime is at_ms = 0.
	StartTime time.Time
}

// run is the state of one call of Run.
type run struct {
	access   *cluster.Access
	settings config.Settings
	day      *Day
	options  Options
	id       string
	// fail ends the run with a cause.
	fail context.CancelCauseFunc

	// client makes the unary calls. loadClients write and streamClients read the
	// audit's streams; each has its own connection, to one gateway after another.
	streamClients []*client.Client
	client        *client.Client
	loadClients   []*client.Client
	writer        *writer
	agents        *agentSet
	injector      *recordingInjector
	faults        faultHistory
	pausedLedgers []uint32

	// These are zero unless the run is divided among several runners.
	partition audit.Partition
	mesh      *mesh.Mesh
	exchange  live.Exchange

	auditor *audit.Auditor
	// If the audit is deferred, recording is set, and follower is nil until the traffic has ended.
	follower *live.Follower
	// isAuditingRecordedReplies is set while the auditor gets outcomes that the recorder has counted.
	isAuditingRecordedReplies bool
	recording                 *live.Recording
	recorder                  *recorder
	output                    *output
	// funding is nil unless the day's funding is scarce.
	funding   *fundingTracker
	startTime time.Time
	stages    []usage.Stage
}

// Run plays day against a running cluster and audits the result. A report is
// returned whenever the audit was reached, and the error is nil only if it passed.
func Run(ctx context.Context, access *cluster.Access, day *Day, options Options) (*Report, error) {
	options.Observer = cmp.Or[Observer](options.Observer, silentObserver{})
	settings := access.Config.Settings
	r := &run{
		access: access, settings: settings, day: day, options: options, id: "replay-" + rand.Text()[:8],
		faults:   faultHistory{settings: settings},
		recorder: newRecorder(NewFormat(settings), day.Length),
	}
	if err := r.checkRunners(); err != nil {
		return nil, err
	}
	ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	r.injector = &recordingInjector{Injector: fault.NewInjector(access), fail: r.fail}
	if err := r.connectClients(); err != nil {
		return nil, err
	}
	defer r.disconnectClients()
	if options.OutputDirectory == "" {
		report, _, err := r.playAndAudit(ctx)
		return report, err
	}
	// balances.csv is written after ctx has ended.
	readDecimalPlaces := func(ledger uint32) (int,
		bool) {
		return r.readDecimalPlaces(context.WithoutCancel(ctx), ledger)
	}
	var err error
	r.output, err = createOutput(options.OutputDirectory, r.recorder.format, readDecimalPlaces)
	if err != nil {
		return nil, err
	}
	report, accounts, err := r.playAndAudit(ctx)
	r.fail(nil)
	if closeErr := r.output.closeStreams(); closeErr != nil || report == nil {
		return report, errors.Join(err, closeErr)
	}
	return report, errors.Join(err, r.output.writeResults(accounts, report))
}

// readDecimalPlaces is for a ledger that was added during the run. It fails the run if it returns false.
func (r *run) readDecimalPlaces(ctx context.Context, ledger uint32) (int, bool) {
	network, err := r.loadClients[0].GetNetwork(ctx, &pb.GetNetworkRequest{})
	if err == nil && int(ledger) > len(network.Ledgers) {
		err = fmt.Errorf("the gateway lists %d ledgers", len(network.Ledgers))
	}
	if err != nil {
		r.fail(fmt.Errorf("read the decimal places of ledger=%d: %w", ledger, err))
		return 0, false
	}
	return int(network.Ledgers[ledger-1].DecimalPlaces), true
}

func (r *run) playAndAudit(ctx context.Context) (_ *Report, _ []*pb.Account, err error) {
	meter := usage.StartMeter(ctx, r.access)
	defer meter.Stop()
	if err := r.startAudit(ctx); err != nil {
		return nil, nil, err
	}
	if r.recording != nil {
		defer func() { err = errors.Join(err, r.recording.Close()) }()
	}
	r.writer = newWriter(r)
	defer r.writer.close()
	r.agents = newAgentSet(r)
	defer r.agents.stopAll()
	// A cluster that this process did not start outlives the run.
	defer func() {
		err = errors.Join(err, r.resumeLedgers(ctx),
			r.injector.endEndless(context.WithoutCancel(ctx), func([]config.NodeID) bool { return true }))
	}()

	setUpStart := time.Now()
	if err := r.setUp(ctx); err != nil {
		return nil, nil, fmt.Errorf("set up: %w", err)
	}
	if r.day.DropsRefusedWrites {
		r.writer.openPipelines(true)
	}
	initialHistoryBytes := sumHistoryBytes(r.options.clusterDirectory)
	samples, footprints, playErr := r.playAndSample(ctx, meter)
	historyBytes := sumHistoryBytes(r.options.clusterDirectory) - initialHistoryBytes
	if ctx.Err() != nil {
		return nil, nil, context.Cause(ctx)
	}

	r.options.Observer.ObservePhase(PhaseAudit)
	r.writer.close()
	result, err := r.finishAudit(ctx)
	if err != nil {
		return nil, nil, errors.Join(playErr, fmt.Errorf("audit: %w", err))
	}
	report, err := r.createReport(ctx, samples)
	if err != nil {
		return nil, nil, errors.Join(playErr, err)
	}
	report.Stages = r.stages
	report.HistoryBytes, report.IsAuditDeferred = historyBytes, r.day.DeferAudit
	report.SetUpSeconds = roundToHundredths(r.startTime.Sub(setUpStart).Seconds())
	report.SkippedRows, report.UnusedColumns = r.day.skippedRows, r.day.unusedColumns
	report.RepeatedRows, report.Audit = int64(r.day.repeatedRowCount), result.Report
	report.Faults, report.Footprints = append([]fault.Record{}, r.faults.records...), footprints
	return report, result.Accounts, errors.Join(playErr, result.Report.GetError())
}
