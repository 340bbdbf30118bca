package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/dayfile"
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
	for _, deposit := range book.Obligations {
		if !members[deposit.Creditor] && !addsMembers {
			j.summary.addError(&dayfile.RowError{
				File: j.path, Row: deposit.Row, Column: "participant", Value: deposit.Creditor,
				Cause: errors.New("is no member; correct the name, or pass --add-members"),
			})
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
