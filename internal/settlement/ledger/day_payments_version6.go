package ledger

import (
	"fmt"
	"math"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// This file applies the payments of a close in entries up to version 6, for which a gateway listed the debts.
const (
	// maxUnlistedPayments bounds the payments of such debts in one command.
	maxUnlistedPayments = 10_000
	// maxCutOffPasses bounds how often a cut-off spends one debtor's funds, which may circulate.
	maxCutOffPasses = 16
	// cutOffReadFactor multiplies maxDueReads for a cut-off, which pays only once for each date.
	cutOffReadFactor = 5
)

// maxDueReads bounds the pairs and obligations that one command reads to find such debts, which take about 10 ms.
// Every command of a plan may read the same ones again. Only tests change it.
var maxDueReads = 20_000

// payListedDebts pays each debt as far as its debtor's free funds reach.
func (l *Ledger) payListedDebts(command *pb.PayDueCommand) *pb.LedgerResult {
	// From version 4 on, a restored ledger is skipped like any other that only an operator resumes.
	if l.paymentsSuspended && l.version < machine.VersionOrderedClosePayments || l.isPausedOnlyByBackup() {
		return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"ledger=%d is paused by a backup or a restore", l.config.ID)
	}
	result := &pb.DayResult{}
	if day := l.days.FindDay(command.Date); day.GetPhase() != pb.DayBegun || !day.PayDue || l.paused {
		return &pb.LedgerResult{Day: result}
	}
	if l.version >= machine.VersionCloseDebtQueue && l.hasUnmarkedDueObligations() {
		return l.newUnmarkedDueRejection()
	}
	if l.version >= machine.VersionOrderedClosePayments {
		defer l.setActor(l.actor)
		l.setActor(wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, swap.CloseOperator, ""))
	}
	isSkipped, payer := map[string]bool{}, newDuePayer(l, command.Date, maxDueReads)
	for index, debt := range command.Debts {
		if isSkipped[debt.Debtor] {
			continue
		}
		if l.version >= machine.VersionOrderedClosePayments && index < len(command.PrecedingIds) &&
			l.findDueObligation(debt.Debtor, command.PrecedingIds[index], command.Date) != nil {
			isSkipped[debt.Debtor], result.SkippedDebtors = true, append(result.SkippedDebtors, debt.Debtor)
			continue
		}
		target := l.findDueObligation(debt.Debtor, debt.ObligationId, command.Date)
		if target == nil {
			continue
		}
		if l.version >= machine.VersionCloseDebtQueue && !payer.payOlderDebts(target.debtor, target.sequence) {
			isSkipped[debt.Debtor], result.SkippedDebtors = true, append(result.SkippedDebtors, debt.Debtor)
			continue
		}
		payer.payDebt(debt.ObligationId, target)
	}
	result.PaidCount = uint32(len(payer.payees))
	return &pb.LedgerResult{Day: result}
}

// payBeforeCutOff pays the debts that were posted, released or funded after the last plan of the close of date.
// It returns a rejection if the cut-off must be retried. A backup captures again after a cut-off, so it delays none.
func (l *Ledger) payBeforeCutOff(date uint32) *pb.LedgerResult {
	if l.isPausedByOperator() {
		return nil
	}
	if l.hasUnmarkedDueObligations() {
		return l.newUnmarkedDueRejection()
	}
	defer l.setActor(l.actor)
	l.setActor(wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, swap.CloseOperator, ""))
	payer, passCounts := newDuePayer(l, date, cutOffReadFactor*maxDueReads), map[int32]int{}
	spendFunds := func(debtor int32) {
		if paidCount := len(payer.payees); passCounts[debtor] < maxCutOffPasses && paidCount < maxUnlistedPayments {
			if payer.payOlderDebts(debtor, math.MaxUint64); len(payer.payees) > paidCount {
				passCounts[debtor]++
			}
		}
	}
	for debtor := range int32(l.accounts.getCount()) {
		spendFunds(debtor)
	}
	for index := 0; index < len(payer.payees); index++ {
		spendFunds(payer.payees[index])
	}
	return nil
}

func (l *Ledger) newUnmarkedDueRejection() *pb.LedgerResult {
	return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"ledger=%d has yet to mark some obligations as due", l.config.ID)
}

// duePayer makes the payments of one command of the close of date.
type duePayer struct {
	ledger *Ledger
	date   uint32
	// queues has, for each debtor, the oldest remaining nettable obligation of each pair, ordered by sequence.
	queues map[int32]*timerHeap
	// payees has the creditor of each payment.
	payees        []int32
	unlistedCount int
	// readCount omits empty pairs, because replicas remove them at different times.
	readCount, maxReadCount int
}

func newDuePayer(l *Ledger, date uint32, maxReadCount int) *duePayer {
	return &duePayer{ledger: l, date: date, queues: map[int32]*timerHeap{}, maxReadCount: maxReadCount}
}

func (p *duePayer) getFreeFunds(number int32) int64 {
	source := p.ledger.accounts.records.Get(number)
	return source.balance - source.reserved
}

