package completion

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// No group knows the member between two lost legs of a found cycle. Any member with both debts makes the cycle whole, as
// the finder could have chosen it. So the search takes the likeliest one, and the report names it.

// A further round of the search starts only within both limits.
const maxSearchRounds, maxRepeatedGuessCount = 16, 10 * maxGuessCount

// restrictionPenalty exceeds every other score of a cycle, so that a member that is suspended or has no mandate is the last choice.
const restrictionPenalty = (swap.MaxHops + 1) * (swap.MaxHops + 1)

// ledgerPair is a pair's debts on one ledger.
type ledgerPair struct {
	ledger uint32
	partyPair
}

// partySearch fills the unknown parties of found cycles.
type partySearch struct {
	*debtReader
	// claimedAmounts has what other waiting legs will pay of each pair's debts.
	claimedAmounts map[ledgerPair]int64
	accounts       map[debtorAccount]*pb.Account
	// isConfigured has the members whose suspension may follow the cycles, as an operator has configured them since the loss began.
	isConfigured map[string]bool

	// The remaining fields concern the current cycle. payers is indexed by leg, and empty for an unknown party.
	cycle               *lostCycle
	payers, bestPayers  []string
	bestScore           int
	remainingGuessCount int
	// candidates caches listCandidates, and viablePayers isViable by leg index.
	candidates   map[debtorAccount][]candidatePayee
	viablePayers []map[string]bool
}

// candidatePayee is a creditor to whom a debtor owes at least the cycle's amount.
type candidatePayee struct {
	name          string
	isExactAmount bool
}

