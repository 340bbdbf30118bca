package cervanev1

// GetEligibility returns the eligibility at the ledger time timeMS, which is unspecified for a closed obligation.
func (o *Obligation) GetEligibility(timeMS int64) ObligationEligibility {
	switch {
	case o.GetState() != ObligationState_OBLIGATION_STATE_OPEN:
		return ObligationEligibility_OBLIGATION_ELIGIBILITY_UNSPECIFIED
	case o.HeldByDebtor || o.HeldByCreditor:
		return ObligationEligibility_OBLIGATION_ELIGIBILITY_HELD
	case o.DueAtMs > timeMS:
		return ObligationEligibility_OBLIGATION_ELIGIBILITY_NOT_DUE
	}
	return ObligationEligibility_OBLIGATION_ELIGIBILITY_DUE
}
