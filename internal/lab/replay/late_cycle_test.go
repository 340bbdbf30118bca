package replay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// auditDelayer calls delayAudit between the wait for quiescence and the audit's final reads.
type auditDelayer struct{ delayAudit func() }

func (d auditDelayer) ObservePhase(phase replay.Phase) {
	if phase == replay.PhaseAudit {
		d.delayAudit()
	}
}
func (auditDelayer) ObserveWait(string)          {}
func (auditDelayer) ObserveSecond(replay.Second) {}
func (auditDelayer) ObserveFault(fault.Record)   {}

// requireNoProbe watches the ledgers for longer than the interval between two probes.
func requireNoProbe(t *testing.T, api *client.Client) {
	const probeTimeout = 20 * time.Second
	for deadline := time.Now().Add(probeTimeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		response, err := api.ListOpenLegs(t.Context(), &pb.ListOpenLegsRequest{})
		require.NoError(t, err)
		if len(response.Legs) > 0 {
			t.Errorf("legs=%v are open after quiescence, expected none", response.Legs)
			return
		}
	}
}

func TestFilesAgreeAlthoughTheFinderProbesAVanishedParticipant(t *testing.T) {
	t.Parallel()
	input, output := writeFiles(t, t.TempDir(), map[string]string{
		"obligations.csv": obligationHeader + "1,A,B,1,10,100\n2,B,A,2,10,100\n3,C,D,1,5,100\n4,D,C,2,5,100\n",
		"accounts.csv":    "participant,ledger,balance\nA,1,10\nB,2,10\nC,1,5\nD,2,5\n",
		"changes.csv":     changeHeader + "0,vanish,,B,,,\n",
	}), t.TempDir()
	running := clustertest.Start(t, append([]string{"replica_count=1"}, shortTimeouts...)...)
	day, err := replay.LoadDay(input, running.Config.Settings, dayfile.ReadOptions{})
	require.NoError(t, err)
	api := running.NewOperatorClient()
	report, err := replay.Run(t.Context(), running.Access, day,
		replay.Options{OutputDirectory: output, Observer: auditDelayer{func() { requireNoProbe(t, api) }}})
	require.NoError(t, err)

	requireConsistentFiles(t, input, output, *report)
	cycles := readRows(t, output, "cycles.csv")
	for _, leg := range readRows(t, output, "legs.csv") {
		if !slices.ContainsFunc(cycles, func(cycle map[string]string) bool { return cycle["cycle_id"] == leg["cycle_id"] }) {
			t.Errorf("leg %v has no row in cycles.csv", leg)
		}
	}
	status, err := api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{})
	require.NoError(t, err)
	for _, ledger := range status.Ledgers {
		if ledger.Status.Paused {
			t.Errorf("ledger=%d is paused after the run, expected it to run", ledger.Status.Ledger)
		}
	}
}
