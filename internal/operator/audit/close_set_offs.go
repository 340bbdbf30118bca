package audit

import (
	"maps"
	"math/big"
	"slices"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The actors of the payments that a ledger makes itself, at a close and during the day.
const closeOperator, intradayOperator = "$close", "$intraday"

// addCloseSetOff takes a transfer that moves no funds.
func (l *ledgerAudit) addCloseSetOff(event *pb.TransferEvent, isByLedger bool) {
	if !isByLedger || event.ObligationId == "" {
		l.addViolation(checkDebt, "request_id=%q has set_off, but is no payment of an obligation by a close or an intraday round", event.RequestId)
	}
	addAmount := func(participant string, amount int64) {
		sum := l.closeSetOffSums[participant]
		if sum == nil {
			sum = new(big.Int)
			l.closeSetOffSums[strings.Clone(participant)] = sum
		}
		if sum.Add(sum, big.NewInt(amount)).Sign() == 0 {
			delete(l.closeSetOffSums, participant)
		}
	}
	addAmount(event.Payer, -event.Amount)
	addAmount(event.Payee, event.Amount)
}

// checkCloseSetOffs runs at the end of a batch, in which each participant must have received what it has paid.
func (l *ledgerAudit) checkCloseSetOffs() {
	if len(l.closeSetOffSums) == 0 {
		return
	}
	first := slices.Min(slices.Collect(maps.Keys(l.closeSetOffSums)))
	l.addViolation(checkDebt, "the set-offs of participant=%q sum to %s, expected 0", first, l.closeSetOffSums[first])
	clear(l.closeSetOffSums)
}
