package audit

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// maxPrintedCases bounds each list in the text form. The JSON form has them all.
const maxPrintedCases = 20

var promiseSummaries = map[Promise]string{
	PromiseConservation: "balances plus escrow are constant; no overdraft; no debt is paid twice",
	PromiseAtomicity:    "every cycle is all claimed or all refunded; no honest participant loses",
	PromiseRelease:      "every escrow is released by its final timeout + 30 s",
	PromiseDurability:   "every SETTLED cycle and acknowledged write is on the ledgers",
	PromiseOutcome:      "every cycle has one final outcome within its bound",
}

// WriteReport writes each promise's verdict, the violations and the missed
// bounds as text.
func WriteReport(writer io.Writer, report *Report) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, verdict := range report.Promises {
		result := "PASS"
		if !verdict.Passed {
			result = fmt.Sprintf("FAIL (%d)", verdict.ViolationCount)
		}
		fmt.Fprintf(table, "  %s\t%s\t%s\n", result, verdict.Promise, promiseSummaries[verdict.Promise])
	}
	table.Flush()

	var violations []string
	for _, verdict := range report.Promises {
		for _, violation := range verdict.Violations {
			violations = append(violations, violation.Check+": "+violation.Message)
		}
	}
	writeList(&text, "Violations", violations)
	writeList(&text, "Members that have paid without being paid", describeUnpaidLegs(report.UnpaidLegs))
	writeList(&text, "OVERDUE escrows", describeMissedBounds(report.Overdue))
	writeList(&text, "Late outcomes", describeMissedBounds(report.LateOutcomes))
	writeList(&text, "Outcomes whose time is unknown", report.UntimedOutcomes)
	writeList(&text, "Losses of deviating participants", report.DeviationLosses)
	if len(report.UnreadLedgers) > 0 {
		fmt.Fprintf(&text, "\nLedgers that could not be read to their end: %v\n", report.UnreadLedgers)
	}
	_, err := io.WriteString(writer, text.String())
	return err
}

func describeMissedBounds(cases []MissedBound) []string {
	lines := make([]string, len(cases))
	for index, missed := range cases {
		lines[index] = missed.Describe()
		if missed.Explanation != "" {
			lines[index] += " (" + missed.Explanation + ")"
		}
	}
	return lines
}

// describeUnpaidLegs returns one line for each payee and ledger. legs is in that order.
func describeUnpaidLegs(legs []UnpaidLeg) (lines []string) {
	for len(legs) > 0 {
		first, legCount, amount := legs[0], 0, int64(0)
		for ; len(legs) > 0 && legs[0].Payee == first.Payee && legs[0].Ledger == first.Ledger; legs = legs[1:] {
			legCount, amount = legCount+1, addSaturating(amount, legs[0].Amount)
		}
		lines = append(lines, fmt.Sprintf("%q lacks amount=%d of leg_count=%d on ledger=%d", first.Payee, amount, legCount, first.Ledger))
	}
	return lines
}

func writeList(text *strings.Builder, title string, lines []string) {
	if len(lines) == 0 {
		return
	}
	fmt.Fprintf(text, "\n%s:\n", title)
	for _, line := range lines[:min(len(lines), maxPrintedCases)] {
		fmt.Fprintf(text, "  %s\n", line)
	}
	if len(lines) > maxPrintedCases {
		fmt.Fprintf(text, "  and %d more\n", len(lines)-maxPrintedCases)
	}
}
