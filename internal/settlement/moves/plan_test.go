package moves_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cervane/cervane/internal/settlement/moves"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

type account struct {
	participant string
	ledger      uint32
}

// newBook gives each ledger from 1 to ledgerCount the provider "bank", with available.
func newBook(ledgerCount uint32, available int64) moves.Book {
	book := moves.Book{}
	for index := range ledgerCount {
		book[index+1] = &pb.LiquidityResult{Providers: []*pb.Provider{{Participant: "bank", Available: available}}}
	}
	return book
}

func addNeed(book moves.Book, participant string, from, to uint32, amount int64) {
	book[from].Positions = append(book[from].Positions, &pb.CashPosition{Participant: participant, Funds: amount})
	book[to].Positions = append(book[to].Positions, &pb.CashPosition{Participant: participant, Payable: amount})
}

func describeSwaps(swaps []*pb.CycleSubmission) (texts []string) {
	for _, submission := range swaps {
		text := fmt.Sprint(submission.Amount)
		for _, leg := range submission.Legs {
			text += fmt.Sprintf(" %s@%d", leg.Payer, leg.Ledger)
		}
		texts = append(texts, text)
	}
	return texts
}

func TestProviderCoversOnlyUnmatchedNeeds(t *testing.T) {
	t.Parallel()
	book := newBook(3, 1000)
	addNeed(book, "alice", 1, 2, 100)
	addNeed(book, "bob", 2, 1, 30)
	addNeed(book, "carol", 2, 3, 60)
	addNeed(book, "dave", 3, 1, 50)
	expected := []string{"30 bob@2 alice@1", "50 dave@3 carol@2 alice@1", "10 bank@3 carol@2 alice@1", "10 bank@2 alice@1"}
	if actual := describeSwaps(moves.PlanDayMoves(book)); !slices.Equal(actual, expected) {
		t.Fatalf("swaps=%q, expected %q", actual, expected)
	}
}

func TestCashGoesFirstWhereNoReceiptCoversDebts(t *testing.T) {
	t.Parallel()
	book := newBook(3, 1000)
	book[1].Positions = []*pb.CashPosition{{Participant: "alice", Funds: 70, Payable: 10}}
	book[2].Positions = []*pb.CashPosition{{Participant: "alice", Payable: 500, Receivable: 500}}
	book[3].Positions = []*pb.CashPosition{{Participant: "alice", Payable: 50}}
	if actual := describeSwaps(moves.PlanCloseMoves(book, 0)); !slices.Equal(actual, []string{"50 bank@3 alice@1"}) {
		t.Fatalf("the first round of a close has swaps=%q, expected only the move to ledger 3", actual)
	}
	expected := []string{"10 bank@2 alice@1", "50 bank@3 alice@1"}
	if actual := describeSwaps(moves.PlanDayMoves(book)); !slices.Equal(actual, expected) {
		t.Fatalf("swaps=%q, expected %q", actual, expected)
	}
}

func TestLateRoundSkipsCashThatTurnsALargeCycle(t *testing.T) {
	t.Parallel()
	book := newBook(2, 1000)
	addNeed(book, "alice", 1, 2, 10)
	addNeed(book, "bob", 1, 2, 5)
	book[2].Positions[0].Payable = 1_000_000
	for completedRoundCount, expected := range map[int][]string{19: {"10 bank@2 alice@1", "5 bank@2 bob@1"}, 20: {"5 bank@2 bob@1"}} {
		if actual := describeSwaps(moves.PlanCloseMoves(book, completedRoundCount)); !slices.Equal(actual, expected) {
			t.Errorf("completedRoundCount=%d gives swaps=%q, expected %q", completedRoundCount, actual, expected)
		}
	}
}

