package witness

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/transport"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// callTimeout bounds the delay that a silent witness adds to the start of a group, and loadTimeout that
	// of a ledger which is loading its state.
	callTimeout = 2 * time.Second
	loadTimeout = time.Minute
	// readinessTimeout bounds the question to a silent witness whether it is starting.
	readinessTimeout = 250 * time.Millisecond
	pollInterval     = 20 * time.Millisecond
)

// StartingReason is the answer of a node's /readyz while it loads its state.
const StartingReason = "starting"

// Client asks the witnesses of the replica ID.
type Client struct {
	ID      config.NodeID
	Network *transport.Network
	Logger  *slog.Logger
}

// reportCollector collects the reports of one query. It is safe for concurrent use.
type reportCollector struct {
	startTime time.Time
	cluster   *config.Cluster

	mutex     sync.Mutex
	committed core.CommitBound
	saved     *pb.SavedCommit
	terms     []*pb.WitnessedTerm
	// readings refer to startTime.
	readings        []core.ClockReading
	silent          []replica.Witness
	isArchiveSilent bool
}

func (r *reportCollector) addSilentWitness(witness replica.Witness, isOwnArchive bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.silent, r.isArchiveSilent = append(r.silent, witness), r.isArchiveSilent || isOwnArchive
}

func (r *reportCollector) addReport(id config.NodeID, report *pb.WitnessReport) {
	// id is from the settings of r.cluster.
	node, _ := r.cluster.GetNode(id)
	reading := core.ClockReading{
		Host: node.GetHost(), Steady: time.Duration(report.SteadyTimeNs), Wall: time.Duration(report.WallTimeNs),
	}.AddTime(-time.Since(r.startTime))
	if report.IsGroupTime {
		reading.Group = id.GetGroupName()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.committed = r.committed.Merge(core.GetCommitBound(report))
	r.saved = core.SelectLaterCommit(r.saved, report.SavedCommit)
	r.terms = append(r.terms, report.Terms...)
	r.readings = append(r.readings, reading)
}

// listClockReadings returns readings that refer to the present.
func (r *reportCollector) listClockReadings() (readings []core.ClockReading) {
	elapsed := time.Since(r.startTime)
	for _, reading := range r.readings {
		readings = append(readings, reading.AddTime(elapsed))
	}
	return readings
}

// mergeReports returns the latest commit, every term, and the range in which a majority places the time.
func (r *reportCollector) mergeReports() *pb.WitnessReport {
	merged := r.committed.BuildReport()
	merged.SavedCommit, merged.Terms, merged.IsArchiveSilent = r.saved, r.terms, r.isArchiveSilent
	hosts := map[string]bool{}
	for _, node := range r.cluster.Nodes {
		hosts[node.GetHost()] = true
	}
	core.SetWitnessedTime(merged, r.listClockReadings(), len(hosts))
	return merged
}

// listWitnesses returns, by group, every node outside the group of own.
func listWitnesses(settings config.Settings, own config.NodeID) map[string][]config.NodeID {
	witnesses := map[string][]config.NodeID{}
	for _, id := range settings.ListNodeIDs() {
		witnesses[id.GetGroupName()] = append(witnesses[id.GetGroupName()], id)
	}
	delete(witnesses, own.GetGroupName())
	return witnesses
}

// QueryWitnesses implements replica.Config.QueryWitnesses.
func (c *Client) QueryWitnesses(ctx context.Context) (*pb.WitnessReport, []replica.Witness) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	reports := &reportCollector{startTime: time.Now(), cluster: c.Network.GetCluster()}
	var queries sync.WaitGroup
	for _, ids := range listWitnesses(reports.cluster.Settings, c.ID) {
		queries.Go(func() { c.queryWitnessGroup(ctx, ids, reports) })
	}
	queries.Wait()
	return reports.mergeReports(), reports.silent
}

// CompareClocksPeriodically gives member the other groups' clocks for as long as its own follows a step, until ctx ends.
func (c *Client) CompareClocksPeriodically(ctx context.Context, member *replica.Node) error {
	for wait.SleepUnlessDone(ctx, core.ClockComparisonInterval) {
		if member.IsClockSlewing() {
			member.CompareGroupClocks(c.queryGroupClocks(ctx))
		}
	}
	return nil
}

