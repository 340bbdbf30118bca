package chaos

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/test/longtest"
)

func TestLostLegsAreCompletedOrListedUnderLoad(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 2} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			longtest.AcquireClusterSlot(t)
			parameters := workload.NewDefaultParameters()
			parameters.Seed, parameters.ParticipantCount, parameters.Rate, parameters.Duration = seed, 200, 30, 20*time.Second
			options := cases.Options{Cluster: cluster.Options{Directory: t.TempDir(), Overrides: clustertest.SmallProfile}}
			if result, err := BuildLossCase(parameters).Run(t.Context(), options); err != nil || len(result.Checks) != 4 {
				t.Errorf("checks=%+v and err=%v, expected 4 that pass", result.Checks, err)
			}
		})
	}
}
