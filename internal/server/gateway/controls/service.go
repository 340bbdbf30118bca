// Package controls changes a participant's controls (self-locking, suspension and escrow cap) on the ledgers, and copies
// them to an added ledger.
package controls

import (
	"log/slog"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/days"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/gateway/quota"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/closing"
)

// Service implements ClearingService.ConfigureParticipant.
type Service struct {
	groups      *groupclient.Cluster
	members     *members.Directory
	quotas      *quota.Table
	environment closing.Environment
	getSettings func() *config.Settings
	logger      *slog.Logger
}

// NewService returns a service that opens no added ledger until OpenAddedLedgers is called.
func NewService(
	groups *groupclient.Cluster, directory *members.Directory, quotas *quota.Table,
	getSettings func() *config.Settings, logger *slog.Logger,
) *Service {
	return &Service{
		groups: groups, members: directory, quotas: quotas, environment: days.NewClosingEnvironment(groups),
		getSettings: getSettings, logger: logger,
	}
}
