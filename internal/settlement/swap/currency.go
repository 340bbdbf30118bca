package swap

import (
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ValidateCurrency checks that statedCurrency is empty or, in any letter case, the currency of ledger.
func ValidateCurrency(statedCurrency string, ledger uint32, ledgerCurrency string) *pb.Error {
	if statedCurrency != "" && !strings.EqualFold(statedCurrency, ledgerCurrency) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CURRENCY_MISMATCH,
			"currency=%.16q, but ledger=%d is in %s", statedCurrency, ledger, ledgerCurrency)
	}
	return nil
}
