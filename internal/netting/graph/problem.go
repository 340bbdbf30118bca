package graph

// Problem holds the debts of one currency and the cash of their accounts.
type Problem struct {
	ParticipantCount int
	LedgerCount      int
	SetOff           bool
	// Edges have positive capacities and participants below ParticipantCount.
	Edges []Edge
	// Cash has LedgerCount elements for each participant. Nil means unlimited cash.
	Cash []int64
}

// GetAccountIndex returns the index of account in Cash.
func (p *Problem) GetAccountIndex(account Account) int {
	return int(account.Participant)*p.LedgerCount + int(account.Ledger)
}

// NewNetwork returns a network with the problem's participants and no edges. It takes over Cash.
func (p *Problem) NewNetwork() *Network {
	network := &Network{ledgerCount: p.LedgerCount, setOff: p.SetOff, cash: p.Cash}
	network.participants = make([]participantRecord, p.ParticipantCount)
	network.setFundedAmount(1)
	return network
}
