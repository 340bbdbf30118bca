package workload

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cervane/cervane/internal/operator/dayfile"
)

// Generator produces the day that its parameters describe. Every iterator
// restarts from the seed, and its memory does not grow with the day's length.
type Generator struct {
	parameters Parameters
	// names holds the traders, then the backlog's lenders, then its borrowers.
	names []string
	// traderNames is the concatenation of the traders' names, which each have traderNameBytes.
	traderNames     string
	traderNameBytes int
	// outsiderCount is the number of lenders, and of borrowers.
	outsiderCount int
	// market is nil except with ShapeTiered.
	market *market
	// getGrossDebts runs through the whole day once.
	getGrossDebts func() debtTable
}

// New checks parameters and returns their generator.
func New(parameters Parameters) (*Generator, error) {
	if err := parameters.Validate(); err != nil {
		return nil, err
	}
	generator := &Generator{parameters: parameters}
	generator.getGrossDebts = sync.OnceValue(generator.sumGrossDebts)
	generator.addNames("p", parameters.ParticipantCount)
	generator.traderNames, generator.traderNameBytes = strings.Join(generator.names, ""), len(generator.names[0])
	for index := range generator.names {
		generator.names[index] = generator.getName(int32(index))
	}
	if parameters.Shape == ShapeTiered {
		generator.market = newMarket(generator.newSampler(streamMarket))
	}
	if parameters.BacklogCount > 0 && !parameters.MixBacklog {
		generator.outsiderCount = max(parameters.ParticipantCount/20, 1)
		generator.addNames("lender", generator.outsiderCount)
		generator.addNames("borrower", generator.outsiderCount)
	}
	return generator, nil
}

func (g *Generator) addNames(prefix string, count int) {
	// Multiplying by a prime permutes the numbers. Otherwise the busy participants
	// would come first in the reservation order, which follows the names.
	const prime = 15_485_863
	digitCount := len(strconv.Itoa(count - 1))
	for index := range count {
		g.names = append(g.names, fmt.Sprintf("%s%0*d", prefix, digitCount, (index+count/2)*prime%count))
	}
}

// getName is g.names[index] without a cache miss for a trader.
func (g *Generator) getName(index int32) string {
	if start := int(index) * g.traderNameBytes; start < len(g.traderNames) {
		return g.traderNames[start : start+g.traderNameBytes]
	}
	return g.names[index]
}

// GetParameters returns the parameters of the day.
func (g *Generator) GetParameters() Parameters {
	return g.parameters
}

// GetParticipant returns the name of a trader. Lower indexes are busier.
func (g *Generator) GetParticipant(index int) string {
	return g.names[index]
}

// GenerateEvents returns the day's postings and changes in at_ms order, without the backlog.
func (g *Generator) GenerateEvents() iter.Seq[dayfile.Event] {
	return g.generateEvents(func(uint32) bool { return true }, shortReadAheadBlocks)
}

// GenerateLedgerEvents returns those of GenerateEvents whose ledger isSelected accepts. It is for a runner with a
// machine of its own, and draws far ahead.
func (g *Generator) GenerateLedgerEvents(isSelected func(ledger uint32) bool) iter.Seq[dayfile.Event] {
	return g.generateEvents(isSelected, longReadAheadBlocks)
}

func (g *Generator) generateEvents(isSelected func(ledger uint32) bool, maxQueuedBlocks int) iter.Seq[dayfile.Event] {
	return func(yield func(dayfile.Event) bool) {
		changes := newChurn(g.newSampler(streamChanges))
		sequence := 0
		var ids idBlock
		for atMS, debts := range g.scheduleDebts(maxQueuedBlocks) {
			if len(debts) == 0 {
				continue
			}
			for change := range changes.drawUntil(atMS) {
				if isSelected(change.Ledger) && !yield(change) {
					return
				}
			}
			for _, posted := range debts {
				sequence++
				isYielded := isSelected(posted.ledger)
				if !isYielded && g.parameters.ChangesPerSecond == 0 {
					continue
				}
				post := g.createPost(ids.createID(atMS, sequence), posted, atMS)
				changes.observePosting(posted, post)
				if isYielded && !yield(post) {
					return
				}
			}
		}
	}
}

func (g *Generator) createPost(id string, posted debt, atMS int64) dayfile.Event {
	return dayfile.Event{
		AtMS: atMS, Action: dayfile.ActionPost, ID: id, Ledger: posted.ledger, Amount: posted.amount,
		Participant: g.getName(posted.debtor), Counterparty: g.getName(posted.creditor),
	}
}

// maxIDBytes bounds the result of formatID.
const maxIDBytes = 48

// formatID puts at_ms into the ID, so that measuring latency needs no table of the day's obligations.
func formatID(atMS int64, sequence int) string {
	return string(appendID(make([]byte, 0, maxIDBytes), atMS, sequence))
}

func appendID(buffer []byte, atMS int64, sequence int) []byte {
	return strconv.AppendInt(append(strconv.AppendInt(append(buffer, 't'), atMS, 10), 'n'), int64(sequence), 10)
}

// idBlock allocates the IDs of consecutive postings together.
type idBlock struct{ text strings.Builder }

