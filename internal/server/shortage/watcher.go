package shortage

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	retryInterval = time.Second
	// reportLifetime is how long the report of a silent node holds. It covers a restart, and lets no dead node stop the writes.
	reportLifetime = 30 * time.Second
)

// causeTable has the result of Watcher.GetCause by ledger.
type causeTable [config.MaxLedgerCount + 1]string

// Watcher follows the reports of a cluster's nodes for a gateway. It is safe for concurrent use.
type Watcher struct {
	getCluster func() *config.Cluster
	getClient  func(config.NodeID) pb.ShortageServiceClient
	logger     *slog.Logger
	gauge      *prometheus.GaugeVec
	causes     atomic.Pointer[causeTable]

	mutex   sync.Mutex
	reports map[config.NodeID]*pb.ShortageReport
}

// NewWatcher returns a watcher that knows of no shortage until WatchNodes runs.
func NewWatcher(
	getCluster func() *config.Cluster, getClient func(config.NodeID) pb.ShortageServiceClient, logger *slog.Logger, registerer prometheus.Registerer,
) *Watcher {
	w := &Watcher{
		getCluster: getCluster, getClient: getClient, logger: logger, reports: map[config.NodeID]*pb.ShortageReport{},
		gauge: promauto.With(registerer).NewGaugeVec(prometheus.GaugeOpts{
			Name: "cervane_gateway_short_nodes", Help: "Nodes whose shortage of a resource makes the gateway refuse new debts, trades and accounts.",
		}, []string{"resource"}),
	}
	w.causes.Store(&causeTable{})
	w.publishCauses()
	return w
}

// GetCause says which node's shortage keeps ledger from growing, or returns "". Ledger 0 stands for the member registry.
func (w *Watcher) GetCause(ledger uint32) string { return w.causes.Load()[ledger] }

// WatchNodes follows every node of the latest cluster file but the gateways, until ctx ends.
func (w *Watcher) WatchNodes(ctx context.Context) error {
	var watches sync.WaitGroup
	defer watches.Wait()
	var isWatched sync.Map
	for isRunning := true; isRunning; isRunning = wait.SleepUntilMultiple(ctx, retryInterval) {
		for _, node := range w.getCluster().Nodes {
			if _, hasWatch := isWatched.LoadOrStore(node.ID, true); !hasWatch && node.ID.Role != config.RoleGateway {
				watches.Go(func() {
					w.watchNode(ctx, node.ID)
					isWatched.Delete(node.ID)
				})
			}
		}
	}
	return nil
}

// watchNode returns once the node has been silent for reportLifetime.
func (w *Watcher) watchNode(ctx context.Context, id config.NodeID) {
	defer w.storeReport(id, nil)
	for heardAt := time.Now(); time.Since(heardAt) < reportLifetime; {
		if w.receiveReports(ctx, id) {
			heardAt = time.Now()
		}
		if !wait.SleepUntilMultiple(ctx, retryInterval) {
			return
		}
	}
}

// receiveReports returns when its stream fails, as it does at once for a node of release 0.5.0.
func (w *Watcher) receiveReports(ctx context.Context, id config.NodeID) (hasReport bool) {
	stream, err := w.getClient(id).WatchShortage(ctx, &pb.WatchShortageRequest{})
	for err == nil {
		var report *pb.ShortageReport
		if report, err = stream.Recv(); err == nil {
			hasReport = true
			w.storeReport(id, report)
		}
	}
	return hasReport
}

// storeReport takes nil for a node without a report.
func (w *Watcher) storeReport(id config.NodeID, report *pb.ShortageReport) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.reports[id] = report
	w.publishCauses()
}

// publishCauses needs w.mutex.
func (w *Watcher) publishCauses() {
	nodes := w.getCluster().Nodes
	shortages := w.describeShortages(nodes)
	causes, counts := &causeTable{}, map[string]int{ResourceMemory: 0, ResourceDisk: 0, ResourceCPU: 0}
	for _, node := range nodes {
		cause := ""
		for _, resource := range slices.Sorted(maps.Keys(shortages[node.ID])) {
			// Only fewer writes bound the backlog of a slow replica.
			if resource == ResourceCPU || !w.canLoseShortNodes(nodes, shortages, node.ID) {
				cause = shortages[node.ID][resource]
				counts[resource]++
			}
		}
		affected := causes[:]
		if node.ID.Role == config.RoleLedger {
			affected = causes[node.ID.Group:][:1]
		}
		for index := range affected {
			affected[index] = cmp.Or(affected[index], cause)
		}
	}
	for resource, count := range counts {
		w.gauge.WithLabelValues(resource).Set(float64(count))
	}
	for ledger, earlier := range w.causes.Swap(causes) {
		if earlier == "" && causes[ledger] != "" {
			w.logger.Warn("the gateway refuses new debts, trades and accounts", "cause", causes[ledger])
			break
		}
	}
}

// describeShortages returns the causes of each node by resource.
func (w *Watcher) describeShortages(nodes []config.Node) map[config.NodeID]map[string]string {
	shortages, deferredBytes := map[config.NodeID]map[string]string{}, w.sumDeferredBytes(nodes)
	for _, node := range nodes {
		report, causes := w.reports[node.ID], map[string]string{}
		if report != nil && report.SpareMemoryBytes != nil && deferredBytes[node.GetHost()] > *report.SpareMemoryBytes {
			causes[ResourceMemory] = fmt.Sprintf("node=%s would be short of resource=%s once the forward-dated debts are due", node.ID, ResourceMemory)
		}
		for _, resource := range report.GetResources() {
			causes[resource] = fmt.Sprintf("node=%s is short of resource=%s", node.ID, resource)
		}
		shortages[node.ID] = causes
	}
	return shortages
}

// canLoseShortNodes reports whether the peers of id that answer and have no shortage can serve alone. One short machine
// is then a fault like any other, which stops no writes.
func (w *Watcher) canLoseShortNodes(nodes []config.Node, shortages map[config.NodeID]map[string]string, id config.NodeID) bool {
	peerCount, healthyCount := 0, 0
	for _, node := range nodes {
		if node.ID.Role != id.Role || node.ID.Group != id.Group {
			continue
		}
		if peerCount++; w.reports[node.ID] != nil && len(shortages[node.ID]) == 0 {
			healthyCount++
		}
	}
	// A group commits without its log archive, and one finder suffices.
	return id.Role == config.RoleArchive || id.Role == config.RoleFinder && healthyCount > 0 || 2*healthyCount > peerCount
}

// sumDeferredBytes returns, by host, the memory that its nodes will need for the deferred obligations of all ledgers.
func (w *Watcher) sumDeferredBytes(nodes []config.Node) map[string]int64 {
	hostBytes := map[string]int64{}
	var ledgerBytes [config.MaxLedgerCount + 1]int64
	for _, node := range nodes {
		if node.ID.Role == config.RoleLedger {
			hostBytes[node.GetHost()] += w.reports[node.ID].GetDeferredMemoryBytes()
			ledgerBytes[node.ID.Group] = max(ledgerBytes[node.ID.Group], w.reports[node.ID].GetDeferredFinderBytes())
		}
	}
	for _, node := range nodes {
		if node.ID.Role == config.RoleFinder {
			for _, finderBytes := range ledgerBytes {
				hostBytes[node.GetHost()] += finderBytes
			}
		}
	}
	return hostBytes
}
