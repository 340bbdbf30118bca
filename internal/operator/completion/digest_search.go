package completion

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxGuessCount bounds the search for one cycle to a fraction of a second. Only consecutive lost legs need many guesses.
const maxGuessCount = 1_000_000

// digestSearch recovers the lost legs of clients' cycles. A client has chosen their debts, so no other debt may be paid
// instead. The other ledgers have the digest of its submission, which confirms a guess of one open debt for each leg.
type digestSearch struct {
	*debtReader
	// remainingGuessCount concerns the current cycle.
	remainingGuessCount int
}

// debtReader reads each debtor's open debts once.
type debtReader struct {
	// ledgers is indexed by ledger - 1.
	ledgers   []*groupclient.Ledger
	openDebts map[debtorAccount][]*pb.Obligation
}

func newDebtReader(ledgers []*groupclient.Ledger) *debtReader {
	return &debtReader{ledgers: ledgers, openDebts: map[debtorAccount][]*pb.Obligation{}}
}

type debtorAccount struct {
	ledger uint32
	name   string
}

// recoverLegs reports whether every leg of cycle on ledger has its allocations afterwards. cycle has a claim.
func (s *digestSearch) recoverLegs(ctx context.Context, cycle *lostCycle, ledger uint32) (isRecovered bool, err error) {
	if !slices.ContainsFunc(cycle.Legs, func(leg *pb.Leg) bool { return leg.Ledger == ledger && len(leg.Allocations) == 0 }) {
		return true, nil
	}
	// Each guess takes its payer from the previous leg, so the first leg must be known.
	firstIndex := slices.IndexFunc(cycle.Legs, func(leg *pb.Leg) bool { return len(leg.Allocations) > 0 })
	if firstIndex < 0 {
		return false, nil
	}
	guess := &pb.CycleSubmission{Amount: cycle.Amount, Legs: slices.Concat(cycle.Legs[firstIndex:], cycle.Legs[:firstIndex])}
	s.remainingGuessCount = maxGuessCount
	if isRecovered, err = s.guessLegs(ctx, guess, 1, cycle.claim.Digest); isRecovered {
		for offset, leg := range guess.Legs {
			cycle.Legs[(firstIndex+offset)%len(cycle.Legs)] = leg
		}
	}
	return isRecovered, err
}

func hasDigest(message *pb.CycleSubmission, digest uint64) bool {
	var submission wire.Submission
	submission.SetMessage(message, nil)
	actual := submission.ComputeDigest()
	return wire.BuildMarkerDigest(actual, false) == digest || wire.BuildMarkerDigest(actual, true) == digest
}

// adoptSubmittedLegs gives the cycle, which has a claim, the legs of submission if that has its digest. submission may be nil.
func (c *lostCycle) adoptSubmittedLegs(submission *pb.CycleSubmission) {
	isSameLeg := func(submitted, known *pb.Leg) bool {
		return submitted.Ledger == known.Ledger && submitted.Payer == cmp.Or(known.Payer, submitted.Payer)
	}
	// A shard may rotate the legs.
	for offset := range submission.GetLegs() {
		submitted := proto.CloneOf(submission).Legs
		if submitted = slices.Concat(submitted[offset:], submitted[:offset]); !slices.EqualFunc(submitted, c.Legs, isSameLeg) {
			continue
		}
		for index, leg := range submitted {
			leg.SetOff = c.Legs[index].SetOff
		}
		if hasDigest(&pb.CycleSubmission{Amount: c.Amount, Legs: submitted}, c.claim.Digest) {
			copy(c.Legs, submitted)
			return
		}
	}
}

// guessLegs tries each open debt for the unknown legs from index on. It leaves them unknown unless guess then has digest.
func (s *digestSearch) guessLegs(ctx context.Context, guess *pb.CycleSubmission, index int, digest uint64) (isMatched bool, err error) {
	if index == len(guess.Legs) {
		return hasDigest(guess, digest), nil
	}
	unknown, payer, payee := guess.Legs[index], guess.Legs[index-1].Payee, guess.Legs[(index+1)%len(guess.Legs)].Payer
	if len(unknown.Allocations) > 0 {
		return s.guessLegs(ctx, guess, index+1, digest)
	}
	debts, err := s.listOpenDebts(ctx, debtorAccount{unknown.Ledger, payer})
	for _, debt := range debts {
		if debt.Amount < guess.Amount || payee != "" && debt.Creditor != payee || s.remainingGuessCount == 0 {
			continue
		}
		s.remainingGuessCount--
		guess.Legs[index] = &pb.Leg{
			Ledger: unknown.Ledger, Payer: payer, Payee: debt.Creditor, SetOff: unknown.SetOff,
			Allocations: []*pb.Allocation{{ObligationId: debt.Id, Amount: guess.Amount}},
		}
		if isMatched, err = s.guessLegs(ctx, guess, index+1, digest); isMatched || err != nil {
			return isMatched, err
		}
	}
	guess.Legs[index] = unknown
	return false, err
}

func (s *debtReader) listOpenDebts(ctx context.Context, debtor debtorAccount) ([]*pb.Obligation, error) {
	debts, isCached := s.openDebts[debtor]
	query := &pb.ObligationsQuery{Debtor: debtor.name, State: pb.ObligationState_OBLIGATION_STATE_OPEN, Limit: pageSize}
	for hasMore := !isCached; hasMore; hasMore = len(query.PageToken) > 0 {
		result, err := queryLedger(ctx, s.ledgers[debtor.ledger-1], &pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}})
		if err != nil {
			return nil, err
		}
		debts, query.PageToken = append(debts, result.Obligations...), result.NextPageToken
	}
	s.openDebts[debtor] = debts
	return debts, nil
}
