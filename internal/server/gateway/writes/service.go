// Package writes validates the writes of obligations and funds, resolves their names in the member registry, and sends
// them to the ledgers in one batch for each ledger.
package writes

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/gateway/postlimit"
	"github.com/cervane/cervane/internal/server/gateway/quota"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Service implements those methods of ClearingService.
type Service struct {
	// SettleTrade gets each trade that a write has changed, with the ledger's time. It must not block.
	SettleTrade func(trade *pb.Trade, timeMS int64)

	groups  *groupclient.Cluster
	members *members.Directory
	quotas  *quota.Table
	limiter *postlimit.Limiter
	metrics *writeMetrics
}

type writeMetrics struct {
	writes         *prometheus.CounterVec
	acceptedWrites prometheus.Counter
}

// NewService returns a service without background work.
func NewService(
	groups *groupclient.Cluster, directory *members.Directory, quotas *quota.Table, limiter *postlimit.Limiter,
	registerer prometheus.Registerer,
) *Service {
	writes := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "writes_total", Help: "Writes that were sent towards a ledger, by error code or OK.",
	}, []string{"code"})
	metrics := &writeMetrics{writes: writes, acceptedWrites: writes.WithLabelValues(apierror.FormatCode(nil))}
	return &Service{groups: groups, members: directory, quotas: quotas, limiter: limiter, metrics: metrics}
}
