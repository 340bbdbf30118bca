package cervanev1

// GetParties returns the participants that an event concerns: the debtor and
// the creditor, the payer and the payee, or an account's owner and "".
func (e *LedgerEvent) GetParties() (first, second string) {
	switch kind := e.GetKind().(type) {
	case *LedgerEvent_Obligation:
		return kind.Obligation.GetObligation().GetDebtor(), kind.Obligation.GetObligation().GetCreditor()
	case *LedgerEvent_Transfer:
		return kind.Transfer.GetPayer(), kind.Transfer.GetPayee()
	case *LedgerEvent_Leg:
		return kind.Leg.GetLeg().GetPayer(), kind.Leg.GetLeg().GetPayee()
	case *LedgerEvent_Trade:
		return kind.Trade.GetFirst().GetPayer(), kind.Trade.GetSecond().GetPayer()
	case *LedgerEvent_Account:
		return kind.Account.GetParticipant(), ""
	case *LedgerEvent_Withdrawal:
		return kind.Withdrawal.GetParticipant(), ""
	default:
		return "", ""
	}
}

// HasEvents is false for a batch that only reports progress.
func (b *LedgerEventBatch) HasEvents() bool { return len(b.Events) > 0 }

// HasEvents is false for a batch that only reports progress.
func (b *FlatEventBatch) HasEvents() bool { return len(b.Events) > 0 }