func (c *Client) queryGroupClocks(ctx context.Context) []core.ClockReading {
	reports := &reportCollector{startTime: time.Now(), cluster: c.Network.GetCluster()}
	var calls sync.WaitGroup
	for _, id := range reports.cluster.Settings.ListNodeIDs() {
		if id.Role.IsReplicated() && id.GetGroupName() != c.ID.GetGroupName() {
			calls.Go(func() {
				if report, err := c.newLateWitness(id)(ctx, &pb.WitnessQuery{}); err == nil {
					reports.addReport(id, report)
				}
			})
		}
	}
	calls.Wait()
	return reports.listClockReadings()
}

func (c *Client) isWatermarkHolder(id config.NodeID) bool {
	return id.Role == config.RoleLedger && c.ID.Role == config.RoleLedger
}

// queryWitnessGroup needs only a majority of the replicas that share a watermark. Each other process knows only what
// it has received itself.
func (c *Client) queryWitnessGroup(ctx context.Context, ids []config.NodeID, reports *reportCollector) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var reportCount atomic.Int32
	var calls sync.WaitGroup
	for _, id := range ids {
		calls.Go(func() {
			report := c.fetchWitnessReport(ctx, id)
			if report == nil {
				archiveID, hasArchive := c.Network.GetCluster().Settings.GetArchiveID(c.ID)
				reports.addSilentWitness(c.newLateWitness(id), hasArchive && id == archiveID)
				return
			}
			reports.addReport(id, report)
			if c.isWatermarkHolder(id) && 2*int(reportCount.Add(1)) > len(ids) {
				cancel()
			}
		})
	}
	calls.Wait()
}

// ListWitnesses implements replica.Config.ListWitnesses.
func (c *Client) ListWitnesses() []replica.Witness {
	return c.selectWitnesses(func(config.NodeID) bool { return true })
}

// ListGatewayWitnesses implements replica.Config.ListGatewayWitnesses.
func (c *Client) ListGatewayWitnesses() []replica.Witness {
	return c.selectWitnesses(func(id config.NodeID) bool { return id.Role == config.RoleGateway })
}

func (c *Client) selectWitnesses(isSelected func(config.NodeID) bool) (witnesses []replica.Witness) {
	for _, ids := range listWitnesses(c.Network.GetCluster().Settings, c.ID) {
		for _, id := range ids {
			if isSelected(id) {
				witnesses = append(witnesses, c.newLateWitness(id))
			}
		}
	}
	return witnesses
}

func (c *Client) newLateWitness(id config.NodeID) replica.Witness {
	return func(ctx context.Context, query *pb.WitnessQuery) (*pb.WitnessReport, error) {
		connection := c.Network.NewConnection(id)
		defer connection.Close()
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return pb.NewWitnessServiceClient(connection).GetWitnessReport(ctx, query)
	}
}

// fetchWitnessReport returns nil if the witness is silent, or has not loaded its state when ctx ends.
func (c *Client) fetchWitnessReport(ctx context.Context, id config.NodeID) *pb.WitnessReport {
	connection := c.Network.NewConnection(id)
	defer connection.Close()
	// Any other witness is asked later, because a group must be able to start without the gateways and the finders.
	isAwaited := c.isWatermarkHolder(id)
	for wasStarting := false; ; {
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		report, err := pb.NewWitnessServiceClient(connection).GetWitnessReport(callCtx, &pb.WitnessQuery{},
			grpc.WaitForReady(isAwaited))
		cancel()
		if err == nil && !report.IsReplaying {
			return report
		}
		// A node that was starting during the last call may have finished just after it.
		isStarting := err != nil && isAwaited && c.isNodeStarting(ctx, id)
		if err != nil && !isStarting && !wasStarting || !wait.SleepUnlessDone(ctx, pollInterval) {
			c.Logger.Debug("witness has not reported", "witness", id, "error", err)
			return nil
		}
		wasStarting = isStarting
	}
}

// isNodeStarting asks a node's metrics address, which is all that it serves while it loads its snapshot. The answer is
// not authenticated, and can only prolong a wait.
func (c *Client) isNodeStarting(ctx context.Context, id config.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	node, err := c.Network.GetCluster().GetNode(id)
	if err != nil {
		return false
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.MetricsAddress+"/readyz", nil)
	if err != nil {
		return false
	}
	// Unlike the default client, this uses no proxy and follows no redirection.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	reason, err := io.ReadAll(io.LimitReader(response.Body, int64(len(StartingReason)+2)))
	return err == nil && strings.TrimSpace(string(reason)) == StartingReason
}
