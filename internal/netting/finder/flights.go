package finder

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// refusalHoldMS is how long a refused cycle keeps its holds. Meanwhile the
	// event that made it stale arrives, and its cancelled legs are released.
	// It also bounds the rate of retries.
	refusalHoldMS = 500
	// ledgerRetryMS is how long a ledger is avoided after a coordinator reports it unavailable.
	ledgerRetryMS = 1_000
	// numberWidth pads the numbers in submission IDs, so that IDs sort in time order.
	numberWidth = 10
	numberBase  = 36
)

// flight is a cycle that the finder has planned and not yet seen finished.
type flight struct {
	number       uint64
	amount       int64
	legs         []flightLeg
	startedAtMS  int64
	claimedCount int
	isRefused    bool
}

type flightLeg struct {
	payer       graph.Account
	payee, edge int32
	// cash is 0 for a leg that is paid by set-off.
	cash        int64
	allocations []allocation
	// isHeld is true while the ledger's figures do not include the leg.
	isHeld bool
	// isExposed is true while cash counts toward the payer's exposure.
	isExposed bool
	// cashShare is the share of the payer's cash that the leg took.
	cashShare uint16
}

type allocation struct {
	obligation int32
	amount     int64
}

func (f *flight) findLeg(payer int32) *flightLeg {
	for index := range f.legs {
		if f.legs[index].payer.Participant == payer {
			return &f.legs[index]
		}
	}
	return nil
}

type refusal struct {
	number      uint64
	releaseAtMS int64
}

type flightTable struct {
	idPrefix string
	// Flights are numbered in starting order, and those below oldestNumber have
	// finished. window holds the rest, with nil for a finished one; count is the number of the others.
	oldestNumber uint64
	window       compact.Queue[*flight]
	count        int
	refusals     compact.Queue[refusal]
	// started collects the flights of one call of planFlights.
	started                                []*flight
	settledCount, refusedCount, staleCount uint64
}

func (t *flightTable) getNextNumber() uint64 {
	return t.oldestNumber + uint64(t.window.GetLength())
}

// getByNumber returns the flight with number, or nil if it has finished.
func (t *flightTable) getByNumber(number uint64) *flight {
	if number < t.oldestNumber || number >= t.getNextNumber() {
		return nil
	}
	return *t.window.Get(int(number - t.oldestNumber))
}

func (t *flightTable) formatID(number uint64) string {
	digits := strconv.FormatUint(number, numberBase)
	return t.idPrefix + strings.Repeat("0", max(numberWidth-len(digits), 0)) + digits
}

// findBySubmissionID returns the flight of a submission, or nil if it is finished or another's.
func (t *flightTable) findBySubmissionID(submissionID string) *flight {
	digits, isOwn := strings.CutPrefix(submissionID, t.idPrefix)
	if !isOwn {
		return nil
	}
	number, err := strconv.ParseUint(digits, numberBase, 64)
	if err != nil {
		return nil
	}
	return t.getByNumber(number)
}

