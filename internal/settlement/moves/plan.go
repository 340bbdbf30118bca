package moves

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// absentProvider is the provider of a requested move for which the book has none. The ledgers refuse that move, so its
// request ID gets a final outcome by the usual path.
const absentProvider = "$provider"

// MaxCloseRounds bounds a close. A day of 3 million debts takes about 40; see journal/decisions/moves.md.
const MaxCloseRounds = 100

// The first netRoundCount rounds of a close leave debts to the receipts that cover them, so the providers need less.
const netRoundCount = 10

// A little cash can turn a large cycle of debts across ledgers for thousands of rounds. After fullRoundCount rounds, a close
// therefore skips a swap that covers less than 1/maxShortfallRatio of the shortfall of each of its members.
const fullRoundCount, maxShortfallRatio = 20, 10

// route is a pair of a transfer's from and to.
type route [2]uint32

type planner struct {
	ledgers []uint32
	// queues has the unfinished transfers of each route, in order of priority.
	queues map[route][]*transfer
	// postponed has the transfers that have left their queues until the next length of paths.
	postponed []*transfer
	providers providerPool
	swaps     []*pb.CycleSubmission
	// skipsSmall is true after fullRoundCount rounds.
	skipsSmall bool
}

// PlanDayMoves returns swaps, without IDs, that the book's funds cover all at once.
func PlanDayMoves(book Book) []*pb.CycleSubmission {
	return planMoves(book, true, false)
}

// PlanCloseMoves is PlanDayMoves for the next round of a close.
func PlanCloseMoves(book Book, completedRoundCount int) []*pb.CycleSubmission {
	if completedRoundCount < netRoundCount {
		if swaps := planMoves(book, false, false); len(swaps) > 0 {
			return swaps
		}
	}
	return planMoves(book, true, completedRoundCount >= fullRoundCount)
}

func planMoves(book Book, coversGross, skipsSmall bool) []*pb.CycleSubmission {
	members := listMembers(book, coversGross)
	p := &planner{ledgers: slices.Sorted(maps.Keys(book)), providers: newProviderPool(book, members), skipsSmall: skipsSmall}
	p.addSwaps(assignTransfers(members))
	// The cash of a transfer that no ring or provider serves is free for the member's other shortfalls, and for its offer.
	p.addSwaps(listAlternatives(members))
	return p.swaps
}

func (p *planner) addSwaps(transfers []*transfer) {
	p.queues, p.postponed = map[route][]*transfer{}, transfers
	clear(p.providers.offers)
	// Short rings come first, because they take the fewest legs.
	for maxLength := swap.MinHops; maxLength <= swap.MaxHops; maxLength++ {
		p.queuePostponed()
		for _, ledger := range p.ledgers {
			for path := p.findPath(ledger, ledger, maxLength); path != nil; path = p.findPath(ledger, ledger, maxLength) {
				for p.addSwap(path) {
				}
			}
		}
	}
	// A provider serves every transfer of a path with one payment, so long paths come first.
	for length := swap.MaxHops - 1; length >= 1; length-- {
		p.queuePostponed()
		for _, from := range p.ledgers {
			for _, to := range p.ledgers {
				for from != to {
					path := p.findPath(from, to, length)
					if len(path) != length+1 || p.providers.findProvider(from, to, nil) == nil {
						break
					}
					for p.addSwap(path) {
					}
				}
			}
		}
	}
}

func (p *planner) queuePostponed() {
	for _, added := range p.postponed {
		p.queues[route{added.from, added.to}] = append(p.queues[route{added.from, added.to}], added)
	}
	p.postponed = nil
}

// findPath returns the ledgers of a shortest chain of at most maxLength routes with transfers, from and to included, or nil.
func (p *planner) findPath(from, to uint32, maxLength int) []uint32 {
	isReached := map[uint32]bool{}
	for paths := [][]uint32{{from}}; len(paths) > 0 && len(paths[0]) <= maxLength; paths = paths[1:] {
		path := paths[0]
		for _, next := range p.ledgers {
			if isReached[next] || len(p.queues[route{path[len(path)-1], next}]) == 0 {
				continue
			}
			extended := append(slices.Clip(path), next)
			if next == to {
				return extended
			}
			if isReached[next] = true; next != from {
				paths = append(paths, extended)
			}
		}
	}
	return nil
}

