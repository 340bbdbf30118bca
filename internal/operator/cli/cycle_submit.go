package cli

import (
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func newCycleSubmitCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "submit --amount DECIMAL --leg LEDGER,PAYER,OBLIGATION_ID...",
		Short: "Settle one ring of debts and wait for the outcome (operators only)",
		Long: `Each leg pays one obligation of its payer to the payer of the next leg; the last leg pays the first payer.
The exit status is 0 only if the cycle is SETTLED.`,
		Example: "  cervane cycle submit --amount 100 --leg 1,alice,invoice-1 --leg 2,bob,invoice-2",
		Args:    cobra.NoArgs,
	}
	var amountText string
	var legTexts []string
	submission := &pb.CycleSubmission{}
	submissionID := addRequestIDFlag(command, "id")
	addAmountFlag(command, &amountText, "what each leg pays")
	command.Flags().StringArrayVar(&legTexts, "leg", nil,
		"one leg, as the CSV record `LEDGER,PAYER,OBLIGATION_ID` (2 to 8 times)")
	command.Flags().BoolVar(&submission.NoWait, "no-wait", false, "refuse on contention instead of queueing for funds")
	markFlagsRequired(command, "leg")
	command.RunE = connection.withSession(func(s *session) (err error) {
		submission.Legs, err = parseLegs(legTexts)
		if err != nil {
			return err
		}
		submission.Amount, err = s.parseAmount(submission.Legs[0].Ledger, amountText)
		if err != nil {
			return err
		}
		for _, leg := range submission.Legs {
			leg.Allocations[0].Amount = submission.Amount
		}
		submission.SubmissionId = submissionID.getValue()
		result, err := submitCycle(s, submission)
		if err != nil {
			return submissionID.explainError(err)
		}
		cycle := result.Cycle
		writeText := func(writer io.Writer) { writeCycle(s, writer, cycle) }
		err = reportAppliedWrite(submissionID.getCondition(), func() error {
			if kind := submissionID.classifyDuplicate(result.Duplicate, result.Resent); kind != notDuplicate {
				return printDuplicate(s, cycle, kind, writeText)
			}
			return printResult(command, cycle, writeText)
		})
		if cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED {
			return err
		}
		return fmt.Errorf("submission %s is %s", cycle.SubmissionId, formatEnum(cycle.Status, "CYCLE_STATUS_"))
	})
	return command
}

// submitCycle uses a Submitter, because the reply of SubmitCycle does not tell a duplicate.
func submitCycle(s *session, submission *pb.CycleSubmission) (*pb.SubmitResult, error) {
	submitter, results := s.api.NewSubmitter(client.PipelineOptions{}), make(chan *pb.SubmitResult, 1)
	defer submitter.Close()
	if err := submitter.Send(s.ctx, submission, func(result *pb.SubmitResult) { results <- result }); err != nil {
		return nil, err
	}
	select {
	case result := <-results:
		if result.Error != nil {
			return nil, result.Error
		}
		return result, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

// parseLegs returns a closed ring whose allocations have no amounts yet.
func parseLegs(texts []string) ([]*pb.Leg, error) {
	legs := make([]*pb.Leg, len(texts))
	for index, text := range texts {
		reader := csv.NewReader(strings.NewReader(text))
		reader.FieldsPerRecord, reader.TrimLeadingSpace = 3, true
		fields, err := reader.Read()
		if err != nil {
			return nil, fmt.Errorf("--leg %q: expected LEDGER,PAYER,OBLIGATION_ID", text)
		}
		ledger, err := strconv.ParseUint(fields[0], 10, 32)
		if err != nil {
			return nil, fmt.Errorf("--leg %q: ledger %q is not a number", text, fields[0])
		}
		legs[index] = &pb.Leg{
			Ledger: uint32(ledger), Payer: fields[1], Allocations: []*pb.Allocation{{ObligationId: fields[2]}},
		}
	}
	for index, leg := range legs {
		leg.Payee = legs[(index+1)%len(legs)].Payer
	}
	return legs, nil
}
