// Package actions records the operators' actions that belong to no ledger in the registry, and lists the actions of the
// registry and the ledgers.
package actions

import (
	"sync"

	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Service implements ClearingService.ListOperatorActions.
type Service struct {
	groups     *groupclient.Cluster
	members    *members.Directory
	pageTokens *paging.TokenCodec

	mutex sync.Mutex
	// batches holds the actions that the registry has yet to confirm.
	batches []*pb.ActionBatch
}

// NewService returns a service that sends no queued action until FlushActionsPeriodically is called.
func NewService(groups *groupclient.Cluster, directory *members.Directory, pageTokens *paging.TokenCodec) *Service {
	return &Service{groups: groups, members: directory, pageTokens: pageTokens}
}
