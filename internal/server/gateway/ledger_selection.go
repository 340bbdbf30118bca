package gateway

import (
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// listLedgers returns every ledger of the cluster, indexed by number - 1. That includes those added since this gateway
// started, on which a gateway that has restarted already accepts writes.
func (g *Gateway) listLedgers() []*ledgerGroup {
	ledgerCount := g.config.ReadLedgerCount()
	g.knownLedgerMutex.Lock()
	defer g.knownLedgerMutex.Unlock()
	for index := len(g.knownLedgers); index < ledgerCount; index++ {
		g.knownLedgers = append(g.knownLedgers, g.newLedgerGroup(index, g.config.GetLedgerClient(uint32(index+1))))
	}
	return slices.Clip(g.knownLedgers)
}

func (g *Gateway) getLedger(number uint32) (*ledgerGroup, *pb.Error) {
	ledgers := g.ledgers
	if int64(number) > int64(len(ledgers)) {
		ledgers = g.listLedgers()
	}
	if err := swap.ValidateLedger(number, len(ledgers)); err != nil {
		return nil, err
	}
	return ledgers[number-1], nil
}

// selectLedger returns the ledger with number, or every ledger for 0.
func (g *Gateway) selectLedger(number uint32) ([]*ledgerGroup, *pb.Error) {
	if number == 0 {
		return g.listLedgers(), nil
	}
	return g.selectLedgers([]uint32{number})
}

// selectLedgers returns the ledgers with numbers, each once and in ascending
// order, or every ledger if numbers is empty.
func (g *Gateway) selectLedgers(numbers []uint32) ([]*ledgerGroup, *pb.Error) {
	ledgers := g.listLedgers()
	if len(numbers) == 0 {
		return ledgers, nil
	}
	selected := make([]*ledgerGroup, len(ledgers))
	for _, number := range numbers {
		if err := swap.ValidateLedger(number, len(ledgers)); err != nil {
			return nil, err
		}
		selected[number-1] = ledgers[number-1]
	}
	return slices.DeleteFunc(selected, func(ledger *ledgerGroup) bool { return ledger == nil }), nil
}

// checkWritable refuses a ledger that is not in g.ledgers. The error is retryable for one that is being added.
func (g *Gateway) checkWritable(number uint32) *pb.Error {
	err := swap.ValidateLedger(number, len(g.ledgers))
	if err != nil && swap.ValidateLedger(number, g.config.GetFileSettings().LedgerCount) == nil {
		return pb.NewError(codeUnavailable,
			"ledger=%d is being added, and this gateway accepts writes for it after its restart", number)
	}
	return err
}
