package finder

import (
	"cmp"
	"math"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// hopSet has bit i set if it contains the hop at index i.
type hopSet uint8

func getHop(hopIndex int) hopSet {
	return 1 << hopIndex
}

// Route is a cycle of participants with the ledger of each hop.
type Route struct {
	pairgraph.Path
	Ledgers [swap.MaxHops]graph.Ledger
}

func (r *Route) getDebt(hopIndex int) debt {
	return debt{r.GetPair(hopIndex), r.Ledgers[hopIndex]}
}

func (r *Route) addHop(payer graph.Account) {
	r.Ledgers[r.HopCount] = payer.Ledger
	r.AddPayer(payer.Participant)
}

// getCashHops returns the hops of route whose payers pay with cash, and not by set-off.
func (f *Finder) getCashHops(route *Route) (cashHops hopSet) {
	previous := route.Ledgers[route.HopCount-1]
	for hopIndex, ledger := range route.Ledgers[:route.HopCount] {
		if !f.config.SetOff || ledger != previous {
			cashHops |= getHop(hopIndex)
		}
		previous = ledger
	}
	return cashHops
}

// getRouteLimits returns the least debt on route, or 0 if a hop is unusable, and the
// least cash of the accounts that it draws on. Its amount is at most the smaller one.
func (f *Finder) getRouteLimits(route *Route) (debtLimit, cashLimit int64) {
	return f.getLimitsExcept(route, 0)
}

// getLimitsExcept is getRouteLimits without the cash of the payers of ignoredHops.
func (f *Finder) getLimitsExcept(route *Route, ignoredHops hopSet) (debtLimit, cashLimit int64) {
	debtLimit, cashLimit = math.MaxInt64, math.MaxInt64
	cashHops, ledgers := f.getCashHops(route)&^ignoredHops, f.getCycleLedgers(route.Ledgers[0])
	for hopIndex := range int(route.HopCount) {
		hop := route.getDebt(hopIndex)
		if !(ledgers &^ f.getBlocked(hop.Debtor) &^ f.getBlocked(hop.Creditor)).Contains(hop.ledger) {
			return 0, 0
		}
		debtLimit = min(debtLimit, f.getDebtAmount(hop))
		if cashHops&getHop(hopIndex) != 0 {
			cashLimit = min(cashLimit, f.getCash(hop.getPayer()))
		}
	}
	return debtLimit, cashLimit
}

// ledgerChoices holds, for each hop of a path, the ledgers that it may use.
type ledgerChoices [swap.MaxHops]graph.LedgerSet

// getUsableLedgers returns the ledgers of pair in the graph on which neither party is blocked.
func (f *Finder) getUsableLedgers(pair pairgraph.Pair) graph.LedgerSet {
	return f.graph.GetLedgers(pair) &^ f.getBlocked(pair.Debtor) &^ f.getBlocked(pair.Creditor)
}

// listChoices returns the ledgers of the graph that are among ledgers, and false if a hop has none.
func (f *Finder) listChoices(path *pairgraph.Path, ledgers graph.LedgerSet) (choices ledgerChoices, isComplete bool) {
	for hopIndex := range int(path.HopCount) {
		choices[hopIndex] = f.getUsableLedgers(path.GetPair(hopIndex)) & ledgers
		if choices[hopIndex] == 0 {
			return choices, false
		}
	}
	return choices, true
}

// omitSparedLedger returns ledgers without the spared one, unless there is no other.
func (f *Finder) omitSparedLedger(ledgers graph.LedgerSet) graph.LedgerSet {
	return cmp.Or(ledgers&^f.sparedLedgers, ledgers)
}

// chooseLedger returns the first of ledgers, but the spared one only if there is no other.
func (f *Finder) chooseLedger(ledgers graph.LedgerSet) graph.Ledger {
	return f.omitSparedLedger(ledgers).GetFirst()
}

// chooseFirstLedgers applies chooseLedger to each hop. That keeps neighboring hops on one ledger,
// where they need no cash.
func (f *Finder) chooseFirstLedgers(path *pairgraph.Path, choices *ledgerChoices) Route {
	route := Route{Path: *path}
	for hopIndex := range path.HopCount {
		route.Ledgers[hopIndex] = f.chooseLedger(choices[hopIndex])
	}
	return route
}

// widenRoute moves each hop that limits route to the largest of its choices. A path then needs fewer cycles, which
// saves 2% of the legs at high rates. See journal/decisions/planning-goroutine.md.
func (f *Finder) widenRoute(route *Route, choices ledgerChoices) {
	if f.sparedLedgers == 0 || route.HopCount == swap.MinHops {
		return
	}
	// No choice of ledgers carries more than a hop that has only one.
	limit := int64(math.MaxInt64)
	var flexibleHops hopSet
	for hopIndex := range int(route.HopCount) {
		if choices[hopIndex] = f.omitSparedLedger(choices[hopIndex]); choices[hopIndex].GetCount() > 1 {
			flexibleHops |= getHop(hopIndex)
		}
	}
	for hopIndex := 0; flexibleHops != 0 && hopIndex < int(route.HopCount); hopIndex++ {
		if flexibleHops&getHop(hopIndex) == 0 {
			limit = min(limit, f.getDebtAmount(route.getDebt(hopIndex)))
		}
	}
	for hopIndex := range flexibleHops.listHops() {
		hop := route.getDebt(hopIndex)
		largest := f.getDebtAmount(hop)
		for rest := choices[hopIndex]; rest != 0 && largest < limit; rest &^= hop.ledger.AsSet() {
			hop.ledger = rest.GetFirst()
			if amount := f.getDebtAmount(hop); amount > largest {
				largest, route.Ledgers[hopIndex] = amount, hop.ledger
			}
		}
		limit = min(limit, largest)
	}
}

// chooseWidestLedgers returns the route along path that carries the most, which may be 0.
func (f *Finder) chooseWidestLedgers(path *pairgraph.Path, choices *ledgerChoices) Route {
	var table [swap.MaxHops][]hopOption
	var storage [4 * swap.MaxHops]hopOption
	options := storage[:0]
	for hopIndex := range int(path.HopCount) {
		start := len(options)
		for ledger := range choices[hopIndex].ListLedgers() {
			hop := debt{path.GetPair(hopIndex), ledger}
			options = append(options, hopOption{
				ledger: ledger, debt: f.getDebtAmount(hop), cash: f.getCash(hop.getPayer()),
			})
		}
		table[hopIndex] = options[start:]
	}
	widest, amount := f.chooseFirstLedgers(path, choices), int64(0)
	for lastIndex := range table[path.HopCount-1] {
		// The last hop precedes the first, so it is fixed first.
		previous := []hopOption{{ledger: table[path.HopCount-1][lastIndex].ledger, width: math.MaxInt64}}
		for _, hopOptions := range table[:path.HopCount] {
			for index := range hopOptions {
				hopOptions[index].selectPrevious(previous, f.config.SetOff)
			}
			previous = hopOptions
		}
		if previous[lastIndex].width <= amount {
			continue
		}
		amount = previous[lastIndex].width
		for hopIndex, index := int(path.HopCount)-1, lastIndex; hopIndex >= 0; hopIndex-- {
			widest.Ledgers[hopIndex], index = table[hopIndex][index].ledger, table[hopIndex][index].previousIndex
		}
	}
	return widest
}

// hopOption is one ledger of a hop, with the widest way to reach it.
type hopOption struct {
	debt, cash, width int64
	previousIndex     int
	ledger            graph.Ledger
}

// selectPrevious selects the option of the previous hop that lets this one carry the most.
func (o *hopOption) selectPrevious(previous []hopOption, setOff bool) {
	o.width, o.previousIndex = 0, 0
	for index := range previous {
		width := min(previous[index].width, o.debt)
		if !setOff || previous[index].ledger != o.ledger {
			width = min(width, o.cash)
		}
		if width > o.width {
			o.width, o.previousIndex = width, index
		}
	}
}