// createID returns the result of formatID.
func (b *idBlock) createID(atMS int64, sequence int) string {
	const blockBytes = 2048
	if b.text.Cap()-b.text.Len() < maxIDBytes {
		b.text.Reset()
		b.text.Grow(blockBytes)
	}
	start := b.text.Len()
	b.text.Write(appendID(make([]byte, 0, maxIDBytes), atMS, sequence))
	return b.text.String()[start:]
}

// ParseScheduledMS returns the at_ms of the generated obligation id, which is 0 for the backlog.
func ParseScheduledMS(id string) int64 {
	digits, _, _ := strings.Cut(strings.TrimPrefix(id, "t"), "n")
	atMS, _ := strconv.ParseInt(digits, 10, 64)
	return atMS
}

// GenerateBacklog returns the postings that precede the day. Their at_ms is 0.
func (g *Generator) GenerateBacklog() iter.Seq[dayfile.Event] {
	return g.createInitialPosts(g.drawBacklog())
}

func (g *Generator) createInitialPosts(debts iter.Seq2[int, debt]) iter.Seq[dayfile.Event] {
	return func(yield func(dayfile.Event) bool) {
		for index, posted := range debts {
			if !yield(g.createPost("b"+strconv.Itoa(index+1), posted, 0)) {
				return
			}
		}
	}
}

// drawBacklog yields an acyclic graph. Mixed, each debt follows the order of the
// traders' names. Otherwise it is owed to a lender, who owes nothing, or by a
// borrower, who is owed nothing: a dead end for searches in either direction.
func (g *Generator) drawBacklog() iter.Seq2[int, debt] {
	return func(yield func(int, debt) bool) {
		draws := g.newSampler(streamBacklog)
		var drawn []debt
		for index := range g.parameters.BacklogCount {
			drawn = draws.appendUnmatchedDebt(drawn[:0])
			draws.resolveParties(drawn)
			posted := drawn[0]
			switch {
			case g.parameters.MixBacklog:
				if g.names[posted.debtor] > g.names[posted.creditor] {
					posted.debtor, posted.creditor = posted.creditor, posted.debtor
				}
			case index%2 == 0:
				posted.creditor = int32(g.parameters.ParticipantCount + draws.random.IntN(g.outsiderCount))
			default:
				firstBorrower := g.parameters.ParticipantCount + g.outsiderCount
				posted.debtor = int32(firstBorrower + draws.random.IntN(g.outsiderCount))
			}
			if !yield(index, posted) {
				return
			}
		}
	}
}

// GenerateCompleteGraph returns, at at_ms = 0, a debt from each trader to each other, and the accounts that fund them.
func (g *Generator) GenerateCompleteGraph() (posts iter.Seq[dayfile.Event], accounts []dayfile.Account) {
	drawDebts := func(yield func(int, debt) bool) {
		draws, count := g.newSampler(streamBacklog), g.parameters.ParticipantCount
		for index := range count * count {
			posted := debt{debtor: int32(index / count), creditor: int32(index % count), ledger: draws.drawLedger()}
			posted.amount = draws.drawAmount(draws.MedianAmount, draws.AmountSigma)
			if posted.debtor != posted.creditor && !yield(index, posted) {
				return
			}
		}
	}
	debts := g.newDebtTable()
	for _, posted := range drawDebts {
		debts.addDebt(posted)
	}
	return g.createInitialPosts(drawDebts), slices.Collect(debts.visitAccounts)
}

// GenerateAccounts returns the opening balances: a multiple of each account's debts, the backlog
// included. They are summed in the background from this call on, which takes seconds for a long day.
func (g *Generator) GenerateAccounts() iter.Seq[dayfile.Account] {
	go g.getGrossDebts()
	return func(yield func(dayfile.Account) bool) { g.getGrossDebts().visitAccounts(yield) }
}

// GetNames returns every participant's name. The caller must not modify the result.
func (g *Generator) GetNames() []string { return g.names }

func (g *Generator) sumGrossDebts() debtTable {
	debts := g.newDebtTable()
	for _, due := range g.scheduleDebts(shortReadAheadBlocks) {
		for _, posted := range due {
			debts.addDebt(posted)
		}
	}
	for _, posted := range g.drawBacklog() {
		debts.addDebt(posted)
	}
	return debts
}

// debtTable sums the gross debts of each participant on each ledger.
type debtTable struct {
	generator *Generator
	sums      []int64
}

func (g *Generator) newDebtTable() debtTable {
	return debtTable{generator: g, sums: make([]int64, len(g.names)*g.parameters.LedgerCount)}
}

func (t debtTable) addDebt(posted debt) {
	t.sums[int(posted.debtor)*t.generator.parameters.LedgerCount+int(posted.ledger)-1] += posted.amount
}

func (t debtTable) visitAccounts(yield func(dayfile.Account) bool) {
	parameters := &t.generator.parameters
	draws := t.generator.newSampler(streamLiquidity)
	for index, sum := range t.sums {
		liquidity := parameters.Liquidity + parameters.LiquidityRange*draws.random.Float64()
		account := dayfile.Account{
			Participant: t.generator.names[index/parameters.LedgerCount],
			Ledger:      uint32(index%parameters.LedgerCount + 1),
			Balance:     sum,
		}
		if liquidity != 1 { // A float64 cannot hold every sum.
			account.Balance = int64(math.Ceil(float64(sum) * liquidity))
		}
		if account.Balance > 0 && !yield(account) {
			return
		}
	}
}