// The swaps are closed rings, all funded at once, that take no cash from a debt and bring none beyond one.
func TestPlanIsFundedAndNeeded(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		amounts, book := rapid.Int64Range(0, 20), newBook(rapid.Uint32Range(2, 10).Draw(t, "ledger_count"), 0)
		// limits has what an account may pay, and needs what it may receive other than as a provider.
		limits, needs := map[account]int64{}, map[account]int64{}
		for ledger := uint32(1); book[ledger] != nil; ledger++ {
			source := book[ledger]
			source.Providers[0].Available = amounts.Draw(t, "available")
			limits[account{"bank", ledger}] = source.Providers[0].Available
			for _, name := range rapid.SliceOfDistinct(rapid.SampledFrom([]string{"a", "b", "c", "d", "e", "bank"}), rapid.ID).Draw(t, "names") {
				position := &pb.CashPosition{
					Participant: name, Funds: amounts.Draw(t, "funds"), Payable: amounts.Draw(t, "payable"), Receivable: amounts.Draw(t, "receivable"),
				}
				source.Positions = append(source.Positions, position)
				limits[account{name, ledger}], needs[account{name, ledger}] = position.Funds-position.Payable, position.Payable-position.Funds
			}
		}
		for _, submission := range moves.PlanDayMoves(book) {
			payers, ledgers := map[string]bool{}, map[uint32]bool{}
			for index, leg := range submission.Legs {
				next, payer, payee := submission.Legs[(index+1)%len(submission.Legs)], account{leg.Payer, leg.Ledger}, account{leg.Payee, leg.Ledger}
				payers[leg.Payer], ledgers[leg.Ledger], limits[payer] = true, true, limits[payer]-submission.Amount
				isNeeded := true
				if leg.GetPurpose().PayeeRole != pb.MoveRole_MOVE_ROLE_PROVIDER {
					needs[payee] -= submission.Amount
					isNeeded = needs[payee] >= 0
				}
				if leg.Payee != next.Payer || leg.GetPurpose().PayeeRole != next.GetPurpose().PayerRole || limits[payer] < 0 || !isNeeded {
					t.Fatalf("leg={%v} of {%v} is not closed, funded or needed", leg, submission)
				}
			}
			if count := len(submission.Legs); submission.Amount < 1 || len(payers) != count || len(ledgers) != count || count > 8 {
				t.Fatalf("submission={%v}, expected an amount, and at most 8 distinct payers and ledgers", submission)
			}
		}
	})
}

func TestUnservedNeedLeavesItsCashToTheOthers(t *testing.T) {
	t.Parallel()
	unservedLedger, providersOwnNeed, ringBehindLargerNeed := newBook(3, 1000), newBook(2, 1000), newBook(3, 0)
	unservedLedger[3].Providers = nil
	addNeed(unservedLedger, "alice", 1, 3, 100)
	unservedLedger[2].Positions = []*pb.CashPosition{{Participant: "alice", Payable: 50}}

	addNeed(providersOwnNeed, "bank", 2, 1, 1000)
	providersOwnNeed[3] = &pb.LiquidityResult{Positions: providersOwnNeed[1].Positions}
	providersOwnNeed[1].Positions = nil
	addNeed(providersOwnNeed, "alice", 1, 2, 50)

	addNeed(ringBehindLargerNeed, "alice", 1, 3, 100)
	addNeed(ringBehindLargerNeed, "bob", 2, 1, 50)
	ringBehindLargerNeed[2].Positions = append(ringBehindLargerNeed[2].Positions, &pb.CashPosition{Participant: "alice", Payable: 50})
	for _, test := range []struct {
		book     moves.Book
		expected string
	}{{unservedLedger, "50 bank@2 alice@1"}, {providersOwnNeed, "50 bank@2 alice@1"}, {ringBehindLargerNeed, "50 bob@2 alice@1"}} {
		if actual := describeSwaps(moves.PlanDayMoves(test.book)); !slices.Equal(actual, []string{test.expected}) {
			t.Errorf("book=%v gives swaps=%q, expected %q", test.book, actual, test.expected)
		}
	}
}

