//go:build linux

package main

import (
	"github.com/cervane/cervane/internal/lab/workload"
)

// leg refers to rows by integer keys, which are cheaper than Cervane's names.
type leg struct {
	ledgerIndex              int
	obligation, payer, payee int32
}

// chain is a ring of obligations. Each of its cycles pays amount on every leg.
type chain struct {
	legs         []leg
	amount       int64
	settledCount int64
}

// dataset is the input of the "settlement" case of `cervane bench`.
type dataset struct {
	chains []chain
	// instalmentCount cycles pay a chain in full.
	instalmentCount int64
	// openingBalances holds each ledger's accounts.
	openingBalances []map[int32]int64
}

func generateDataset(parsed options) (*dataset, error) {
	generator, err := workload.New(parsed.workload)
	if err != nil {
		return nil, err
	}
	pool := generator.NewCyclePool(parsed.poolSize,
		int(maxCyclesPerSecond*(parsed.warmup+parsed.workload.Duration).Seconds())+1)
	data := &dataset{instalmentCount: int64(pool.GetCycleCount() / parsed.poolSize)}
	for range parsed.workload.LedgerCount {
		data.openingBalances = append(data.openingBalances, make(map[int32]int64))
	}
	participantKeys := make(map[string]int32)
	for index := range parsed.workload.ParticipantCount {
		participantKeys[generator.GetParticipant(index)] = int32(index)
	}
	for account := range pool.GenerateAccounts() {
		data.openingBalances[account.Ledger-1][participantKeys[account.Participant]] = account.Balance
	}
	obligationCounts := make([]int32, parsed.workload.LedgerCount)
	for sequence := range parsed.poolSize {
		submission := pool.CreateSubmission(sequence, 0)
		added := chain{amount: submission.Amount}
		for _, source := range submission.Legs {
			ledgerIndex := int(source.Ledger) - 1
			obligationCounts[ledgerIndex]++
			converted := leg{
				ledgerIndex: ledgerIndex, obligation: obligationCounts[ledgerIndex],
				payer: participantKeys[source.Payer], payee: participantKeys[source.Payee],
			}
			// An account without debts opens empty.
			data.openingBalances[ledgerIndex][converted.payer] += 0
			data.openingBalances[ledgerIndex][converted.payee] += 0
			added.legs = append(added.legs, converted)
		}
		data.chains = append(data.chains, added)
	}
	return data, nil
}

// visitLegs visits each leg on one ledger with its chain.
func (d *dataset) visitLegs(ledgerIndex int, visit func(owner *chain, visited leg)) {
	for chainIndex := range d.chains {
		for _, visited := range d.chains[chainIndex].legs {
			if visited.ledgerIndex == ledgerIndex {
				visit(&d.chains[chainIndex], visited)
			}
		}
	}
}
