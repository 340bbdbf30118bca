package scenario

import (
	"github.com/cervane/cervane/internal/lab/workload"
)

// Funding says what limits the cycles that an account can pay at one time.
type Funding string

const (
	// FundingAmple lets every account pay all its debts at once.
	FundingAmple Funding = "ample"
	// FundingScarce opens a typical account with the amount of two cycles. A cycle
	// that settles takes those funds away, so most that wait end as stale.
	FundingScarce Funding = "scarce"
	// FundingCapped gives ample balances, and escrow caps as low as the scarce
	// ones. A cap is free again after each cycle, like a lock, so waiting pays
	// and unordered waiting deadlocks.
	FundingCapped Funding = "capped"
)

const (
	contendedParticipantCount = 2_000
	contendedChainCount       = 100_000
	// contendedInstalmentCount is the number of times that each chain can settle.
	contendedInstalmentCount = 100
	// scarceLiquidity is 15% of what an account pays when each chain settles once.
	scarceLiquidity = 0.15 / contendedInstalmentCount
)

// ContendedLoad is cycles of equal amounts among few participants.
type ContendedLoad struct {
	Pool *workload.CyclePool
	// Hub is the participant that is in a third of the cycles.
	Hub string
	// EscrowCaps holds each participant's cap on every ledger, with FundingCapped.
	EscrowCaps map[string]int64
}

// NewContendedLoad takes the seed and the ledgers from parameters. scale
// multiplies the numbers of participants and chains.
func NewContendedLoad(parameters workload.Parameters, scale float64, funding Funding) (*ContendedLoad, error) {
	parameters.ParticipantCount = max(int(contendedParticipantCount*scale), 32)
	parameters.HubCycleShare, parameters.AmountSigma, parameters.UnequalShare, parameters.Liquidity = 1.0/3, 0, 0, 1
	if funding == FundingScarce {
		parameters.Liquidity = scarceLiquidity
	}
	generator, err := workload.New(parameters)
	if err != nil {
		return nil, err
	}
	chainCount := int(contendedChainCount * scale)
	load := &ContendedLoad{
		Pool: generator.NewCyclePool(chainCount, chainCount*contendedInstalmentCount), Hub: generator.GetParticipant(0),
	}
	if funding == FundingCapped {
		load.EscrowCaps = map[string]int64{}
		for account := range load.Pool.GenerateAccounts() {
			load.EscrowCaps[account.Participant] += account.Balance
		}
		for participant, total := range load.EscrowCaps {
			meanScarceBalance := int64(float64(total) * scarceLiquidity / float64(parameters.LedgerCount))
			load.EscrowCaps[participant] = max(meanScarceBalance, parameters.MedianAmount)
		}
	}
	return load, nil
}
