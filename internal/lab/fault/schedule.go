package fault

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
)

// endTimeout bounds the ending of a fault after its schedule was cancelled.
const endTimeout = 30 * time.Second

// Injection is a fault that has started.
type Injection struct {
	ID uint64
	// Nodes is what the target was resolved to.
	Nodes []config.NodeID
}

// Injector starts and ends faults.
type Injector interface {
	// StartFault ignores AtMS. A fault with a duration ends by itself.
	StartFault(ctx context.Context, fault Fault) (Injection, error)
	// EndFault does nothing if the fault has already ended.
	EndFault(ctx context.Context, id uint64) error
}

// Record says what became of one fault of a schedule.
type Record struct {
	Fault
	// Nodes is what the target was resolved to.
	Nodes []config.NodeID `json:"nodes"`
	// StartedAtMS and EndedAtMS are Unix times. They are 0 if that did not happen.
	StartedAtMS int64 `json:"started_at_ms"`
	EndedAtMS   int64 `json:"ended_at_ms,omitempty"`
	// Error is set if the fault could not be started or ended.
	Error string `json:"error,omitempty"`
}

// ParseSchedule parses and validates the content of faults.json.
func ParseSchedule(content []byte, settings config.Settings) ([]Fault, error) {
	var elements []json.RawMessage
	if err := json.Unmarshal(content, &elements); err != nil {
		return nil, fmt.Errorf("expected a JSON list of faults: %w", err)
	}
	faults := make([]Fault, len(elements))
	for index, element := range elements {
		fault := &faults[index]
		decoder := json.NewDecoder(bytes.NewReader(element))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(fault)
		if err == nil {
			fault.Action = Action(strings.ToLower(strings.TrimSpace(string(fault.Action))))
			fault.Target = strings.ToLower(strings.TrimSpace(fault.Target))
			err = fault.Validate(settings)
		}
		if err != nil {
			return nil, fmt.Errorf("fault %d: %w", index+1, err)
		}
	}
	return faults, nil
}

// RunSchedule injects each fault at startTime plus its AtMS. It returns one
// record for each fault once all have started and those with a duration have
// ended; the others stay active. Cancelling ctx skips the faults that have not
// started and ends the timed ones early. observe, which may be nil, is called
// serially when a fault starts, ends or fails.
func RunSchedule(
	ctx context.Context, injector Injector, faults []Fault, startTime time.Time, observe func(Record),
) ([]Record, error) {
	var (
		group   sync.WaitGroup
		mutex   sync.Mutex
		records = make([]Record, len(faults))
		errs    = make([]error, len(faults))
	)
	publish := func(record Record) {
		if observe != nil {
			mutex.Lock()
			defer mutex.Unlock()
			observe(record)
		}
	}
	for index, fault := range faults {
		group.Go(func() {
			record := &records[index]
			record.Fault = fault
			if !wait.SleepUnlessDone(ctx,
				time.Until(startTime)+convertMilliseconds(fault.AtMS)-fault.getPreparationTime()) {
				return
			}
			if err := runFault(ctx, injector, record, publish); err != nil {
				errs[index] = fmt.Errorf("fault %d (%s): %w", index+1, fault, err)
				record.Error = err.Error()
				publish(*record)
			}
		})
	}
	group.Wait()
	return records, errors.Join(errs...)
}

func runFault(ctx context.Context, injector Injector, record *Record, publish func(Record)) error {
	injection, err := injector.StartFault(ctx, record.Fault)
	if err != nil {
		return err
	}
	record.Nodes, record.StartedAtMS = injection.Nodes, time.Now().UnixMilli()
	publish(*record)
	if record.DurationMS == nil {
		return nil
	}
	wait.SleepUnlessDone(ctx, convertMilliseconds(*record.DurationMS))
	endContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), endTimeout)
	defer cancel()
	if err := injector.EndFault(endContext, injection.ID); err != nil {
		return err
	}
	record.EndedAtMS = time.Now().UnixMilli()
	publish(*record)
	return nil
}