// addSwap takes the first transfer of each route of path, and a provider unless path is a ring. It returns false if one
// of them is used up. Otherwise it drops or postpones a transfer, or moves the most that one of them allows.
func (p *planner) addSwap(path []uint32) bool {
	var members []*transfer
	for index := range len(path) - 1 {
		queue := p.queues[route{path[index], path[index+1]}]
		if len(queue) == 0 {
			return false
		}
		// The payers of a swap are distinct.
		selected := slices.IndexFunc(queue, func(candidate *transfer) bool { return !hasParticipant(members, candidate.participant) })
		if selected < 0 {
			p.postponeTransfer(queue[0])
			return true
		}
		if queue[0], queue[selected] = queue[selected], queue[0]; queue[0].getAmount() == 0 {
			p.dropTransfer(queue[0])
			return true
		}
		members = append(members, queue[0])
	}
	smallest := slices.MinFunc(members, func(left, right *transfer) int { return cmp.Compare(left.getAmount(), right.getAmount()) })
	from, to, ring, amount := path[0], path[len(path)-1], members, min(smallest.getAmount(), swap.MaxAmount)
	var closing *provider
	if from != to {
		if closing = p.providers.findProvider(from, to, members); closing == nil {
			// Any provider that is left is a member of the ring.
			if closing = p.providers.findProvider(from, to, nil); closing != nil {
				p.postponeTransfer(members[slices.IndexFunc(members, func(member *transfer) bool { return member.participant == closing.name })])
			}
			return closing != nil
		}
		ring, amount = append(ring, newProviderTransfer(closing.name, from, to)), min(amount, closing.getAvailable())
	}
	if p.skipsSmall && !slices.ContainsFunc(members, func(member *transfer) bool { return amount >= member.target.shortfall/maxShortfallRatio }) {
		p.dropTransfer(smallest)
		return true
	}
	for _, member := range members {
		member.limit -= amount
		member.source.subtractAmount(amount)
		member.target.subtractAmount(amount)
	}
	if closing != nil {
		if closing.unused -= amount; closing.spare != nil {
			closing.spare.amount -= amount
		}
	}
	p.swaps = append(p.swaps, buildSwap(ring, amount))
	return true
}

// newProviderTransfer returns the part that closes a path between the ledgers from and to.
func newProviderTransfer(name string, from, to uint32) *transfer {
	return &transfer{participant: name, role: pb.MoveRole_MOVE_ROLE_PROVIDER, from: to, to: from}
}

// postponeTransfer takes the first transfer of its queue.
func (p *planner) postponeTransfer(first *transfer) {
	p.dropTransfer(first)
	p.postponed = append(p.postponed, first)
}

// dropTransfer takes the first transfer of its queue.
func (p *planner) dropTransfer(first *transfer) {
	p.queues[route{first.from, first.to}] = p.queues[route{first.from, first.to}][1:]
}

func hasParticipant(ring []*transfer, name string) bool {
	return slices.ContainsFunc(ring, func(member *transfer) bool { return member.participant == name })
}

// buildSwap takes transfers of which each ends on the ledger where the next starts. So each pays the previous one.
func buildSwap(ring []*transfer, amount int64) *pb.CycleSubmission {
	submission := &pb.CycleSubmission{Amount: amount}
	for index, payer := range slices.Backward(ring) {
		payee := ring[(index+len(ring)-1)%len(ring)]
		submission.Legs = append(submission.Legs, swap.NewCashLeg(payer.from, payer.participant, payee.participant, amount,
			&pb.LegPurpose{PayerRole: payer.role, PayeeRole: payee.role}))
	}
	return submission
}

// ListProviders returns up to limit providers that cover a valid request, the one with the most available first.
func ListProviders(book Book, request *pb.MoveFundsRequest, limit int) (names []string) {
	offers := newProviderPool(book, nil).getOffers(request.FromLedger, request.ToLedger)
	for len(names) < limit && offers.Len() > 0 && (*offers)[0].bound >= request.Amount {
		if name := heap.Pop(offers).(offer).name; name != request.Participant {
			names = append(names, name)
		}
	}
	return names
}

// BuildRequestedMove returns the swap, without an ID, of a valid request. provider is empty if there is none, and
// operator for a member's own request.
func BuildRequestedMove(request *pb.MoveFundsRequest, provider, operator string) *pb.CycleSubmission {
	from, to := request.FromLedger, request.ToLedger
	submission := buildSwap([]*transfer{
		{participant: request.Participant, role: pb.MoveRole_MOVE_ROLE_REQUESTER, from: from, to: to},
		newProviderTransfer(cmp.Or(provider, absentProvider), from, to),
	}, request.Amount)
	for _, leg := range submission.Legs {
		leg.GetPurpose().Operator = strings.ToValidUTF8(operator[:min(len(operator), swap.MaxPurposeOperatorBytes)], "")
	}
	return submission
}
