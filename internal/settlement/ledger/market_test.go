package ledger_test

import (
	"iter"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// These figures are from the log of ledger 1 of a cluster that ran tiered traffic at 150,000 postings/s.
const (
	marketEntryMS = 40
	// A claim follows its reservation after marketClaimEntryCount entries.
	marketClaimEntryCount = 11
	swapsPerHundredPosts  = 125
	// closingPercent of the swaps pay all that is left of one of their debts.
	closingPercent = 58
	// recentDebtCount debts are the usual candidates for a leg. One leg in five pays any open debt.
	recentDebtCount = 30_000
)

// legCountPercents is the cumulative share of the swaps with up to 1, 2, 3, 4 and 5 legs on the ledger.
var legCountPercents = []int{54, 84, 95, 99, 100}

// market generates the requests of ledger 1 under tiered traffic. Its
// cycles are not closed chains, which a ledger cannot tell.
type market struct {
	generator *workload.Generator
	readEvent func() (dayfile.Event, bool)
	random    *rand.Rand
	// debts has, in Amount, what legs have not taken yet of each post.
	debts                            []dayfile.Event
	pendingSwaps                     [][]*reserveCommand
	entryCount, postCount, swapCount int
	legCount, skippedEntryCount      int
}

func newMarket(t testing.TB, participantCount int, postingsPerSecond float64) *market {
	parameters := workload.NewShapeParameters(workload.ShapeTiered)
	parameters.Seed, parameters.Duration = 1, 20*time.Minute
	parameters.ParticipantCount, parameters.Rate = participantCount, postingsPerSecond
	generator, err := workload.New(parameters)
	require.NoError(t, err)
	readEvent, stop := iter.Pull(generator.GenerateEvents())
	t.Cleanup(stop)
	return &market{generator: generator, readEvent: readEvent, random: rand.New(rand.NewPCG(1, 2))}
}

func (m *market) getTimeMS() int64 {
	return startMS + int64(m.entryCount-m.skippedEntryCount)*marketEntryMS
}

func (m *market) buildEntry(requests ...[]any) *machine.Entry {
	m.entryCount++
	entry := &machine.Entry{
		Version: machine.NewestVersion, Index: uint64(m.entryCount), TimeMS: m.getTimeMS(), NeedsResponses: true,
	}
	for _, messages := range requests {
		if len(messages) > 0 {
			entry.Requests = append(entry.Requests, buildRequest(messages))
		}
	}
	return entry
}

// listDeposits funds the first count participants.
func (m *market) listDeposits(count int) (deposits []any) {
	for _, name := range m.generator.GetNames()[:count] {
		deposits = append(deposits, &pb.TransferCommand{RequestId: name, Payer: swap.Issuer, Payee: name, Amount: 1e13})
	}
	return deposits
}

func (m *market) drawPosts() (posts []any) {
	for {
		event, _ := m.readEvent()
		if event.Ledger == 1 {
			m.debts, m.postCount = append(m.debts, event), m.postCount+1
			posts = append(posts, &pb.PostCommand{
				Debtor: event.Participant, Id: event.ID, Creditor: event.Counterparty, Amount: event.Amount,
			})
		}
		if startMS+event.AtMS >= m.getTimeMS()+marketEntryMS {
			return posts
		}
	}
}

// takeDebt removes a debt from the candidates.
func (m *market) takeDebt() dayfile.Event {
	last, rangeSize := len(m.debts)-1, len(m.debts)
	if m.random.IntN(5) > 0 {
		rangeSize = min(rangeSize, recentDebtCount)
	}
	position := last - m.random.IntN(rangeSize)
	debt := m.debts[position]
	m.debts[position], m.debts = m.debts[last], m.debts[:last]
	return debt
}

// drawSwap returns the pair legs of one found cycle. One in ten lies wholly on the ledger.
func (m *market) drawSwap() (reserves []any) {
	debts, amount := []dayfile.Event{}, swap.MaxAmount
	for percent := m.random.IntN(100); len(debts) == 0 || percent >= legCountPercents[len(debts)-1]; {
		debts = append(debts, m.takeDebt())
		amount = min(amount, debts[len(debts)-1].Amount)
	}
	if m.random.IntN(100) >= closingPercent {
		amount -= amount / 2
	}
	ledgers, isWhole := []uint32{1, 1, 1, 1, 1}[:len(debts)], len(debts) > 1 && m.random.IntN(7) == 0
	if !isWhole {
		ledgers = append(ledgers, 2, 3+m.random.Uint32N(12))
	}
	m.swapCount, m.legCount = m.swapCount+1, m.legCount+len(debts)
	terms := buildTerms(swap.FinderPrefix+"incarnation0/"+strconv.Itoa(m.swapCount), amount, ledgers...)
	terms.LeaseUntilMs, terms.FirstTimeoutMs = m.getTimeMS()+leaseMS-startMS, m.getTimeMS()+firstTimeoutMS-startMS
	for index, debt := range debts {
		reserve := withLock(buildReserve(terms, uint32(index), debt.Participant, debt.Counterparty, ""))
		reserve.Leg.Allocations, reserve.Leg.SetOff = nil, isWhole || index > 0 && m.random.IntN(3) > 0
		debt.Amount -= amount
		if debt.Amount > 0 {
			m.debts = append(m.debts, debt)
		}
		reserves = append(reserves, reserve)
	}
	return reserves
}

// drawRequests returns the posts, the reservations, the relay and the claims of the next entry.
func (m *market) drawRequests() [][]any {
	posts := m.drawPosts()
	var reserves, claims []any
	var started []*reserveCommand
	for range len(posts) * swapsPerHundredPosts / 100 {
		if len(m.debts) > len(posts)+len(legCountPercents) {
			legs := m.drawSwap()
			reserves, started = append(reserves, legs...), append(started, legs[0].(*reserveCommand))
		}
	}
	relay := &pb.RelayCommand{SourceLedger: 2, ToMs: m.getTimeMS(), AcknowledgedMs: m.getTimeMS()}
	m.pendingSwaps = append(m.pendingSwaps, started)
	if len(m.pendingSwaps) > marketClaimEntryCount {
		var relayedIDs []string
		for _, reserve := range m.pendingSwaps[0] {
			claim := buildClaim(reserve.Terms.SubmissionId)
			// Another ledger reveals one secret in twenty, and its relay precedes the shard's claim.
			claim.FollowUp = m.random.IntN(20) == 0
			if claim.FollowUp {
				relayedIDs = append(relayedIDs, claim.SubmissionId)
			}
			claims = append(claims, claim)
		}
		m.pendingSwaps, relay.Reveals = m.pendingSwaps[1:], encodeReveals(relayedIDs, m.getTimeMS())
	}
	return [][]any{posts, reserves, {relay}, claims}
}
