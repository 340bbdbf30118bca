// Package days drives the close of business days, and serves the calendar, the day statements and the day archive.
package days

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/server/gateway/actions"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/closing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Config describes the gateway of a Service.
type Config struct {
	// Name is that of the gateway's node.
	Name string
	// DataDirectory holds the temporary files of a close.
	DataDirectory string
	// SignContent is auth.Credentials.SignContent.
	SignContent func(content []byte) (signature, certificate []byte, err error)
	// GetDayStore is nil, or returns nil, if no day can move.
	GetDayStore func() pb.DayStoreServiceClient
	// Mover may be nil.
	Mover      closing.Mover
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service implements those methods of ClearingService.
type Service struct {
	name               string
	signContent        func(content []byte) (signature, certificate []byte, err error)
	logger             *slog.Logger
	groups             *groupclient.Cluster
	environment        closing.Environment
	partialEnvironment *partialEnvironment
	mover              closing.Mover
	actions            *actions.Service
	pageTokens         *paging.TokenCodec
	archive            *dayArchive
	// closeRequests has capacity 1, and says that a close has begun.
	closeRequests      chan struct{}
	closedDate         prometheus.Gauge
	failureCount       prometheus.Counter
	awaitsConfirmation prometheus.Gauge
	isMoveFailing      prometheus.Gauge
}

// NewService returns a service that advances no close until AdvanceClosesPeriodically is called.
func NewService(config Config, groups *groupclient.Cluster, actions *actions.Service, pageTokens *paging.TokenCodec) *Service {
	environment := closingEnvironment{groups: groups, sortDirectory: config.DataDirectory}
	factory := promauto.With(config.Registerer)
	return &Service{
		name: config.Name, signContent: config.SignContent, logger: config.Logger, mover: config.Mover,
		groups: groups, environment: environment, actions: actions, pageTokens: pageTokens,
		partialEnvironment: &partialEnvironment{Environment: environment},
		archive:            &dayArchive{environment: environment, moved: &movedDays{getStore: config.GetDayStore}},
		closeRequests:      make(chan struct{}, 1),
		closedDate: factory.NewGauge(prometheus.GaugeOpts{
			Name: "closed_date_seconds", Help: "The start, in Unix time, of the latest closed business date, or 0.",
		}),
		awaitsConfirmation: factory.NewGauge(prometheus.GaugeOpts{
			Name: "close_awaits_confirmation",
			Help: "1 while no date closes by itself, because an operator has yet to confirm the time after a gap.",
		}),
		isMoveFailing: factory.NewGauge(prometheus.GaugeOpts{
			Name: "day_move_failing", Help: "1 if a closed day cannot move to the backup's location, or a moved one cannot be read there.",
		}),
		failureCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "close_failures_total", Help: "Errors of a close of day that are not retryable.",
		}),
	}
}
