package replay

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
)

const (
	// waitReportInterval is how often a long wait is explained.
	waitReportInterval = 5 * time.Second
	// maxListedNodes is the number of nodes up to which a fault's line names them.
	maxListedNodes = 3
)

var phaseDescriptions = map[Phase]string{
	PhaseStart: "Starting the cluster",
	PhaseSetUp: "Funding the accounts",
	PhaseTraffic: "Sending the day's traffic\n\n" +
		"  second    posted  discharged   settled   refused    p50 ms    p99 ms",
	PhaseAudit: "\nAuditing",
}

// progressPrinter writes whole lines only, so its output reads the same in a terminal and in a log.
type progressPrinter struct {
	mutex  sync.Mutex
	writer io.Writer
	// lastLineAt is when something other than a wait was last worth a line.
	lastLineAt time.Time
}

// NewProgressPrinter returns an Observer that writes a line for each phase, fault and second with activity.
func NewProgressPrinter(writer io.Writer) Observer {
	return &progressPrinter{writer: writer}
}

func (p *progressPrinter) printLine(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastLineAt = time.Now()
	fmt.Fprintln(p.writer, newPrinter().Sprintf(format, arguments...))
}

func (p *progressPrinter) ObservePhase(phase Phase) {
	p.printLine("%s", phaseDescriptions[phase])
}

func (p *progressPrinter) ObserveWait(waitReason string) {
	p.mutex.Lock()
	isDue := time.Since(p.lastLineAt) >= waitReportInterval
	p.mutex.Unlock()
	if isDue {
		p.printLine("  -- waiting: %s", waitReason)
	}
}

func (p *progressPrinter) ObserveSecond(second Second) {
	if second.ObligationsPosted+second.CyclesSettled+second.CyclesRefused+second.CyclesRefunded > 0 {
		p.printLine("  %6d %9d %11d %9d %9d %9d %9d", second.Second+1, second.ObligationsPosted,
			second.ObligationsDischarged,
			second.CyclesSettled, second.CyclesRefused, second.Latency.P50, second.Latency.P99)
	}
}

func (p *progressPrinter) ObserveFault(record fault.Record) {
	nodes := fmt.Sprint(record.Nodes)
	if len(record.Nodes) > maxListedNodes {
		nodes = fmt.Sprintf("[%d nodes]", len(record.Nodes))
	}
	switch {
	case record.Error != "":
		p.printLine("  -- fault failed: %s: %s", record.Fault, record.Error)
	case record.EndedAtMS != 0:
		p.printLine("  -- fault ended: %s %s", record.Fault, nodes)
	default:
		p.printLine("  -- FAULT: %s %s", record.Fault, nodes)
	}
}