// payDebt reports whether it has paid any part of target, a result of findDueObligation for id.
func (p *duePayer) payDebt(id string, target *obligation) bool {
	l, amount := p.ledger, min(target.getFreeAmount(), p.getFreeFunds(target.debtor))
	if amount <= 0 {
		return false
	}
	// An ordinary payment has an ID and a stored request, so a restore can repeat it.
	debtor := l.accounts.getName(target.debtor)
	payment := &pb.PayObligationCommand{
		RequestId: l.choosePaymentID(debtor, target), Debtor: debtor, Id: id, Amount: amount, Operator: swap.CloseOperator,
	}
	kind := &pb.LedgerCommand_PayObligation{PayObligation: payment}
	if l.applyCommand(machine.RoleGateway, &pb.LedgerCommand{Kind: kind}).Error != nil {
		return false
	}
	p.payees = append(p.payees, target.creditor)
	return true
}

// payOlderDebts pays the due debts of debtor with a sequence below endSequence, oldest first. It returns false if it
// leaves one of them unpaid although debtor has free funds. At maxReadCount it finds none, so the plan's order applies.
func (p *duePayer) payOlderDebts(debtor int32, endSequence uint64) bool {
	for l := p.ledger; p.getFreeFunds(debtor) > 0 && p.readCount < p.maxReadCount; {
		queue := p.getQueue(debtor)
		if p.readCount >= p.maxReadCount || queue.Len() == 0 || (*queue)[0].sequence >= endSequence {
			break
		}
		oldest := obligationRef{l.getDebts(debtor), (*queue)[0].index}
		if !l.isPayableInClose(oldest, p.date) {
			queue.popTimer()
			p.readCount++
			pairIndex := oldest.debts.pairs.findIndex(debtor, oldest.getRecord().creditor)
			oldest.debts.pushNextNettable(queue, oldest.debts.pairs.records.Get(pairIndex), oldest.index)
			continue
		}
		id := strings.Clone(oldest.getRecord().getID(oldest.getText()))
		if p.unlistedCount == maxUnlistedPayments || !p.payDebt(id, oldest.modifyRecord()) {
			return false
		}
		p.unlistedCount++
	}
	return true
}

// getQueue reads each pair of debtor at its first call. No obligation becomes nettable or is freed during a command.
// The result is incomplete, and must not be used, once readCount has reached maxReadCount.
func (p *duePayer) getQueue(debtor int32) *timerHeap {
	if queue := p.queues[debtor]; queue != nil {
		return queue
	}
	queue, debts := &timerHeap{}, p.ledger.getDebts(debtor)
	for index := debts.getDebtor(debtor).pairs.getFirst(); index != compact.None && p.readCount < p.maxReadCount; {
		owner := debts.pairs.records.Get(index)
		if !owner.isEmpty() {
			p.readCount++
		}
		if p.ledger.canPayInClose(debtor, owner.accounts[sideCreditor]) {
			debts.pushNextNettable(queue, owner, compact.None)
		}
		index = owner.links[sideDebtor].next
	}
	p.queues[debtor] = queue
	return queue
}

// pushNextNettable adds to queue the result of findNext for the nettable tree of owner and index, if there is one.
func (d *debtPartition) pushNextNettable(queue *timerHeap, owner *pair, index int32) {
	if next := d.obligations.findNext(owner.nettableRoot, index); next != compact.None {
		queue.pushTimer(timer{sequence: d.obligations.records.Get(next).sequence, index: next})
	}
}

// findDueObligation returns nil unless the close of date may pay a part of the obligation. It pays what a cycle could
// have taken: nothing that is held or not yet due, and nothing for a suspended party or a debtor without a mandate.
func (l *Ledger) findDueObligation(debtorName, id string, date uint32) *obligation {
	found, target := l.findChangeable(debtorName, id)
	if target == nil || !l.isPayableInClose(found, date) {
		return nil
	}
	return target
}

func (l *Ledger) isPayableInClose(debt obligationRef, date uint32) bool {
	source := debt.getRecord()
	dueAtMS := source.getAttributes(debt.getText()).DueAtMS
	return source.getNettableAmount() != 0 && l.canPayInClose(source.debtor, source.creditor) &&
		(l.version < machine.VersionOrderedClosePayments || dueAtMS <= l.timeMS && dueAtMS < (int64(date)+1)*swap.DayMS)
}

func (l *Ledger) canPayInClose(debtor, creditor int32) bool {
	payer := l.accounts.records.Get(debtor)
	return !payer.suspended && !payer.selfLocking && !l.accounts.records.Get(creditor).suspended
}

// choosePaymentID returns a request ID in the scope of debtor. From version 4 on, it is one that debtor has not used.
func (l *Ledger) choosePaymentID(debtor string, target *obligation) string {
	firstID := fmt.Sprintf("close-%d-%d-%d-%d", l.config.ID, l.cursor, target.sequence, target.settled)
	id := firstID
	for suffix := 1; l.version >= machine.VersionOrderedClosePayments; suffix++ {
		if _, isUsed := l.history.GetID(machine.NewIDKey(idRequest, debtor, id)); !isUsed {
			break
		}
		id = fmt.Sprintf("%s-%d", firstID, suffix)
	}
	return id
}
