package replay

import "github.com/cervane/cervane/internal/lab/fault"

// Phase is a step of a run.
type Phase string

// The phases, in order.
const (
	PhaseStart   Phase = "start"
	PhaseSetUp   Phase = "set-up"
	PhaseTraffic Phase = "traffic"
	PhaseAudit   Phase = "audit"
)

// Observer follows a run. Its methods may be called concurrently and must not block.
type Observer interface {
	// ObservePhase is called when a phase begins.
	ObservePhase(phase Phase)
	// ObserveWait is called repeatedly with what keeps the cluster from being quiescent.
	ObserveWait(waitReason string)
	// ObserveSecond is called as each second ends. Its use of resources is not yet filled in.
	ObserveSecond(second Second)
	// ObserveFault is called when a fault starts, ends or fails.
	ObserveFault(record fault.Record)
}

type silentObserver struct{}

func (silentObserver) ObservePhase(Phase)        {}
func (silentObserver) ObserveWait(string)        {}
func (silentObserver) ObserveSecond(Second)      {}
func (silentObserver) ObserveFault(fault.Record) {}
