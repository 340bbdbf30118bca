package driver

import "testing"

// Each unadmitted cycle leaves a cancellation for its unavailable ledger, for as long as the outage lasts.
func TestTasksOfRetiredCyclesDoNotAccumulate(t *testing.T) {
	d, target := &Driver{}, &link{health: health{isUnavailable: true}}
	d.addTask(target, task{cycle: &cycle{sequence: 1}, sequence: 1, kind: taskCancel})
	slot := &cycle{}
	for slot.sequence = 2; slot.sequence < 10_000; slot.sequence++ {
		d.addTask(target, task{cycle: slot, sequence: slot.sequence, kind: taskCancel})
	}
	if deferred := target.queues[CallHighPriority].deferred; len(deferred) > 100 || deferred[0].sequence != 1 {
		t.Errorf("%d tasks wait, from sequence=%d, expected a few from sequence=1", len(deferred), deferred[0].sequence)
	}
}
