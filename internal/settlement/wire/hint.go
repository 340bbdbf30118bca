package wire

// PostHint is a post that a ledger's leader has admitted and expects to open an eligible obligation.
type PostHint struct {
	Debtor, Creditor string
	Amount           int64
}

// AppendPostHint adds hint to the data of a ledger's machine.Hint.
func AppendPostHint(data []byte, hint PostHint) []byte {
	return appendInt(appendBytes(appendBytes(data, hint.Debtor), hint.Creditor), hint.Amount)
}

// DecodePostHints returns the hints in data, whose strings alias it.
func DecodePostHints(data []byte) (hints []PostHint, err error) {
	d := newFieldDecoder(data)
	for d.HasMore() {
		hints = append(hints, PostHint{Debtor: d.ReadString(), Creditor: d.ReadString(), Amount: d.ReadInt()})
	}
	return hints, d.GetError()
}
