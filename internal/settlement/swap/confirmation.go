package swap

import (
	"cmp"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ValidateConfirmation checks the fields of command that need no ledger state.
func ValidateConfirmation(command *pb.ConfirmObligationCommand) *pb.Error {
	err := cmp.Or(ValidateID("id", command.Id), ValidateDebt(command.Debtor, command.Creditor, command.Amount))
	switch {
	case err != nil:
		return err
	case command.MinAmount < 0 || command.MinAmount > command.Amount:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT,
			"min_amount=%d, expected 0 to amount=%d", command.MinAmount, command.Amount)
	case command.LatestValueDate < command.ValueDate || command.LatestValueDate > MaxDate:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "latest_value_date=%q, expected value_date=%q to %q",
			FormatDate(command.LatestValueDate), FormatDate(command.ValueDate), FormatDate(MaxDate))
	}
	return nil
}
