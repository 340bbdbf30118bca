package apitest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// NewSettings returns a change of one account's settings, whose request ID is that change.
func NewSettings(ledger uint32, participant string, settings *pb.AccountSettings) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Settings{Settings: &pb.UpdateAccountSettingsRequest{
		Ledger: ledger, Participant: participant, Settings: settings, RequestId: fmt.Sprintf("%x", pb.Encode(settings)),
	}}}
}

// WaitForBalances returns once participant has the expected balances on the ledgers from 1 on.
func (f *Fixture) WaitForBalances(t *testing.T, participant string, expected ...int64) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		actual := make([]int64, len(expected))
		for account, err := range f.Operator.IterateAccounts(t.Context(), &pb.ListAccountsRequest{Participant: participant}) {
			if err != nil {
				return err
			}
			actual[account.Ledger-1] = account.Balance
		}
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("participant=%q has balances=%v, expected %v", participant, actual, expected)
		}
		return nil
	})
}

// RequireAudit audits the cluster's whole history and its closed days, and returns the counts.
func (f *Fixture) RequireAudit(t *testing.T) audit.Counts {
	t.Helper()
	ctx := NewTestContext(t)
	network, err := f.Operator.GetNetwork(ctx, &pb.GetNetworkRequest{})
	require.NoError(t, err)
	auditor := audit.New(audit.Config{
		LedgerCount: len(network.Ledgers), FirstTimeoutMS: network.FirstTimeoutMs, StaggerMS: network.MinStaggerMs, Detached: true,
	})
	result, err := live.Follow(ctx, f.Operator, auditor, live.Options{UnreachableTimeout: clustertest.WaitTimeout}).Finish(ctx)
	require.NoError(t, err)
	if !result.Report.Passed {
		var text strings.Builder
		require.NoError(t, audit.WriteReport(&text, result.Report))
		t.Fatalf("the audit has failed:\n%s", &text)
	}
	var closedDays []*pb.BusinessDay
	for day, err := range f.Operator.IterateDays(ctx, "") {
		require.NoError(t, err)
		closedDays = append(closedDays, day)
	}
	if len(closedDays) > 0 {
		require.NoError(t, GetError(days.AuditDays(ctx, f.Operator.ReadArchive, f.Operator.FollowLedger, closedDays, 0)))
	}
	return result.Report.Counts
}