// guessParties clears CauseUnknownParty of each of lost whose legs it can give parties with enough debts.
func (c *completer) guessParties(ctx context.Context, lost []*lostCycle) error {
	s := &partySearch{debtReader: newDebtReader(c.ledgers), claimedAmounts: map[ledgerPair]int64{}, accounts: map[debtorAccount]*pb.Account{}}
	var unknown []*lostCycle
	for _, cycle := range lost {
		if cycle.isWaiting() && cycle.obstacle == "" {
			s.claimDebts(cycle, c.target.Number, func(_ int, leg *pb.Leg) partyPair { return partyPair{leg.Payer, leg.Payee} })
		} else if cycle.obstacle == CauseUnknownParty && cycle.claim != nil && s.startCycle(cycle, c.target.Number) {
			unknown = append(unknown, cycle)
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	s.isConfigured = map[string]bool{}
	for _, source := range c.ledgers {
		members, err := c.listConfiguredMembers(ctx, source, c.getEarliestLostTime(), 0)
		if err != nil {
			return err
		}
		for _, member := range members {
			s.isConfigured[member] = true
		}
	}
	// One cycle's likeliest member can take the only debt of another, so the cycles without parties choose first in the next round.
	var best map[*lostCycle][]string
	knownAmounts := s.claimedAmounts
	for round, repeatedGuessCount := 0, 0; round < maxSearchRounds && repeatedGuessCount < maxRepeatedGuessCount; round++ {
		s.claimedAmounts = maps.Clone(knownAmounts)
		guesses, guessCount, err := s.guessInOrder(ctx, unknown, c.target.Number)
		if err != nil {
			return err
		}
		repeatedGuessCount += guessCount
		if len(guesses) > len(best) {
			best = guesses
		}
		previous := slices.Clone(unknown)
		slices.SortStableFunc(unknown, func(left, right *lostCycle) int { return min(len(guesses[left]), 1) - min(len(guesses[right]), 1) })
		if slices.Equal(unknown, previous) {
			break
		}
	}
	for cycle, payers := range best {
		for index, leg := range cycle.iterateLegs(c.target.Number) {
			leg.Payer, leg.Payee = payers[index], payers[(index+1)%len(payers)]
		}
		cycle.obstacle = ""
	}
	return nil
}

// guessInOrder returns the payers of each of cycles for which the earlier ones have left enough debts.
func (s *partySearch) guessInOrder(ctx context.Context, cycles []*lostCycle, ledger uint32) (guesses map[*lostCycle][]string, guessCount int, err error) {
	guesses = map[*lostCycle][]string{}
	for _, cycle := range cycles {
		s.startCycle(cycle, ledger)
		err := s.guessPayers(ctx, slices.IndexFunc(s.payers, func(payer string) bool { return payer != "" }), len(s.payers), 0)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, 0, err
		}
		guessCount += maxGuessCount - s.remainingGuessCount
		if payers := s.bestPayers; payers != nil {
			guesses[cycle] = payers
			s.claimDebts(cycle, ledger, func(index int, _ *pb.Leg) partyPair { return partyPair{payers[index], payers[(index+1)%len(payers)]} })
		}
	}
	return guesses, guessCount, nil
}

func (s *partySearch) claimDebts(cycle *lostCycle, ledger uint32, getParties func(index int, leg *pb.Leg) partyPair) {
	for index, leg := range cycle.iterateLegs(ledger) {
		if leg.GetPurpose() == nil {
			s.claimedAmounts[ledgerPair{ledger, getParties(index, leg)}] += swap.GetLegAmount(leg, cycle.Amount)
		}
	}
}

// startCycle reports whether ledger chooses the parties of cycle. Of the ledgers that lack one, only the first does, so
// that two completions cannot choose differently. The next then reads them from the completed legs.
func (s *partySearch) startCycle(cycle *lostCycle, ledger uint32) bool {
	s.cycle, s.payers, s.bestPayers, s.remainingGuessCount = cycle, make([]string, len(cycle.Legs)), nil, maxGuessCount
	s.candidates, s.viablePayers = map[debtorAccount][]candidatePayee{}, make([]map[string]bool, len(cycle.Legs))
	for index, leg := range cycle.Legs {
		previous := cycle.Legs[(index+len(cycle.Legs)-1)%len(cycle.Legs)]
		if s.payers[index] = s.getKnownPayer(index); s.payers[index] == "" && min(leg.Ledger, previous.Ledger) < ledger {
			return false
		}
	}
	return slices.Max(s.payers) != ""
}

// guessPayers tries each payee for the leg at index, whose payer is known, and continues with legCount - 1 further legs.
func (s *partySearch) guessPayers(ctx context.Context, index, legCount, score int) error {
	if legCount == 0 {
		if s.bestPayers == nil || score > s.bestScore {
			s.bestPayers, s.bestScore = slices.Clone(s.payers), score
		}
		return nil
	}
	leg, next := s.cycle.Legs[index], (index+1)%len(s.payers)
	if len(leg.Allocations) > 0 {
		return s.guessPayers(ctx, next, legCount-1, score)
	}
	candidates, err := s.listCandidates(ctx, debtorAccount{leg.Ledger, s.payers[index]})
	if err != nil {
		return err
	}
	knownPayee := s.payers[next]
	defer func() { s.payers[next] = knownPayee }()
	for _, candidate := range candidates {
		payee := candidate.name
		isCandidate := payee == knownPayee || knownPayee == "" && !slices.Contains(s.payers, payee)
		if !isCandidate || s.remainingGuessCount == 0 {
			continue
		}
		if isViable, err := s.isViable(ctx, next, payee); err != nil {
			return err
		} else if !isViable {
			continue
		}
		s.remainingGuessCount--
		// The finder takes the smallest of a cycle's amounts.
		payeeScore := score
		if candidate.isExactAmount {
			payeeScore++
		}
		if knownPayee == "" {
			account, err := s.getAccount(ctx, debtorAccount{s.cycle.Legs[next].Ledger, payee})
			if err != nil {
				return err
			}
			if account.GetSuspended() && !s.isConfigured[payee] {
				continue
			}
			if account.GetSuspended() || account.GetSelfLocking() {
				payeeScore -= restrictionPenalty
			}
			if isSetOff := next > 0 && s.cycle.Legs[next].Ledger == leg.Ledger; isSetOff || account.GetBalance() >= s.cycle.Amount {
				payeeScore += swap.MaxHops
			}
		}
		s.payers[next] = payee
		if err := s.guessPayers(ctx, next, legCount-1, payeeScore); err != nil {
			return err
		}
	}
	return nil
}

// getKnownPayer returns the payer of the leg at index as the ledgers have it, or "".
func (s *partySearch) getKnownPayer(index int) string {
	legs := s.cycle.Legs
	return max(legs[index].Payer, legs[(index+len(legs)-1)%len(legs)].Payee)
}

// isViable reports whether a chain of debts leads from payer, at index, to the next known party.
func (s *partySearch) isViable(ctx context.Context, index int, payer string) (bool, error) {
	if known := s.getKnownPayer(index); known != "" {
		return payer == known, nil
	}
	if s.viablePayers[index] == nil {
		s.viablePayers[index] = map[string]bool{}
	}
	isViable, isCached := s.viablePayers[index][payer]
	if isCached {
		return isViable, nil
	}
	candidates, err := s.listCandidates(ctx, debtorAccount{s.cycle.Legs[index].Ledger, payer})
	for _, candidate := range candidates {
		if isViable, err = s.isViable(ctx, (index+1)%len(s.payers), candidate.name); isViable || err != nil {
			break
		}
	}
	s.viablePayers[index][payer] = isViable
	return isViable, err
}

// listCandidates is ordered by name.
func (s *partySearch) listCandidates(ctx context.Context, debtor debtorAccount) ([]candidatePayee, error) {
	candidates, isCached := s.candidates[debtor]
	if isCached {
		return candidates, nil
	}
	amounts, err := s.sumNettableDebts(ctx, debtor)
	for _, name := range slices.Sorted(maps.Keys(amounts)) {
		if amounts[name] >= s.cycle.Amount {
			candidates = append(candidates, candidatePayee{name, amounts[name] == s.cycle.Amount})
		}
	}
	s.candidates[debtor] = candidates
	return candidates, err
}

// sumNettableDebts returns, by creditor, what a further leg of debtor can pay.
func (s *partySearch) sumNettableDebts(ctx context.Context, debtor debtorAccount) (map[string]int64, error) {
	debts, err := s.listOpenDebts(ctx, debtor)
	amounts := map[string]int64{}
	for _, debt := range debts {
		if _, isKnown := amounts[debt.Creditor]; !isKnown {
			amounts[debt.Creditor] = -s.claimedAmounts[ledgerPair{debtor.ledger, partyPair{debtor.name, debt.Creditor}}]
		}
		if !debt.HeldByDebtor && !debt.HeldByCreditor && debt.DueAtMs <= time.Now().UnixMilli() {
			amounts[debt.Creditor] = min(amounts[debt.Creditor]+debt.Amount-debt.Settled-debt.Pending, swap.MaxAmount)
		}
	}
	return amounts, err
}

func (s *partySearch) getAccount(ctx context.Context, key debtorAccount) (account *pb.Account, err error) {
	account, isCached := s.accounts[key]
	if !isCached {
		account, err = readAccount(ctx, s.ledgers[key.ledger-1], key.name)
		s.accounts[key] = account
	}
	return account, err
}