// startFlight plans a fundable cycle for as much of maxAmount as it can carry, and returns that amount.
func (f *Finder) startFlight(cycle *graph.Cycle, maxAmount int64) int64 {
	debtLimit, cashLimit := f.network.GetLimits(cycle)
	risk := f.assessRisk(cycle)
	debtLimit, cashLimit = min(debtLimit, maxAmount, risk.maxAmount), min(cashLimit, risk.cashLimit)
	amount, edges := min(debtLimit, cashLimit), cycle.GetEdges()
	if amount == 0 {
		return 0
	}
	for _, edge := range edges {
		amount = f.debts.getLegLimit(edge, amount)
	}
	started := &flight{number: f.flights.getNextNumber(), amount: amount, legs: make([]flightLeg, len(edges)), startedAtMS: f.nowMS}
	allocations := make([]allocation, 0, len(edges))
	f.schedule.work += legWork * len(edges)
	for hopIndex, index := range edges {
		edge, leg, firstAllocation := f.network.GetEdge(index), &started.legs[hopIndex], len(allocations)
		allocations = f.allocateObligations(allocations, index, amount)
		*leg = flightLeg{payer: edge.GetPayerAccount(), payee: edge.Creditor, edge: index, allocations: allocations[firstAllocation:]}
		if f.network.NeedsCash(cycle, hopIndex) {
			cash := f.network.GetCash(leg.payer)
			leg.cashShare = getShare(amount, cash)
			f.getAccountRecord(leg.payer).inFlight += amount
			if leg.cash, leg.isExposed = amount, risk.exposedHops&(1<<hopIndex) != 0; leg.isExposed {
				cash = f.getExposedCash(leg.payer)
				f.addExposure(leg.payer, amount)
			}
			if amount < debtLimit/dustRatio && amount == cash {
				f.countDust(leg.payer, debtLimit/dustRatio)
			}
		}
		f.getAccountRecord(leg.payer).owed.Add(amount)
		f.setLegHeld(leg, true)
		f.publishLeg(leg)
		f.startProbe(leg.payer, started)
	}
	f.flights.window.Push(started)
	f.flights.count++
	f.flights.started = append(f.flights.started, started)
	return amount
}

// allocateObligations appends the oldest obligations of an edge that sum to amount.
func (f *Finder) allocateObligations(allocations []allocation, edge int32, amount int64) []allocation {
	for index := f.debts.edges.Get(edge).oldest; amount > 0; {
		record := f.debts.obligations.Get(index)
		part := min(amount, record.getFree())
		allocations = append(allocations, allocation{obligation: index, amount: part})
		record.flightCount++
		amount, index = amount-part, record.next
	}
	return allocations
}

// setLegHeld subtracts a leg from the view, or stops doing so. The caller publishes the leg's edge and account.
func (f *Finder) setLegHeld(leg *flightLeg, isHeld bool) {
	if leg.isHeld == isHeld {
		return
	}
	leg.isHeld = isHeld
	sign := int64(-1)
	if isHeld {
		sign = 1
	}
	f.getAccountRecord(leg.payer).held += sign * leg.cash
	for _, part := range leg.allocations {
		f.changeObligation(part.obligation, 0, sign*part.amount)
	}
}

func (f *Finder) publishLeg(leg *flightLeg) {
	f.publishEdge(leg.edge)
	f.updateCash(leg.payer)
}

// finishFlight forgets a flight, and frees whatever it still holds.
func (f *Finder) finishFlight(finished *flight) {
	*f.flights.window.Get(int(finished.number - f.flights.oldestNumber)) = nil
	f.flights.count--
	for index := range finished.legs {
		f.releaseLeg(&finished.legs[index])
		f.finishProbe(finished.legs[index].payer.Participant, finished)
	}
}

// releaseLeg drops a leg's hold and its references to obligations. It is idempotent.
func (f *Finder) releaseLeg(leg *flightLeg) {
	if leg.isExposed {
		f.addExposure(leg.payer, -leg.cash)
	}
	for _, part := range leg.allocations {
		f.getAccountRecord(leg.payer).owed.Add(-part.amount)
	}
	if leg.isHeld || leg.allocations != nil {
		f.getAccountRecord(leg.payer).inFlight -= leg.cash
		leg.isExposed = false
		f.setLegHeld(leg, false)
		f.publishLeg(leg)
	}
	for _, part := range leg.allocations {
		f.debts.obligations.Get(part.obligation).flightCount--
		f.removeIfUnused(part.obligation)
	}
	leg.allocations = nil
}

