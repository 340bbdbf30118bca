package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var ledgerTable = messageTable[*pb.LedgerInfo]{
	columns: []tableColumn{
		{"LEDGER", 0}, {"CURRENCY", 0}, {"OPEN OBLIGATIONS", 0}, {"ESCROWED", 0}, {"OVERDUE LEGS", 0}, {"STATE", 0},
	},
	getCells: func(s *session, info *pb.LedgerInfo) []any {
		ledger, status := info.Description.Ledger, info.Status
		if status == nil {
			return []any{ledger, s.getCurrency(ledger), "-", "-", "-", "unreachable"}
		}
		state := "active"
		switch {
		case status.RetiredAtMs != 0:
			state = "retired"
		case status.AwaitsCompletion:
			state = "awaits complete-legs"
		case status.PaymentsSuspended:
			state = "paused after restore"
		case status.Paused:
			state = "paused"
		}
		return []any{
			ledger, s.getCurrency(ledger), status.OpenObligationCount, s.formatAmount(ledger, status.EscrowTotal),
			status.OverdueLegCount, state,
		}
	},
}

// ledgerDescriptionTable is what a participant may know of the ledgers.
var ledgerDescriptionTable = messageTable[*pb.LedgerDescription]{
	columns: []tableColumn{{"LEDGER", 0}, {"CURRENCY", 0}, {"DECIMAL PLACES", 0}},
	getCells: func(_ *session, ledger *pb.LedgerDescription) []any {
		return []any{ledger.Ledger, ledger.Currency, ledger.DecimalPlaces}
	},
}

func newLedgerCommand() *cobra.Command {
	group := newGroupCommand("ledger", "List ledgers, stop or resume their new cycles, or retire one")
	connection := addConnectionFlags(group)
	group.AddCommand(
		newLedgerListCommand(connection),
		newLedgerPauseCommand(connection, "pause", "Refuse new cycles on ledgers; claims and refunds go on", true),
		newLedgerPauseCommand(connection, "resume", "Accept new cycles on ledgers again", false),
		newLedgerRetireCommand(connection),
	)
	return group
}

func newLedgerListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "Show each ledger's currency, open work and pause", Args: cobra.NoArgs,
	}
	command.RunE = connection.withSession(func(s *session) error {
		status, err := s.api.GetClusterStatus(s.ctx, &pb.GetClusterStatusRequest{})
		if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			return ledgerDescriptionTable.printAll(s, s.network.Ledgers)
		} else if err != nil {
			return err
		}
		return ledgerTable.printAll(s, status.Ledgers)
	})
	return command
}

func newLedgerPauseCommand(connection *connectionFlags, name, summary string, paused bool) *cobra.Command {
	command := &cobra.Command{Use: name + " {LEDGER... | all}", Short: summary, Args: cobra.MinimumNArgs(1)}
	requestID := addRequestIDFlag(command, "request-id")
	var resumePayments bool
	if paused {
		command.Flags().BoolVar(&resumePayments, "resume-payments", false,
			"let a restored ledger accept deposits, withdrawals and transfers again, but no cycles")
	}
	command.RunE = connection.withSession(func(s *session) error {
		ledgers, err := parseLedgerArguments(s)
		if err != nil {
			return err
		}
		// The calls are concurrent, so that an unreachable ledger does not delay the pause of the others.
		id, problems := requestID.getValue(), make([]error, len(ledgers))
		responses := make([]*pb.PauseLedgerResponse, len(ledgers))
		var calls sync.WaitGroup
		for index, ledger := range ledgers {
			calls.Go(func() {
				request := &pb.PauseLedgerRequest{
					RequestId: id, Ledger: ledger, Paused: paused, ResumePayments: resumePayments,
				}
				responses[index], problems[index] = s.api.PauseLedger(s.ctx, request)
			})
		}
		calls.Wait()
		result := pauseResult{Ledgers: []uint32{}, Paused: paused}
		for index, problem := range problems {
			switch kind := requestID.classifyDuplicate(responses[index].GetDuplicate(), responses[index].GetResent()); {
			case kind != notDuplicate:
				result.Resent = result.Resent || kind == possibleDuplicate
				result.DuplicateLedgers = append(result.DuplicateLedgers, ledgers[index])
				fallthrough
			case problem == nil:
				result.Ledgers = append(result.Ledgers, ledgers[index])
			default:
				problems[index] = fmt.Errorf("ledger %d: %w", ledgers[index], requestID.explainError(problem))
			}
		}
		if !paused {
			// Without a status, the resumption has still been applied.
			status, _ := s.api.GetClusterStatus(s.ctx, &pb.GetClusterStatusRequest{})
			for _, info := range status.GetLedgers() {
				if info.Status.GetRetiredAtMs() != 0 {
					result.retiredLedgers = append(result.retiredLedgers, info.Description.Ledger)
				}
			}
		}
		err = reportAppliedWrite(requestID.getCondition(), func() error {
			return printResult(command, result, result.writeText)
		})
		return cmp.Or(errors.Join(problems...), err)
	})
	return command
}

// pauseResult lists the ledgers that confirmed a pause or a resumption.
type pauseResult struct {
	Ledgers []uint32 `json:"ledgers"`
	Paused  bool     `json:"paused"`
	// DuplicateLedgers is the part of Ledgers that had applied the request ID before, and may have changed since.
	DuplicateLedgers []uint32 `json:"duplicate_ledgers,omitempty"`
	// Resent is set if this command's own earlier attempt may be the reason.
	Resent bool `json:"resent,omitempty"`

	retiredLedgers []uint32
}

func (r pauseResult) writeText(writer io.Writer) {
	verb := "accepts"
	if r.Paused {
		verb = "refuses"
	}
	writeDuplicateLedgers(writer, r.DuplicateLedgers, classifyDuplicate(true, r.Resent))
	for _, ledger := range r.Ledgers {
		if slices.Contains(r.retiredLedgers, ledger) {
			fmt.Fprintf(writer, "Ledger %d stays retired.\n", ledger)
		} else if !slices.Contains(r.DuplicateLedgers, ledger) {
			fmt.Fprintf(writer, "Ledger %d %s new cycles.\n", ledger, verb)
		}
	}
}

// parseLedgerArguments returns the ledgers that the arguments name, each once and in ascending order.
func parseLedgerArguments(s *session) (ledgers []uint32, err error) {
	if slices.Equal(s.arguments, []string{"all"}) {
		return s.listLedgers(), nil
	}
	for _, argument := range s.arguments {
		ledger, err := strconv.ParseUint(argument, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("ledger %q: expected numbers from 1 to %d, or only \"all\"",
				argument, len(s.network.Ledgers))
		}
		if _, err := s.getLedger(uint32(ledger)); err != nil {
			return nil, err
		}
		ledgers = append(ledgers, uint32(ledger))
	}
	slices.Sort(ledgers)
	return slices.Compact(ledgers), nil
}
