package replay

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/cervane/cervane/internal/operator/audit"
)

const bytesPerGiB = 1 << 30

// newPrinter returns a formatter that groups digits.
func newPrinter() *message.Printer {
	return message.NewPrinter(language.English)
}

// WriteSummary writes the main figures of report and the audit's verdicts, in tab-separated columns.
func WriteSummary(writer io.Writer, report *Report) {
	fmt.Fprintln(writer)
	WriteFigures(writer, report)
	fmt.Fprintln(writer)
	_ = audit.WriteReport(writer, report.Audit) // The caller's flush reports a failed write.
}

// WriteFigures is WriteSummary without the verdicts.
func WriteFigures(writer io.Writer, report *Report) {
	printer := newPrinter()
	writeLine := func(name, format string, arguments ...any) {
		fmt.Fprintf(writer, "%s\t%s\n", name, printer.Sprintf(format, arguments...))
	}
	// Submitted cycles pay, in instalments, obligations that were posted beforehand.
	hasPostings := report.ObligationsPosted > 0
	if hasPostings {
		writeLine("Obligations", "%d posted, %d discharged", report.ObligationsPosted, report.ObligationsDischarged)
		writeLine("Value", "%s posted, %s cleared", report.ValuePosted, report.ValueCleared)
	}
	writeLine("Cycles", "%s", formatCounts(report.Outcomes))
	if len(report.Refusals) > 0 {
		writeLine("Refusals", "%s", formatCounts(report.Refusals))
	}
	if report.SupersededAttempts > 0 {
		writeLine("Second attempts", "%d", report.SupersededAttempts)
	}
	if len(report.Rejections) > 0 {
		writeLine("Rejected rows", "%s", formatCounts(report.Rejections))
	}
	rates, period := report.GetMainRates(), "whole run"
	if report.SteadyState != nil {
		period = printer.Sprintf("steady state from second %d", rates.StartSecond)
	}
	throughput := printer.Sprintf("%.0f cycles/s", rates.CyclesSettledPerSecond)
	if hasPostings {
		throughput += printer.Sprintf(", %.0f obligations/s discharged", rates.ObligationsDischargedPerSecond)
	}
	writeLine("Throughput", "%s (%s, %.1f s)", throughput, period, rates.DurationSeconds)
	writeLatency := func(name string, latency Latency) {
		writeLine(name, "p50 %d ms, p99 %d ms, max %d ms", latency.P50, latency.P99, latency.Max)
	}
	writeLatency("Latency", report.Latency)
	writeLatency("  until submitted", report.FindingLatency)
	writeLatency("  from then on", report.SettlingLatency)
	if report.FundedLatency != nil {
		writeLatency("  once fundable", *report.FundedLatency)
	}
	writeLine("Cluster", "%.1f cores (%s), %.1f GiB at peak", rates.CPUCores, formatCores(rates.CPUCoresByRole),
		float64(report.PeakMemoryBytes)/bytesPerGiB)
	auditDelay := printer.Sprintf("within %d ms", report.EventLag.Max)
	if report.IsAuditDeferred {
		auditDelay = "after the traffic"
	}
	writeLine("Load and audit", "%.1f cores, %.1f GiB at peak, rows sent at most %d ms late, events audited %s",
		rates.CPUCoresByRole[runnerRole], float64(report.PeakMemoryBytesByRole[runnerRole])/bytesPerGiB,
		report.SendLateness.Max, auditDelay)
}

// WriteFootprints writes the use of memory and disk over time, one tab-separated line for each.
func WriteFootprints(writer io.Writer, report *Report) {
	if len(report.Footprints) == 0 {
		return
	}
	writeLine := func(name, format string, getValue func(Footprint) float64) {
		fmt.Fprint(writer, name, "\t")
		for _, footprint := range report.Footprints {
			fmt.Fprintf(writer, format, getValue(footprint))
		}
		fmt.Fprintln(writer)
	}
	writeLine("At second", "%-7.0f", func(f Footprint) float64 { return float64(f.Second) })
	writeLine("  memory GiB", "%-7.1f", func(f Footprint) float64 { return float64(f.MemoryBytes) / bytesPerGiB })
	if report.Footprints[0].DiskBytes > 0 {
		writeLine("  disk GiB", "%-7.1f", func(f Footprint) float64 { return float64(f.DiskBytes) / bytesPerGiB })
	}
	writeLine("  runner GiB", "%-7.1f",
		func(f Footprint) float64 { return float64(f.RunnerPeakMemoryBytes) / bytesPerGiB })
}

// formatCounts returns, for example, "1,200 settled, 3 refused", the largest count first.
func formatCounts(counts map[string]int64) string {
	names := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(names, func(a, b string) int { return int(counts[b] - counts[a]) })
	var parts []string
	for _, name := range names {
		parts = append(parts,
			newPrinter().Sprintf("%d %s", counts[name], strings.ToLower(strings.ReplaceAll(name, "_", " "))))
	}
	return strings.Join(parts, ", ")
}

func formatCores(coresByRole map[string]float64) string {
	var parts []string
	for _, role := range slices.Sorted(maps.Keys(coresByRole)) {
		if role != runnerRole {
			parts = append(parts, fmt.Sprintf("%s %.1f", role, coresByRole[role]))
		}
	}
	return strings.Join(parts, ", ")
}
