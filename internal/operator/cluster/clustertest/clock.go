package clustertest

import (
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/server/config"
)

// clockStepMS is a step of the wall clocks that a group follows at once.
const clockStepMS = 25_000

// AdvanceLedgerClock moves the wall clocks of a ledger's members forward, in steps, until its time has reached target.
func (c *Cluster) AdvanceLedgerClock(ledger uint32, target time.Time) {
	group := c.NewGroupClient(config.RoleLedger, ledger)
	defer group.Close()
	readTimeMS := func() int64 { return group.GetStatus(c.t.Context())[0].TimeMs }
	for timeMS := readTimeMS(); timeMS < target.UnixMilli(); timeMS = readTimeMS() {
		stepMS := min(target.UnixMilli()-timeMS, clockStepMS)
		c.InjectFault(fault.Fault{
			Action: fault.ActionClockSkew, Target: fmt.Sprint("ledger/", ledger), ValueMS: stepMS,
		})
		WaitUntil(c.t, func() error {
			if actualMS := readTimeMS(); actualMS < timeMS+stepMS {
				return fmt.Errorf("ledger=%d has time_ms=%d, expected at least %d", ledger, actualMS, timeMS+stepMS)
			}
			return nil
		})
	}
}
