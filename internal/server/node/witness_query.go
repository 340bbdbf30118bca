package node

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// witnessTimeout bounds the delay that a silent witness adds to the start of a group, and witnessLoadTimeout that
	// of a ledger which is loading its state.
	witnessTimeout     = 2 * time.Second
	witnessLoadTimeout = time.Minute
	// readinessTimeout bounds the question to a silent witness whether it is starting.
	readinessTimeout    = 250 * time.Millisecond
	witnessPollInterval = 20 * time.Millisecond
)

// witnessReports collects the reports of one query. It is safe for concurrent use.
type witnessReports struct {
	startTime time.Time

	mutex     sync.Mutex
	committed core.CommitBound
	saved     *pb.SavedCommit
	terms     []*pb.WitnessedTerm
	// The offsets are the witnesses' clocks less the time since startTime.
	nodeOffsets, groupOffsets []time.Duration
	silent                    []replica.Witness
}

func (r *witnessReports) addSilentWitness(witness replica.Witness) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.silent = append(r.silent, witness)
}

func (r *witnessReports) addReport(report *pb.WitnessReport) {
	offset := time.Duration(report.SteadyTimeNs) - time.Since(r.startTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.committed = r.committed.Merge(core.GetCommitBound(report))
	r.saved = core.SelectLaterCommit(r.saved, report.SavedCommit)
	r.terms = append(r.terms, report.Terms...)
	r.nodeOffsets = append(r.nodeOffsets, offset)
	if report.IsGroupTime {
		r.groupOffsets = append(r.groupOffsets, offset)
	}
}

// mergeReports returns the latest commit, every term, and the median of the clocks. Those of running groups take
// precedence, because cycles need the groups' clocks to agree.
func (r *witnessReports) mergeReports() *pb.WitnessReport {
	merged, offsets := r.committed.BuildReport(), r.groupOffsets
	merged.SavedCommit, merged.Terms = r.saved, r.terms
	if len(offsets) == 0 {
		offsets = r.nodeOffsets
	}
	if len(offsets) > 0 {
		slices.Sort(offsets)
		merged.SteadyTimeNs = int64(offsets[(len(offsets)-1)/2] + time.Since(r.startTime))
	}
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

// queryWitnesses implements replica.Config.QueryWitnesses.
func (e *Environment) queryWitnesses(ctx context.Context) (*pb.WitnessReport, []replica.Witness) {
	ctx, cancel := context.WithTimeout(ctx, witnessLoadTimeout)
	defer cancel()
	reports := &witnessReports{startTime: time.Now()}
	var queries sync.WaitGroup
	for _, ids := range listWitnesses(e.network.GetCluster().Settings, e.ID) {
		queries.Go(func() { e.queryWitnessGroup(ctx, ids, reports) })
	}
	queries.Wait()
	return reports.mergeReports(), reports.silent
}

func (e *Environment) isWatermarkHolder(id config.NodeID) bool {
	return id.Role == config.RoleLedger && e.ID.Role == config.RoleLedger
}

// queryWitnessGroup needs only a majority of the replicas that share a watermark. Each other process knows only what
// it has received itself.
func (e *Environment) queryWitnessGroup(ctx context.Context, ids []config.NodeID, reports *witnessReports) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var reportCount atomic.Int32
	var calls sync.WaitGroup
	for _, id := range ids {
		calls.Go(func() {
			report := e.fetchWitnessReport(ctx, id)
			if report == nil {
				reports.addSilentWitness(e.newLateWitness(id))
				return
			}
			reports.addReport(report)
			if e.isWatermarkHolder(id) && 2*int(reportCount.Add(1)) > len(ids) {
				cancel()
			}
		})
	}
	calls.Wait()
}

// listLateWitnesses implements replica.Config.ListWitnesses.
func (e *Environment) listLateWitnesses() (witnesses []replica.Witness) {
	for _, ids := range listWitnesses(e.network.GetCluster().Settings, e.ID) {
		for _, id := range ids {
			witnesses = append(witnesses, e.newLateWitness(id))
		}
	}
	return witnesses
}

func (e *Environment) newLateWitness(id config.NodeID) replica.Witness {
	return func(ctx context.Context, query *pb.WitnessQuery) (*pb.WitnessReport, error) {
		connection := e.network.NewConnection(id)
		defer connection.Close()
		ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
		defer cancel()
		return pb.NewWitnessServiceClient(connection).GetWitnessReport(ctx, query)
	}
}

// fetchWitnessReport returns nil if the witness is silent, or has not loaded its state when ctx ends.
func (e *Environment) fetchWitnessReport(ctx context.Context, id config.NodeID) *pb.WitnessReport {
	connection := e.network.NewConnection(id)
	defer connection.Close()
	// Any other witness is asked later, because a gateway or a finder starts only once a group serves.
	isAwaited := e.isWatermarkHolder(id)
	for wasStarting := false; ; {
		callCtx, cancel := context.WithTimeout(ctx, witnessTimeout)
		report, err := pb.NewWitnessServiceClient(connection).GetWitnessReport(callCtx, &pb.WitnessQuery{},
			grpc.WaitForReady(isAwaited))
		cancel()
		if err == nil && !report.IsReplaying {
			return report
		}
		// A node that was starting during the last call may have finished just after it.
		isStarting := err != nil && isAwaited && e.isNodeStarting(ctx, id)
		if err != nil && !isStarting && !wasStarting || !wait.SleepUnlessDone(ctx, witnessPollInterval) {
			e.Logger.Debug("witness has not reported", "witness", id, "error", err)
			return nil
		}
		wasStarting = isStarting
	}
}

// isNodeStarting asks a node's metrics address, which is all that it serves while it loads its snapshot. The answer is
// not authenticated, and can only prolong a wait.
func (e *Environment) isNodeStarting(ctx context.Context, id config.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	node, err := e.network.GetCluster().GetNode(id)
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
	reason, err := io.ReadAll(io.LimitReader(response.Body, int64(len(errStarting.Error())+2)))
	return err == nil && strings.TrimSpace(string(reason)) == errStarting.Error()
}
