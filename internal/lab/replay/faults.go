package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/server/config"
)

// recordingInjector remembers the faults without a duration, so that the runner can end them.
type recordingInjector struct {
	fault.Injector
	// fail ends the run.
	fail    func(error)
	mutex   sync.Mutex
	endless []fault.Injection
}

func (i *recordingInjector) StartFault(ctx context.Context, injected fault.Fault) (fault.Injection, error) {
	injection, err := i.Injector.StartFault(ctx, injected)
	// A timeout means that earlier faults left no leader or follower to hit. The
	// report has that error, and the run goes on.
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		i.fail(fmt.Errorf("start the fault %s: %w", injected, err))
	}
	if err == nil && injected.DurationMS == nil {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.endless = append(i.endless, injection)
	}
	return injection, err
}

// endEndless ends the faults without a duration whose nodes satisfy isSelected.
func (i *recordingInjector) endEndless(ctx context.Context, isSelected func(nodes []config.NodeID) bool) error {
	for _, injection := range i.endless {
		if isSelected(injection.Nodes) {
			if err := i.EndFault(ctx, injection.ID); err != nil {
				return fmt.Errorf("end the fault on %v: %w", injection.Nodes, err)
			}
		}
	}
	return nil
}

// injectFaults returns when every fault has started and the timed ones have ended.
func (r *run) injectFaults(ctx context.Context) error {
	records, err := fault.RunSchedule(ctx, r.injector, r.day.Faults, r.startTime, r.options.Observer.ObserveFault)
	r.faults.records = records
	if slices.ContainsFunc(records, func(record fault.Record) bool {
		return record.StartedAtMS != 0 && record.Error != ""
	}) {
		return err
	}
	return nil
}

// restoreGateways ends the endless faults that include a gateway, if none is left:
// without one, neither the results nor the audit could be read.
func (r *run) restoreGateways(ctx context.Context) error {
	if !r.faults.isPermanentlyDown(config.RoleGateway, 0) {
		return nil
	}
	includesGateway := func(nodes []config.NodeID) bool {
		return slices.ContainsFunc(nodes, func(node config.NodeID) bool { return node.Role == config.RoleGateway })
	}
	if err := r.injector.endEndless(ctx, includesGateway); err != nil {
		return err
	}
	for index := range r.faults.records {
		if record := &r.faults.records[index]; record.DurationMS == nil && includesGateway(record.Nodes) {
			record.EndedAtMS = time.Now().UnixMilli()
			r.options.Observer.ObserveFault(*record)
		}
	}
	return nil
}
