package groupclient

import (
	"context"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/access"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// These bound one caller's reads of one group, or of the finders. Further reads wait in
// the gateway, because each one that waits in a replica holds a capture of its state.
const (
	maxConcurrentScans   = 2
	MaxConcurrentLookups = 16
	// An operator or an auditor reads for all participants, and so has larger bounds.
	maxConcurrentNetworkScans   = 16
	maxConcurrentNetworkLookups = 1024
)

type ReadLimits struct{ scans, lookups, networkScans, networkLookups *concurrent.KeyedSemaphore }

func NewReadLimits() ReadLimits {
	return ReadLimits{
		scans:          concurrent.NewKeyedSemaphore(maxConcurrentScans),
		lookups:        concurrent.NewKeyedSemaphore(MaxConcurrentLookups),
		networkScans:   concurrent.NewKeyedSemaphore(maxConcurrentNetworkScans),
		networkLookups: concurrent.NewKeyedSemaphore(maxConcurrentNetworkLookups),
	}
}

// AdmitQuery waits until the caller in ctx may run query. The gateway's own queries do not wait.
func (l ReadLimits) AdmitQuery(ctx context.Context, query pb.Marshaler) (release func(), err error) {
	client := access.GetCaller(ctx)
	if client == nil {
		return func() {}, nil
	}
	scans, lookups := l.scans, l.lookups
	if client.SeesEverything() {
		scans, lookups = l.networkScans, l.networkLookups
	}
	if isLookup(query) {
		return lookups.AcquireSlot(ctx, client.GetShareKey())
	}
	return scans.AcquireSlot(ctx, client.GetShareKey())
}

// isLookup reports whether query reads records by their keys. Any other, a newly added one included, is a scan.
func isLookup(query pb.Marshaler) bool {
	switch query := query.(type) {
	case *pb.LedgerQuery:
		obligations := query.GetObligations()
		return query.GetStatus() != nil || query.GetSubmissions() != nil ||
			query.GetAccounts().GetParticipant() != "" ||
			obligations.GetId() != "" && obligations.GetDebtor() != "" || query.GetDay() != nil ||
			query.GetDeposits() != nil || query.GetConfiguration() != nil || query.GetMemberNotes() != nil
	case *pb.CoordinatorQuery:
		return query.GetStatus() != nil || query.GetCycles() != nil && query.GetCycles().CycleId == ""
	case *pb.TokensQuery:
		return query.TokenId != ""
	}
	return false
}
