package cluster

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// collectLostWrites returns the commands of a ledger's first batch, which follows a backup.
func collectLostWrites(t *testing.T, batch []byte) (lost []*pb.LedgerCommand) {
	t.Helper()
	collector := newWriteCollector(1, func(event LostEvent) { lost = append(lost, event.Write.Command) })
	require.NoError(t, journal.NewNameCache(1, nil).PrepareRenderer(t.Context(), &collector.renderer, batch))
	require.NoError(t, collector.collectBatch(2, batch))
	return lost
}

func TestLostCutOffFollowsWritesOfItsEntry(t *testing.T) {
	batch, _ := runCommands(t, machine.NewestVersion, []*pb.LedgerCommand{
		parseCommand(t, `day {advance {date: 20822 phase: DAY_PHASE_CUT_OFF ledger_count: 1}}`),
		parseCommand(t, `transfer {request_id: "d" payer: "$issuer" payee: "a" amount: 1000}`),
	})
	var kinds []string
	for _, command := range collectLostWrites(t, batch) {
		kind, _ := getCommandKind(command)
		kinds = append(kinds, kind)
	}
	if expected := []string{"transfer", "day"}; !slices.Equal(kinds, expected) {
		t.Errorf("kinds = %q, expected %q", kinds, expected)
	}
}

func TestLostWritesIncludeControlsWithoutActor(t *testing.T) {
	writer, history := journal.NewWriter(1), memory.NewHistory()
	history.BeginEntry(2, 1000, 0)
	writer.BeginEntry(history, 2, 1000)
	writer.AddAccountOpened("$issuer")
	writer.AddAccountOpened("alice")
	writer.AddAccount(&journal.Account{Number: 1, Suspended: true})
	writer.AddAccount(&journal.Account{Number: 1, Suspended: true, HasLockRecord: true, MissCount: 1})
	lost := collectLostWrites(t, writer.FinishBatch(0, 0))
	if len(lost) != 1 || !lost[0].GetConfigureAccount().GetSuspended() {
		t.Errorf("lost = %v, expected the suspension, and nothing for the missed lock", lost)
	}
}

func TestRegistryMustContinueTheBackup(t *testing.T) {
	stored := memberList{names: []string{"alice", "", "carol"}, removalSequence: 1}
	for _, testCase := range []struct {
		surviving    memberList
		isDescendant bool
	}{
		{stored, true},
		{memberList{names: []string{"", "bob", "carol", "dave"}, removalSequence: 2}, true},
		{memberList{}, false},
		{memberList{names: []string{"alice", "bob", "carol"}, removalSequence: 0}, false},
		{memberList{names: []string{"", "", "carol"}, removalSequence: 1}, false},
		{memberList{names: []string{"carol", "", "alice"}, removalSequence: 1}, false},
	} {
		if err := testCase.surviving.checkDescent(stored); (err == nil) != testCase.isDescendant {
			t.Errorf("%+v: error = %v, expected is_descendant=%t", testCase.surviving, err, testCase.isDescendant)
		}
	}
}