// buildSubmissions allocates the messages of all of flights together.
func (f *Finder) buildSubmissions(flights []*flight) []*pb.CycleSubmission {
	var legCount, allocationCount int
	for _, planned := range flights {
		for index := range planned.legs {
			legCount++
			allocationCount += len(planned.legs[index].allocations)
		}
	}
	submissions := allocateMessages[pb.CycleSubmission](len(flights))
	legs, allocations := allocateMessages[pb.Leg](legCount), allocateMessages[pb.Allocation](allocationCount)
	for flightIndex, planned := range flights {
		submission := submissions[flightIndex]
		submission.SubmissionId, submission.Amount, submission.NoWait = f.flights.formatID(planned.number), planned.amount, true
		submission.Legs, legs = slices.Clip(legs[:len(planned.legs)]), legs[len(planned.legs):]
		for legIndex, leg := range submission.Legs {
			source := &planned.legs[legIndex]
			leg.Ledger = getLedgerID(source.payer.Ledger)
			leg.Payer, leg.Payee = f.participants.names[source.payer.Participant], f.participants.names[source.payee]
			leg.Allocations, allocations = slices.Clip(allocations[:len(source.allocations)]), allocations[len(source.allocations):]
			for index, part := range source.allocations {
				leg.Allocations[index].ObligationId, leg.Allocations[index].Amount = string(f.debts.getID(part.obligation)), part.amount
			}
		}
	}
	return submissions
}

func allocateMessages[T any](count int) []*T {
	messages, pointers := make([]T, count), make([]*T, count)
	for index := range messages {
		pointers[index] = &messages[index]
	}
	return pointers
}

// ApplyOutcome takes note of a cycle that finished without settling; the finder
// learns of settlements from the ledgers. For a submission that failed without
// an answer, pass a Cycle with only its ID. Cycles of other submitters are ignored.
func (f *Finder) ApplyOutcome(cycle *pb.Cycle) {
	refused := f.flights.findBySubmissionID(cycle.SubmissionId)
	if refused == nil || refused.isRefused || cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED {
		return
	}
	refused.isRefused = true
	f.flights.refusedCount++
	f.flights.refusals.Push(refusal{number: refused.number, releaseAtMS: f.nowMS + refusalHoldMS})
	var blocking *pb.Leg
	if cycle.BlockingLegIndex != nil && int(*cycle.BlockingLegIndex) < len(cycle.Legs) {
		blocking = cycle.Legs[*cycle.BlockingLegIndex]
	}
	switch cycle.Reason {
	case pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE, pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION:
		if f.flights.staleCount++; blocking != nil {
			f.countRetraction(refused, f.internParticipant(newKey(blocking.Payer)))
		}
	case pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT:
		if blocking != nil {
			// The lock record from a slow ledger can arrive after the refusal's hold has ended.
			f.queueLockReport(f.internParticipant(newKey(blocking.Payer)), lockReport{isUnresponsive: true})
		}
	case pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE:
		if blocking != nil {
			f.ledgers[getLedger(blocking.Ledger)].refusedUntilMS = f.nowMS + ledgerRetryMS
			f.updateUsable(getLedger(blocking.Ledger))
		}
	}
}

// expireFlights finishes the flights whose refusal hold or timeout has passed.
func (f *Finder) expireFlights() {
	flights := &f.flights
	for flights.refusals.GetLength() > 0 && flights.refusals.Peek().releaseAtMS <= f.nowMS {
		if refused := flights.getByNumber(flights.refusals.Pop().number); refused != nil {
			f.finishFlight(refused)
		}
	}
	for ; flights.window.GetLength() > 0; flights.oldestNumber++ {
		if oldest := flights.window.Peek(); oldest != nil {
			if f.nowMS < oldest.startedAtMS+f.config.FlightTimeout.Milliseconds() {
				break
			}
			f.finishFlight(oldest)
		}
		flights.window.Pop()
	}
	for index := range f.ledgers {
		if ledger := &f.ledgers[index]; ledger.refusedUntilMS != 0 && ledger.refusedUntilMS <= f.nowMS {
			ledger.refusedUntilMS = 0
			f.updateUsable(graph.Ledger(index))
		}
	}
}
