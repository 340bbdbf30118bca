package finderrole

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/stage"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetStatus implements pb.FinderServiceServer.
func (r *Role) GetStatus(ctx context.Context, _ *pb.GetFinderStatusRequest) (*pb.FinderStatus, error) {
	if err := auth.RequireRole(ctx, config.RoleGateway, config.RoleAdmin, config.RoleFinder); err != nil {
		return nil, err
	}
	view := r.view.Load()
	if !view.isStarted.Load() {
		loading := proto.CloneOf(view.status.Load())
		loading.CannotSubmit = true
		return loading, nil
	}
	var result *pb.FinderStatus
	if err := view.executeInput(ctx, func() { result = view.core.GetStatus() }); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	result.CannotSubmit = r.isLeaseSilent.Load() && !view.isOtherShardReachable.Load()
	return result, nil
}

// CountRecords returns about the number of obligations and participants in memory. It does not block.
func (r *Role) CountRecords() int64 {
	current := r.view.Load().status.Load()
	return int64(current.GetOpenObligationCount() + current.GetParticipantCount())
}

// getStartedView returns the view for a query, if the caller may send one and the view can answer it.
func (r *Role) getStartedView(ctx context.Context) (*graphView, error) {
	if err := auth.RequireRole(ctx, config.RoleGateway, config.RoleAdmin); err != nil {
		return nil, err
	}
	view := r.view.Load()
	if !view.isStarted.Load() {
		return nil, status.Error(codes.Unavailable, "the finder is loading the ledgers' open state")
	}
	return view, nil
}

// ListStages describes the goroutine that applies events and plans cycles. It includes its waits for the searches.
func (r *Role) ListStages() []stage.Load {
	view := r.view.Load()
	return []stage.Load{r.planMeter.GetLoad("plan", len(view.batches)+len(view.inputs))}
}

func (r *Role) registerMetrics() {
	type reader = func(*pb.FinderStatus) uint64
	bind := func(read reader) func() float64 {
		return func() float64 { return float64(read(r.view.Load().status.Load())) }
	}
	addGauge := func(name, help string, read reader) {
		r.config.Registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "cervane_finder_" + name,
			Help: help}, bind(read)))
	}
	addCounter := func(name, help string, read reader) {
		options := prometheus.CounterOpts{Name: "cervane_finder_" + name, Help: help}
		r.config.Registerer.MustRegister(prometheus.NewCounterFunc(options, bind(read)))
	}
	addGauge("active", "1 if this finder submits cycles, 0 if it is a standby.", func(current *pb.FinderStatus) uint64 {
		if current.Active {
			return 1
		}
		return 0
	})
	addGauge("open_obligations", "Open obligations in the view.", (*pb.FinderStatus).GetOpenObligationCount)
	addGauge("in_flight_cycles", "Cycles submitted and not finished.", (*pb.FinderStatus).GetInFlightCycleCount)
	addGauge("pending_searches", "Edges and accounts that wait for a search.", (*pb.FinderStatus).GetPendingSearchCount)
	addGauge("backed_off_participants", "Participants left out for not locking their legs.",
		(*pb.FinderStatus).GetBackedOffParticipantCount)
	addCounter("submitted_cycles_total", "Cycles submitted.", (*pb.FinderStatus).GetSubmittedCycleCount)
	addCounter("settled_cycles_total", "Submitted cycles whose every leg was claimed.",
		(*pb.FinderStatus).GetSettledCycleCount)
	addCounter("refused_cycles_total", "Submitted cycles that did not settle.", (*pb.FinderStatus).GetRefusedCycleCount)
	addCounter("stale_cycles_total", "Cycles refused for a stale balance or obligation.",
		(*pb.FinderStatus).GetStaleCycleCount)
}
