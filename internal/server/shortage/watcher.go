package shortage

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	retryInterval = time.Second
	// reportLifetime is how long the report of a silent node holds. It covers a restart, and lets no dead node stop the writes.
	reportLifetime = 30 * time.Second
)

// Cause says why a ledger may not grow. Its zero value refuses nothing.
type Cause struct {
	// Description names a node and a resource.
	Description string
	// IsFuture limits the refusal to forward-dated debts; see wire.BatchHeader.HasFutureShortage.
	IsFuture bool
}

func (c Cause) describeWrites() string {
	if c.IsFuture {
		return "further forward-dated debts for the value dates with the most debts"
	}
	return "new debts, trades and accounts"
}

// causeTable has the result of Watcher.GetCause by ledger.
type causeTable [config.MaxLedgerCount + 1]Cause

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

// GetCause says which node's shortage keeps ledger from growing. Ledger 0 stands for the member registry.
func (w *Watcher) GetCause(ledger uint32) Cause { return w.causes.Load()[ledger] }

// DescribeRefusals returns pb.NodeStatus.write_refusals.
func (w *Watcher) DescribeRefusals() (refusals []string) {
	ledgersByCause := map[Cause][]int{}
	for ledger, cause := range w.causes.Load()[:w.getCluster().Settings.LedgerCount+1] {
		if ledger > 0 && cause.Description != "" {
			ledgersByCause[cause] = append(ledgersByCause[cause], ledger)
		}
	}
	for cause, ledgers := range ledgersByCause {
		refusals = append(refusals, fmt.Sprintf("ledgers=%v refuse %s, because %s", ledgers, cause.describeWrites(), cause.Description))
	}
	slices.Sort(refusals)
	return refusals
}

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
	var last *pb.ShortageReport
	for err == nil {
		var report *pb.ShortageReport
		if report, err = stream.Recv(); err == nil {
			last = report
			w.storeReport(id, report)
		}
	}
	// The backlog of a node that has stopped does not grow.
	if index := slices.Index(last.GetResources(), ResourceCPU); index >= 0 {
		last = proto.CloneOf(last)
		last.Resources = slices.Delete(last.Resources, index, index+1)
		w.storeReport(id, last)
	}
	return last != nil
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
	causes, counts := &causeTable{}, map[string]int{ResourceMemory: 0, ResourceDisk: 0, ResourceCPU: 0}
	isShort := func(node config.Node) bool { return len(w.reports[node.ID].GetResources()) > 0 }
	for _, node := range nodes {
		var cause Cause
		for _, resource := range w.reports[node.ID].GetResources() {
			// Only fewer writes bound the backlog of a slow replica.
			if resource == ResourceCPU || !w.canLoseShortNodes(nodes, isShort, node.ID) {
				cause.Description = fmt.Sprintf("node=%s is short of resource=%s", node.ID, resource)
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
	counts[ResourceMemory] += w.addFutureCauses(nodes, causes)
	for resource, count := range counts {
		w.gauge.WithLabelValues(resource).Set(float64(count))
	}
	for ledger, earlier := range w.causes.Swap(causes) {
		if cause := causes[ledger]; cause.Description != "" && (earlier.Description == "" || earlier.IsFuture != cause.IsFuture) {
			w.logger.Warn("the gateway refuses "+cause.describeWrites(), "cause", cause.Description)
			break
		}
	}
}

// addFutureCauses sets the cause of each ledger that has none, and whose deferred obligations need more than an equal share
// of a host's spare memory, if all of them together need more than there is. It returns the number of nodes that it names.
func (w *Watcher) addFutureCauses(nodes []config.Node, causes *causeTable) (nodeCount int) {
	bytesByHost := w.sumDeferredBytes(nodes)
	willBeShort := func(node config.Node) bool {
		report := w.reports[node.ID]
		if report == nil || report.SpareMemoryBytes == nil {
			return false
		}
		var totalBytes int64
		for _, ledgerBytes := range bytesByHost[node.GetHost()] {
			totalBytes += ledgerBytes
		}
		return totalBytes > report.GetSpareMemoryBytes()
	}
	for _, node := range nodes {
		if !willBeShort(node) || w.canLoseShortNodes(nodes, willBeShort, node.ID) {
			continue
		}
		nodeCount++
		description := fmt.Sprintf("node=%s would be short of resource=%s once the forward-dated debts of one day are due", node.ID, ResourceMemory)
		bytesByLedger := bytesByHost[node.GetHost()]
		for ledger, ledgerBytes := range bytesByLedger {
			if ledgerBytes*int64(len(bytesByLedger)) > w.reports[node.ID].GetSpareMemoryBytes() {
				causes[ledger] = cmp.Or(causes[ledger], Cause{Description: description, IsFuture: true})
			}
		}
	}
	return nodeCount
}

// canLoseShortNodes reports whether the peers of id that answer and have no shortage can serve alone. One short machine
// is then a fault like any other, which stops no writes.
func (w *Watcher) canLoseShortNodes(nodes []config.Node, isShort func(config.Node) bool, id config.NodeID) bool {
	peerCount, healthyCount := 0, 0
	for _, node := range nodes {
		if node.ID.Role != id.Role || node.ID.Group != id.Group {
			continue
		}
		if peerCount++; w.reports[node.ID] != nil && !isShort(node) {
			healthyCount++
		}
	}
	// A group commits without its log archive, and one finder suffices.
	return id.Role == config.RoleArchive || id.Role == config.RoleFinder && healthyCount > 0 || 2*healthyCount > peerCount
}

// sumDeferredBytes returns, by host and ledger, the memory that the host's nodes will need for deferred obligations. It
// omits each need of 0.
func (w *Watcher) sumDeferredBytes(nodes []config.Node) map[string]map[uint32]int64 {
	bytesByHost, finderBytesByLedger := map[string]map[uint32]int64{}, map[uint32]int64{}
	addBytes := func(node config.Node, ledger uint32, byteCount int64) {
		if host := node.GetHost(); byteCount > 0 {
			if bytesByHost[host] == nil {
				bytesByHost[host] = map[uint32]int64{}
			}
			bytesByHost[host][ledger] += byteCount
		}
	}
	for _, node := range nodes {
		if ledger := node.ID.Group; node.ID.Role == config.RoleLedger {
			addBytes(node, ledger, w.reports[node.ID].GetDeferredMemoryBytes())
			finderBytesByLedger[ledger] = max(finderBytesByLedger[ledger], w.reports[node.ID].GetDeferredFinderBytes())
		}
	}
	for _, node := range nodes {
		if node.ID.Role == config.RoleFinder {
			for ledger, finderBytes := range finderBytesByLedger {
				addBytes(node, ledger, finderBytes)
			}
		}
	}
	return bytesByHost
}
