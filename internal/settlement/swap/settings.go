package swap

import pb "github.com/cervane/cervane/proto/cervane/v1"

// ValidateSettings checks a change of an account's settings, which may be nil.
func ValidateSettings(change *pb.AccountSettings) *pb.Error {
	const code = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	switch {
	case change.SizeVT() == 0:
		return pb.NewError(code, "settings has no field, expected at least one")
	case len(change.ProtoReflect().GetUnknown()) > 0:
		return pb.NewError(code, "settings has unknown_fields=%.32x", change.ProtoReflect().GetUnknown())
	case change.GetCashReserve() != 0:
		if err := ValidateAmount("cash_reserve", change.GetCashReserve()); err != nil {
			return err
		}
	}
	if mode := change.GetAutomaticMoves(); mode < 0 || mode > pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS {
		return pb.NewError(code, "automatic_moves=%d, expected 0 to %d", mode, pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS)
	}
	if limit := change.GetProviderLimit(); limit != 0 {
		return ValidateAmount("provider_limit", limit)
	}
	return nil
}
