// Package streams serves the streams of ledger events, participant events and finished cycles, and the watches of an
// account or an obligation. The streams of participants share one subscription to each ledger.
package streams

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/base/threads"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/queries"
	"github.com/cervane/cervane/internal/server/groupclient"
)

// Service implements those methods of ClearingService.
type Service struct {
	groups  *groupclient.Cluster
	queries *queries.Service
	// cluster supplies the ID and the ancestors, which never change.
	cluster *config.Cluster
	// getFileSettings returns the settings of the latest cluster file, which lists a shard before it is in service.
	getFileSettings func() config.Settings
	feeds           eventFeeds
}

// NewService returns a service that subscribes to a group only while a call needs it.
func NewService(
	groups *groupclient.Cluster, queries *queries.Service, cluster *config.Cluster, getFileSettings func() config.Settings,
	isOverloaded func() bool, registerer prometheus.Registerer,
) *Service {
	return &Service{
		groups: groups, queries: queries, cluster: cluster, getFileSettings: getFileSettings,
		feeds: eventFeeds{metrics: newFeedMetrics(registerer), pacer: flushPacer{isOverloaded: isOverloaded, getCPUTime: threads.GetCPUTime}},
	}
}

type feedMetrics struct{ historyPages, droppedQueues prometheus.Counter }

func newFeedMetrics(registerer prometheus.Registerer) feedMetrics {
	factory := promauto.With(registerer)
	return feedMetrics{
		historyPages: factory.NewCounter(prometheus.CounterOpts{
			Name: "history_pages_total", Help: "Pages of participants' events that were read from a ledger instead of memory.",
		}),
		droppedQueues: factory.NewCounter(prometheus.CounterOpts{
			Name: "stream_catch_ups_total", Help: "Times that a participant's open stream had to catch up with a ledger.",
		}),
	}
}
