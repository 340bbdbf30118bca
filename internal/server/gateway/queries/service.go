// Package queries serves the reads of accounts, obligations, payments, positions and statements from the ledgers.
package queries

import (
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
)

// Service implements those methods of ClearingService.
type Service struct {
	groups     *groupclient.Cluster
	pageTokens *paging.TokenCodec
}

// NewService returns a service without background work.
func NewService(groups *groupclient.Cluster, pageTokens *paging.TokenCodec) *Service {
	return &Service{groups: groups, pageTokens: pageTokens}
}
