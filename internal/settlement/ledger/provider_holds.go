package ledger

import (
	"maps"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A hold only steers the gateways' choice of providers. No check of a leg reads it.

// maxProviderHolds bounds a ledger's memory (S10), and the work of each command.
const maxProviderHolds = 4096

// sumProviderHolds returns the held amounts by provider.
func (l *Ledger) sumProviderHolds() map[string]int64 {
	sums := map[string]int64{}
	for _, hold := range l.cashLegs.providerHolds {
		if hold.UntilMs > l.timeMS {
			sums[hold.Provider] += hold.Amount
		}
	}
	return sums
}

// holdProvider executes a pb.HoldProviderCommand. One without candidates and with another amount ends the hold.
func (l *Ledger) holdProvider(command *pb.HoldProviderCommand) *pb.LedgerResult {
	if err := swap.ValidateID("submission_id", command.SubmissionId); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	holds := l.cashLegs.providerHolds
	maps.DeleteFunc(holds, func(id string, hold *pb.ProviderHold) bool {
		return hold.UntilMs <= l.timeMS || id == command.SubmissionId && hold.Amount != command.Amount
	})
	switch existing := holds[command.SubmissionId]; {
	case existing != nil || command.Amount <= 0:
		return &pb.LedgerResult{Provider: existing.GetProvider()}
	case len(holds) >= maxProviderHolds:
		return newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED, "ledger=%d has its maximum of %d moves that are starting", l.config.ID, maxProviderHolds)
	}
	heldAmounts := l.sumProviderHolds()
	for _, name := range command.Candidates {
		number := l.accounts.FindNumber(name)
		if number == compact.None {
			continue
		}
		if l.cashLegs.providerUses[number].getAvailable(l.getLegFunds(number), l.accounts.GetSettings(number))-heldAmounts[name] >= command.Amount {
			// The command's strings alias its log entry.
			hold := &pb.ProviderHold{
				SubmissionId: strings.Clone(command.SubmissionId), Provider: strings.Clone(name), Amount: command.Amount, UntilMs: l.timeMS + swap.JobLeaseMS,
			}
			holds[hold.SubmissionId] = hold
			return &pb.LedgerResult{Provider: hold.Provider}
		}
	}
	return accepted
}
