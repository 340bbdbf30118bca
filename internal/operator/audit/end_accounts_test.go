package audit

import (
	"maps"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAccountsAdvanceToTheLastBatch(t *testing.T) {
	t.Parallel()
	history := newTestHistory()
	history.addTransfer(1, "first", issuer, "alice", 100)
	history.addTransfer(1, "second", issuer, "carol", 7)
	status := &pb.LedgerStatus{Ledger: 1, EventCursor: history.ledgers[1].getCursor(), BalanceTotal: supply}
	accounts := []*pb.Account{
		{Participant: issuer, Balance: supply - 107}, {Participant: "alice", Balance: 100}, {Participant: "carol", Balance: 7},
	}
	history.addTransfer(1, "late", "alice", "bob", 1)
	auditor := New(history.config)
	for _, batch := range history.ledgers[1].batches {
		auditor.ObserveBatch(batch)
	}
	auditor.ObserveFinalState(status, accounts)

	actual := map[string]int64{}
	for _, account := range auditor.AdvanceAccounts(1, accounts) {
		actual[account.Participant] += account.Balance
	}
	if expected := map[string]int64{issuer: supply - 107, "alice": 99, "bob": 1, "carol": 7}; !maps.Equal(actual, expected) {
		t.Errorf("balances=%v, expected %v", actual, expected)
	}
}
