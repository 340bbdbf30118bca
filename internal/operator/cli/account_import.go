package cli

import (
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newAccountImportCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Make the deposits in a CSV file (operators only)",
		Long: `Deposit every row of a CSV file with the columns id, participant, ledger and amount.
The id, such as the bank's reference, is the deposit's request ID. A number repeats an earlier one with other leading zeros.
Every other column with a value, except currency, needs --column or --ignore.
The whole file is checked first: if a row is invalid, each such row is listed and nothing is deposited.
A repeated row changes nothing, so an import that was interrupted can simply be repeated.`,
		Example: "  cervane account import credits.csv --column id=Reference --expect-total 1250000.00",
		Args:    cobra.ExactArgs(1),
	}
	flags := addAmountFileFlags(command)
	var dryRun, addsMembers bool
	command.Flags().BoolVar(&dryRun, "dry-run", false, "check the file and print its totals, but deposit nothing")
	command.Flags().BoolVar(&addsMembers, "add-members", false, "make a name that is no member one, instead of refusing its row")
	command.RunE = connection.withSession(func(s *session) error {
		job := newImportJob(s, buildDeposit)
		deposits, err := job.loadRows(flags, func(options dayfile.ReadOptions) ([]dayfile.Obligation, error) {
			return job.loadDeposits(options, addsMembers)
		})
		if err != nil && job.summary.ErrorCount == 0 {
			return err
		}
		if err == nil && !dryRun {
			err = job.postAll(deposits)
		}
		return errors.Join(job.printSummary(), err)
	})
	return command
}

// loadDeposits is loadFile for a file of deposits.
func (j *importJob) loadDeposits(options dayfile.ReadOptions, addsMembers bool) ([]dayfile.Obligation, error) {
	members := map[string]bool{}
	for member, err := range j.api.IterateMembers(j.ctx, &pb.ListMembersRequest{Limit: client.MaxBatchItems}) {
		if err != nil {
			return nil, fmt.Errorf("list the members: %w", err)
		}
		members[member.Participant] = true
	}
	options.OnRowError, options.IsMember = j.summary.addError, func(name string) bool { return members[name] }
	reader := j.getFileFormat().NewReader(options)
	book, err := reader.LoadDeposits(j.path)
	j.summary.UnusedColumns, j.summary.SkippedRows = reader.UnusedColumns, reader.SkippedRows
	if err != nil {
		return nil, err
	}
	findLookalikes := sync.OnceValue(func() map[string]string { return reader.FindLookalikes(maps.Keys(members)) })
	for _, deposit := range book.Obligations {
		if members[deposit.Creditor] {
			continue
		}
		// A ledger would store the gateway's rejection of a name, and so refuse the corrected row.
		var cause error
		if member := findLookalikes()[deposit.Creditor]; member != "" {
			cause = fmt.Errorf("is no member, but a look-alike of the member %+q; use the member's exact name", member)
		} else if !addsMembers {
			cause = errors.New("is no member; correct the name, or pass --add-members")
		} else if err := lookalike.ValidateNewName("participant", deposit.Creditor); err != nil {
			cause = errors.New(err.Message)
		}
		if cause != nil {
			j.summary.addError(&dayfile.RowError{File: j.path, Row: deposit.Row, Column: "participant", Value: deposit.Creditor, Cause: cause})
		}
	}
	return j.summarizeBook(book), nil
}

func buildDeposit(row *dayfile.Obligation) *pb.Write {
	request := &pb.FundsRequest{
		Ledger: row.Ledger, Participant: row.Creditor, Amount: row.Amount, RequestId: row.ID, IgnoresLeadingZeros: true,
	}
	return &pb.Write{Kind: &pb.Write_Deposit{Deposit: request}}
}
