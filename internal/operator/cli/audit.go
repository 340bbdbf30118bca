package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Check the five promises against a running cluster's history",
		Long: `Read every ledger's events and every shard's outcomes, and recompute the five promises.
It needs an operator's or an auditor's token, and can run under load.
The exit status is 0 only if every promise holds.`,
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	var options live.Options
	var outageTexts []string
	var sinceText, checkpointPath string
	command.Flags().StringVar(&checkpointPath, "checkpoint", "",
		"continue from the last audit that passed with this `directory`, and compare the older history with its digests")
	command.Flags().StringVar(&sinceText, "since", "",
		"audit from this `date` or RFC 3339 time (default: all retained history)")
	command.Flags().BoolVar(&options.Reread, "reread", false,
		"read the ledgers' histories twice and compare the readings (default: true when a --checkpoint is continued)")
	command.Flags().DurationVar(&options.UnreachableTimeout, "unreachable-timeout", live.DefaultUnreachableTimeout,
		"how long to wait for a ledger or shard that does not answer")
	command.Flags().StringArrayVar(&outageTexts, "outage", nil,
		"a known outage of a whole ledger, or of all, that may explain OVERDUE escrows and late outcomes, "+
			"as `LEDGER,START[,END]` with RFC 3339 times (repeatable)")
	command.RunE = connection.withSession(func(s *session) error {
		sinceMS, isFallback, err := parseSinceFlag(s, sinceText, options.UnreachableTimeout)
		if err != nil {
			return err
		}
		heap.RequestHugePages()
		continued, err := openAuditCheckpoint(checkpointPath)
		if err != nil {
			return err
		}
		defer continued.closeDirectory()
		config := audit.Config{
			LedgerCount: len(s.network.Ledgers), FirstTimeoutMS: s.network.FirstTimeoutMs,
			StaggerMS: s.network.MinStaggerMs,
			Detached:  true, SinceMS: sinceMS,
		}
		auditor, err := continued.createAuditor(s, config, sinceText != "", isFallback)
		if err != nil {
			return err
		}
		// With isFallback, the start of the retained history is unknown.
		var rereadSinceMS int64
		if !command.Flags().Changed("reread") {
			options.Reread, rereadSinceMS = continued.isResumed() && !isFallback, sinceMS
		}
		options.Cursors, isFallback = continued.position.Cursors, isFallback && !continued.isResumed()
		for _, text := range outageTexts {
			outage, err := parseOutage(s, text)
			if err != nil {
				return err
			}
			auditor.ObserveOutage(outage)
		}
		result, err := live.Follow(s.ctx, s.api, auditor, options).Finish(s.ctx)
		if err := continued.explainReadError(err); err != nil {
			return err
		}
		report := result.Report
		report.CheckpointMS = continued.position.TimeMS
		dayReport, dayError := verifyRecentDays(s, report, &continued.position, options.Reread, rereadSinceMS)
		report.ClosedDays, report.Passed = dayReport, report.Passed && dayError == nil
		var omissionError error
		if isFallback && report.Passed {
			omissionError = live.CheckOmittedHistory(s.ctx, s.api, s.network, report, options.UnreachableTimeout)
			report.Passed = omissionError == nil
		}
		err = printResult(command, report, func(writer io.Writer) {
			counts := report.Counts
			fmt.Fprintf(writer, "Audited %d events since %s:\n%d obligations posted, %d discharged, %d write-offs; ",
				counts.Events, formatTime(cmp.Or(report.CheckpointMS, report.SinceMS)), counts.PostedObligations,
				counts.DischargedObligations, counts.WriteOffs)
			fmt.Fprintf(writer, "%d cycles settled, %d refused, %d refunded, %d in flight.\n\n",
				report.Outcomes["SETTLED"], report.Outcomes["REFUSED"], report.Outcomes["REFUNDED"],
				report.InFlightCycleCount)
			_ = audit.WriteReport(writer, report) // printResult reports the writer's error.
			if dayReport != nil && dayError == nil {
				writeDayReport(writer, *dayReport)
			}
		})
		if err == nil && dayError != nil {
			return fmt.Errorf("the audit of the closed days failed: %w", dayError)
		}
		if err == nil && omissionError != nil {
			return fmt.Errorf("the audit is incomplete: %w; repeat it once every ledger and shard answers, "+
				"or select a period with --since", omissionError)
		}
		if err == nil && !report.Passed {
			return errors.New("the audit failed")
		}
		if err != nil {
			return err
		}
		return continued.saveAudit(s, auditor, result)
	})
	return command
}

// parseSinceFlag returns the results of live.FindDefaultSinceMS if text is empty.
func parseSinceFlag(s *session, text string, timeout time.Duration) (sinceMS int64, isFallback bool, err error) {
	nowMS := time.Now().UnixMilli()
	earliestMS := live.GetEarliestSinceMS(s.network, nowMS)
	if earliestMS > nowMS {
		// Every cycle would be left out, and the audit would pass without checking any.
		return 0, false, fmt.Errorf("history_retention=%s is too short to hold a whole cycle",
			time.Duration(s.network.RetentionMs)*time.Millisecond)
	}
	sinceMS, err = parseTimeFlag("since", text)
	if err != nil {
		return 0, false, err
	}
	if sinceMS == 0 {
		sinceMS, isFallback = live.FindDefaultSinceMS(s.ctx, s.api, s.network, nowMS, timeout)
		return sinceMS, isFallback, nil
	}
	if sinceMS < earliestMS {
		completeSinceMS, err := live.FindCompleteSinceMS(s.ctx, s.api, s.network, timeout)
		if err != nil {
			return 0, false, fmt.Errorf("--since %q: a time before %s needs every ledger and shard: %w",
				text, formatTime(earliestMS), err)
		}
		earliestMS = min(earliestMS, completeSinceMS)
	}
	if sinceMS < earliestMS || sinceMS > nowMS {
		return 0, false, fmt.Errorf("--since %q: expected a time from %s, where the retained history starts, until now",
			text, formatTime(earliestMS))
	}
	return sinceMS, false, nil
}

func parseOutage(s *session, text string) (outage audit.Outage, err error) {
	fields := append(strings.Split(text, ","), "")
	ledger, err := strconv.ParseUint(fields[0], 10, 32)
	affectsAll := fields[0] == "all"
	if err != nil && !affectsAll || len(fields) < 3 || len(fields) > 4 || fields[1] == "" {
		return outage, fmt.Errorf("--outage %q: expected LEDGER,START[,END] or all,START[,END]", text)
	}
	outage = audit.Outage{Kind: audit.OutageLedger, Description: "outage " + text}
	if !affectsAll {
		outage.Ledger = uint32(ledger)
		if _, err := s.getLedger(outage.Ledger); err != nil {
			return outage, fmt.Errorf("--outage %q: %w", text, err)
		}
	}
	outage.StartMS, err = parseTimeFlag("outage", fields[1])
	if err != nil {
		return outage, err
	}
	outage.EndMS, err = parseTimeFlag("outage", fields[2])
	if err == nil && outage.EndMS != 0 && outage.EndMS <= outage.StartMS {
		err = fmt.Errorf("--outage %q: END is not after START", text)
	}
	return outage, err
}