func TestSkippedSwapLeavesTheProviderToOthers(t *testing.T) {
	t.Parallel()
	book := newBook(2, 10)
	addNeed(book, "alice", 1, 2, 10)
	addNeed(book, "bob", 1, 2, 5)
	book[2].Positions[0].Payable = 1_000_000
	if actual := describeSwaps(moves.PlanCloseMoves(book, 20)); !slices.Equal(actual, []string{"5 bank@2 bob@1"}) {
		t.Errorf("swaps=%q, expected that of bob", actual)
	}
}

// After the plan, no provider could move a member's spare cash to one of its shortfalls.
func TestPlanLeavesNoServableNeed(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		names, amounts, book := []string{"a", "b", "c", "d"}, rapid.Int64Range(0, 20), moves.Book{}
		// surpluses is negative for a shortfall.
		surpluses, offers := map[account]int64{}, map[account]int64{}
		for ledger := range rapid.Uint32Range(2, 5).Draw(t, "ledger_count") {
			source := &pb.LiquidityResult{}
			book[ledger+1] = source
			for _, name := range names {
				position := &pb.CashPosition{Participant: name, Funds: amounts.Draw(t, "funds"), Payable: amounts.Draw(t, "payable")}
				source.Positions, surpluses[account{name, ledger + 1}] = append(source.Positions, position), position.Funds-position.Payable
				if rapid.Bool().Draw(t, "is_provider") {
					offers[account{name, ledger + 1}] = min(amounts.Draw(t, "limit"), position.Funds)
					source.Providers = append(source.Providers, &pb.Provider{Participant: name, Available: offers[account{name, ledger + 1}]})
				}
			}
		}
		for _, submission := range moves.PlanDayMoves(book) {
			for _, leg := range submission.Legs {
				payer := account{leg.Payer, leg.Ledger}
				if surpluses[payer] -= submission.Amount; leg.GetPurpose().PayerRole == pb.MoveRole_MOVE_ROLE_PROVIDER {
					offers[payer] -= submission.Amount
				}
				if leg.GetPurpose().PayeeRole != pb.MoveRole_MOVE_ROLE_PROVIDER {
					surpluses[account{leg.Payee, leg.Ledger}] += submission.Amount
				}
				if surpluses[payer] < 0 || offers[payer] < 0 {
					t.Fatalf("leg={%v} exceeds the spare cash or the offer of its payer", leg)
				}
			}
		}
		for source, spare := range surpluses {
			for provider, offer := range offers {
				_, acceptsSource := offers[account{provider.participant, source.ledger}]
				shortfall := -surpluses[account{source.participant, provider.ledger}]
				if acceptsSource && provider.participant != source.participant && min(spare, shortfall, offer, surpluses[provider]) > 0 {
					t.Fatalf("provider=%v could still move the cash of source=%v", provider, source)
				}
			}
		}
	})
}

// A scan of the providers for each swap would take hours.
func TestPlanWithManyProviders(t *testing.T) {
	t.Parallel()
	const memberCount = 100_000
	book := moves.Book{1: {}, 2: {}}
	for index := range memberCount {
		addNeed(book, fmt.Sprint("member-", index), 1, 2, 10)
		for _, source := range book {
			source.Providers = append(source.Providers, &pb.Provider{Participant: fmt.Sprint("bank-", index), Available: 10})
		}
	}
	if swaps := moves.PlanDayMoves(book); len(swaps) != memberCount {
		t.Fatalf("the plan has %d swaps, expected %d", len(swaps), memberCount)
	}
}

func TestSwapInFlightIsNotPlannedAgain(t *testing.T) {
	t.Parallel()
	book := newBook(2, 1000)
	addNeed(book, "alice", 1, 2, 10)
	inFlight := moves.PlanDayMoves(book)
	addNeed(book, "bob", 1, 2, 5)
	moves.ClearPositions(book, inFlight)
	if actual := describeSwaps(moves.PlanDayMoves(book)); !slices.Equal(actual, []string{"5 bank@2 bob@1"}) {
		t.Errorf("swaps=%q, expected only that of bob", actual)
	}
}
