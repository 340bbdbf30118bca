package replay

import (
	"fmt"
	"io"
)

const (
	// WriteStages omits a stage that is below both limits.
	minListedUtilization    = 0.1
	minListedBytesPerSecond = 1e6
	bytesPerMB              = 1e6
)

// WriteStages writes one tab-separated line for each stage with a notable load, and the rate of all writes.
func WriteStages(writer io.Writer, report *Report) {
	var totalBytesPerSecond float64
	for _, stage := range report.Stages {
		totalBytesPerSecond += stage.WrittenBytesPerSecond
	}
	fmt.Fprintf(writer, "Stages\tall nodes write %.0f MB/s\n", totalBytesPerSecond/bytesPerMB)
	for _, stage := range report.Stages {
		if stage.Utilization < minListedUtilization && stage.WrittenBytesPerSecond < minListedBytesPerSecond {
			continue
		}
		fmt.Fprintf(writer, "  %s %s\t%.0f%% busy on %s, %.1f ms a step", stage.Role, stage.Name,
			100*stage.Utilization, stage.BusiestNode, stage.StepMS)
		if stage.MaxQueueLength > 0 {
			fmt.Fprintf(writer, ", queue of up to %d", stage.MaxQueueLength)
		}
		if stage.WrittenBytesPerSecond > 0 {
			fmt.Fprintf(writer, ", %.0f MB/s", stage.WrittenBytesPerSecond/bytesPerMB)
		}
		fmt.Fprintln(writer)
	}
}
