package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/completion"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newClusterCompleteLegsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "complete-legs LEDGER",
		Short: "Complete the legs of settled cycles that a ledger has lost",
		Long: `After "cluster accept-loss", a ledger may lack its legs of cycles that the other
ledgers have paid. This command pays each such leg where the funds allow, at most
once, and lists the rest by member; --json lists each leg and debt. It also restores
the lost suspensions and limits that were set for all ledgers. It needs every other
ledger and shard.

"cluster accept-loss" runs it. Repeat it if that has failed, or after repeating
lost writes. While a leg waits, the ledger closes no day, and admits only the
payments that bring its payer the missing funds.`,
		Example: `  cervane cluster complete-legs ledger-3 --cluster production`,
		Args:    cobra.ExactArgs(1),
	}
	abandonsLegs := command.Flags().Bool("abandon", false, "let the ledger continue even if legs are missing, which leaves their cycles split")
	submissionFiles := command.Flags().StringArray("submission", nil,
		"`file` with the JSON request of a client's SubmitCycle, for a leg that stays DEBT_LOST (repeatable)")
	command.RunE = addClusterFlag(command).withAccess(func(command *cobra.Command, groupNames []string, access *cluster.Access) error {
		ledger, isLedger := parseLedgerGroup(groupNames[0])
		if !isLedger {
			return fmt.Errorf("group %q: expected a ledger-N of this cluster", groupNames[0])
		}
		submissions, err := readSubmissionFiles(*submissionFiles)
		if err != nil {
			return err
		}
		report, err := completion.CompleteLegs(command.Context(), access, ledger, submissions...)
		if err != nil && *abandonsLegs && command.Context().Err() == nil {
			if report == nil {
				fmt.Fprintf(command.ErrOrStderr(), "The missing legs are unknown: %v.\n", err)
			}
			if err = completion.AbandonLegs(command.Context(), access, ledger); err == nil {
				fmt.Fprintf(command.ErrOrStderr(), "ledger-%d continues without its missing legs.\n", ledger)
			}
		}
		if report == nil {
			return err
		}
		return errors.Join(err, printResult(command, report, func(writer io.Writer) { writeCompletionReport(writer, access, report) }))
	})
	return command
}

func readSubmissionFiles(paths []string) (submissions []*pb.CycleSubmission, err error) {
	for _, path := range paths {
		submission := &pb.CycleSubmission{}
		content, err := os.ReadFile(path)
		if err == nil {
			err = protojson.Unmarshal(content, submission)
		}
		if err != nil {
			return nil, fmt.Errorf("--submission %s: %w", path, err)
		}
		submissions = append(submissions, submission)
	}
	return submissions, nil
}

func parseLedgerGroup(group string) (ledger uint32, isLedger bool) {
	suffix, isLedger := strings.CutPrefix(group, "ledger-")
	number, err := strconv.ParseUint(suffix, 10, 32)
	return uint32(number), isLedger && err == nil
}

// completedDecision has a completion if its group is a ledger whose lost legs were searched.
type completedDecision struct {
	cluster.LossDecision
	Completion *completion.Report `json:"completion,omitempty"`
	// EarlierCompletions are those of other ledgers, which had to wait for this decision.
	EarlierCompletions []*completion.Report `json:"earlier_completions,omitempty"`
}

// completeLostLegs runs, concurrently, the completions of the ledgers in decisions and of every other ledger that awaits
// one. The results are valid even after an error.
func completeLostLegs(command *cobra.Command, access *cluster.Access, decisions []cluster.LossDecision) ([]completedDecision, error) {
	ctx, results := command.Context(), make([]completedDecision, len(decisions))
	var ledgers []uint32
	decided := map[uint32]*completedDecision{}
	for index, decision := range decisions {
		results[index].LossDecision = decision
		if ledger, isLedger := parseLedgerGroup(decision.Group); isLedger {
			ledgers, decided[ledger] = append(ledgers, ledger), &results[index]
		}
	}
	if len(decisions) > 0 && completion.CheckLossesAccepted(ctx, access) == nil {
		// Without every ledger no completion can run, and each awaiting one has reported that at its own decision.
		awaiting, _ := completion.ListAwaitingLedgers(ctx, access)
		ledgers = slices.Compact(slices.Sorted(slices.Values(append(ledgers, awaiting...))))
	}
	reports, failures := make([]*completion.Report, len(ledgers)), make([]error, len(ledgers))
	var runs sync.WaitGroup
	for index, ledger := range ledgers {
		runs.Go(func() { reports[index], failures[index] = completion.CompleteLegs(ctx, access, ledger) })
	}
	runs.Wait()
	for index, ledger := range ledgers {
		switch report := reports[index]; {
		case report == nil:
			failures[index] = fmt.Errorf(`ledger-%[1]d may lack legs of settled cycles until "cervane cluster complete-legs ledger-%[1]d" succeeds: %[2]w`,
				ledger, failures[index])
		case decided[ledger] != nil:
			decided[ledger].Completion = report
		default:
			results[0].EarlierCompletions = append(results[0].EarlierCompletions, report)
		}
	}
	return results, errors.Join(failures...)
}

func writeCompletionReport(writer io.Writer, access *cluster.Access, report *completion.Report) {
	fmt.Fprintf(writer, "ledger-%d: %d lost legs completed, %d still missing.\n",
		report.Ledger, report.CompletedLegCount, len(report.MissingLegs)-report.UndoneLegCount)
	if report.InferredLegCount > 0 {
		fmt.Fprintf(writer, "%d of them were inferred, and have paid their parties' oldest debts, even one whose hold or cancellation is lost. A member between two of them is a guess:\n",
			report.InferredLegCount)
	}
	settings := access.Config.Settings.GetLedger(report.Ledger)
	for _, leg := range report.InferredLegs {
		fmt.Fprintf(writer, "  %s has paid %s %s to %s in cycle %s\n",
			leg.Payer, money.Format(leg.Amount, settings.Decimals), settings.Currency, leg.Payee, leg.CycleID)
	}
	if len(report.ShardsWithLoss) > 0 {
		fmt.Fprintf(writer, "Shards %v have accepted a loss in the same interval, so an undone cycle that no other ledger has paid is not listed.\n",
			report.ShardsWithLoss)
	}
	if len(report.RestoredDebts) > 0 {
		fmt.Fprintf(writer, "%d lost debts are restored with only their paid part. Members must repeat their lost posts: the rest opens as ID.rest.\n",
			len(report.RestoredDebts))
	}
	if len(report.RestoredControls) > 0 {
		fmt.Fprintf(writer, "The lost suspensions and limits of these members are restored: %s.\n", strings.Join(report.RestoredControls, ", "))
	}
	if report.UndoneLegCount > 0 {
		fmt.Fprintf(writer, "%d more belong to cycles that no other ledger has paid. Those are undone, and their debts were opened again.\n",
			report.UndoneLegCount)
	}
	if len(report.Members) == 0 {
		return
	}
	fmt.Fprintf(writer, "MEMBER\tLEGS\tNOT PAID (%[1]s)\tNOT RECEIVED (%[1]s)\tCAUSES\n", settings.Currency)
	for _, member := range report.Members {
		fmt.Fprintf(writer, "%s\t%d\t%s\t%s\t%s\n", member.Name, member.LegCount, money.Format(member.UnpaidAmount, settings.Decimals),
			money.Format(member.UnreceivedAmount, settings.Decimals), strings.Trim(fmt.Sprint(member.Causes), "[]"))
	}
}
