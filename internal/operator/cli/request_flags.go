package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func addLedgerFlag(command *cobra.Command, ledger *uint32) {
	command.Flags().Var((*decimalFlag)(ledger), "ledger", "the ledger's `number`")
}

// addOptionalAmountFlag defines --amount and --currency, which session.parseAmount reads together.
func addOptionalAmountFlag(command *cobra.Command, amount *string, usage string) {
	command.Flags().StringVar(amount, "amount", "", usage+", as a `decimal` such as 1250.50")
	command.Flags().String("currency", "", "the amount's currency `code`; refused unless it is the ledger's")
}

func addAmountFlag(command *cobra.Command, amount *string, usage string) {
	addOptionalAmountFlag(command, amount, usage)
	markFlagsRequired(command, "amount")
}

func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		// Marking fails only for an unknown flag.
		_ = command.MarkFlagRequired(name)
	}
}

// requestIDFlag is the idempotency key of a write.
type requestIDFlag struct {
	name  string
	value string
	// isGenerated is set for a random value, which no earlier command can have used.
	isGenerated bool
}

func addRequestIDFlag(command *cobra.Command, name string) *requestIDFlag {
	flag := &requestIDFlag{name: name}
	command.Flags().StringVar(&flag.value, name, "",
		"an `ID` that makes it safe to repeat this command (default random)")
	return flag
}

func (f *requestIDFlag) getValue() string {
	if f.value == "" {
		f.value, f.isGenerated = "cli-"+rand.Text(), true
	}
	return f.value
}

// explainError adds the ID to an error after which the write may have applied,
// because repeating the command with a new random ID could apply it twice.
func (f *requestIDFlag) explainError(err error) error {
	return explainWriteError(err, f.getCondition())
}

// getCondition returns the condition for repeating the command.
func (f *requestIDFlag) getCondition() string { return fmt.Sprintf(" with --%s %s", f.name, f.value) }

// explainWriteError tells the user to repeat the command, with the given condition, unless err is a final answer.
func explainWriteError(err error, condition string) error {
	apiError, _ := errors.AsType[*pb.Error](err)
	if code := apiError.GetCode(); errors.Is(err, context.Canceled) || code == pb.ErrorCode_ERROR_CODE_INTERNAL ||
		apiError.GetRetryable() && code != pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED {
		return fmt.Errorf("%w; it may have taken effect, so repeat the command%s", err, condition)
	}
	if apiError.GetCode() == pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING {
		return fmt.Errorf(`%w; it applies with their "cervane approval approve", and only a repetition%s shows its result`, err, condition)
	}
	// A proxy may have resent the write, and err describes only the last attempt.
	if !client.IsVerdict(apiError) {
		return fmt.Errorf("%w; this is no final result, so remove the cause and repeat the command%s", err, condition)
	}
	return err
}

func (f *requestIDFlag) classifyDuplicate(isDuplicate, isResent bool) duplicateKind {
	return classifyDuplicate(isDuplicate && !f.isGenerated, isResent)
}
