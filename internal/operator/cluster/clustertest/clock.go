package clustertest

import (
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ShiftLedgerTime adds shift to a ledger's time at once, which a step of its wall clocks does not. It replaces the other
// faults of the ledger's replicas, and lasts until they get another fault or shift.
func (c *Cluster) ShiftLedgerTime(ledger uint32, shift time.Duration) {
	state := &pb.FaultState{TimeShiftMs: shift.Milliseconds(), Sequence: time.Now().UnixNano()}
	for _, id := range c.Config.Settings.ListNodeIDs() {
		if id.Role == config.RoleLedger && id.Group == ledger {
			require.NoError(c.t, c.SetFaultState(c.t.Context(), id, state))
		}
	}
}

// AdvanceLedgerClock calls ShiftLedgerTime, and waits until the ledger's time has reached target.
func (c *Cluster) AdvanceLedgerClock(ledger uint32, target time.Time) {
	group := c.NewGroupClient(config.RoleLedger, ledger)
	defer group.Close()
	c.ShiftLedgerTime(ledger, time.Until(target))
	WaitUntil(c.t, func() error {
		if timeMS := group.GetStatus(c.t.Context())[0].TimeMs; timeMS < target.UnixMilli() {
			return fmt.Errorf("ledger=%d has time_ms=%d, expected at least %d", ledger, timeMS, target.UnixMilli())
		}
		return nil
	})
}
