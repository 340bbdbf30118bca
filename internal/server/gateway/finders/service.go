// Package finders serves the explanations of open obligations and the funding advice, which a finder computes.
package finders

import (
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/queries"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Service implements those methods of ClearingService.
type Service struct {
	// finders is indexed by number - 1.
	finders     []pb.FinderServiceClient
	groups      *groupclient.Cluster
	queries     *queries.Service
	getSettings func() *config.Settings
	// explanationLimits admits the explanations of any finder, and adviceLimits its funding advice, which takes longer.
	explanationLimits, adviceLimits groupclient.ReadLimits
}

// NewService returns a service without background work.
func NewService(
	finders []pb.FinderServiceClient, groups *groupclient.Cluster, queries *queries.Service, getSettings func() *config.Settings,
) *Service {
	return &Service{
		finders: finders, groups: groups, queries: queries, getSettings: getSettings,
		explanationLimits: groupclient.NewReadLimits(), adviceLimits: groupclient.NewReadLimits(),
	}
}
