package cluster

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// planCorrections returns the corrections for ledger 2, which inherited firstValue at its first addition and nothing
// at its second. sourceChanges are those of ledger 1 since the restore.
func planCorrections(t *testing.T, firstValue controlValue, sourceChanges map[controlChange]bool) []*pb.LedgerCommand {
	t.Helper()
	ledgers := []*ledgerReapplication{
		{config: ledger.Config{ID: 1}, directory: t.TempDir(), controlHistory: &controlHistory{changes: sourceChanges}},
		{config: ledger.Config{ID: 2}, isAdded: true, clusterLedgerCount: 2, controlHistory: &controlHistory{}},
	}
	report := &lossReport{InheritedControls: map[uint32][]controlValue{2: {firstValue}}}
	require.NoError(t, planInheritance(t.Context(), ledgers, report, Manifest{}))
	return ledgers[1].corrections
}

// checkResumedAfter applies commands to a new ledger, and returns the rejection of a later post by alice.
func checkResumedAfter(t *testing.T, commands ...*pb.LedgerCommand) error {
	t.Helper()
	post := &pb.PostCommand{Debtor: "alice", Id: "1", Creditor: "bob", Amount: 5}
	commands = append(commands, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}})
	inheritance := &pb.LedgerCommand_InheritControls{InheritControls: &pb.InheritControlsCommand{IsLast: true}}
	commands = slices.Insert(commands, 0, &pb.LedgerCommand{Kind: inheritance})
	entry := &machine.Entry{Version: machine.NewestVersion, Index: 1, TimeMS: backupTime.UnixMilli(), NeedsResponses: true}
	entry.Requests = []machine.Request{{Caller: machine.RoleGateway, Payload: pb.Encode(&pb.LedgerRequest{Commands: commands})}}
	encoded := memory.NewHistory().Apply(ledger.New(ledger.Config{ID: 2, LedgerCount: 2, IsAdded: true}), entry)[0]
	var response pb.LedgerResponse
	require.NoError(t, response.UnmarshalVT(encoded))
	if rejection := response.Results[len(commands)-1].Error; rejection != nil {
		return rejection
	}
	return nil
}

func TestInheritedControlUndoesNoResumption(t *testing.T) {
	key := controlKey{Participant: "alice", Control: controlSuspended}
	suspension, resumption := controlValue{controlKey: key, Value: 1}, controlValue{controlKey: key}
	t.Run("before the second addition", func(t *testing.T) {
		for _, isForAllLedgers := range []bool{true, false} {
			corrections := planCorrections(t, suspension, map[controlChange]bool{{resumption, "resume"}: isForAllLedgers})
			if err := checkResumedAfter(t, corrections...); (err == nil) != isForAllLedgers {
				t.Errorf("the post has error=%v after a resumption with is_for_all_ledgers=%t", err, isForAllLedgers)
			}
		}
	})
	t.Run("between the plan and its submission", func(t *testing.T) {
		for _, change := range []*pb.ConfigureAccountCommand{{Suspended: new(false)}, {SelfLocking: new(true)}} {
			change.RequestId, change.Participant = "change", "alice"
			commands := slices.Insert(planCorrections(t, suspension, nil), 0, buildConfiguration(change))
			if err := checkResumedAfter(t, commands...); (err == nil) != (change.Suspended != nil) {
				t.Errorf("the post has error=%v after change={%v}", err, change)
			}
		}
	})
}
