package ledger

import (
	"fmt"
	"math"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/timers"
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
	if l.version >= machine.VersionCloseDebtQueue && l.getAllDebts().HasUnmarkedDue(l.timeMS) {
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
		if l.version >= machine.VersionCloseDebtQueue && !payer.payOlderDebts(target.GetDebtor(), target.GetSequence()) {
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
	if l.getAllDebts().HasUnmarkedDue(l.timeMS) {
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
	for debtor := range int32(l.accounts.GetCount()) {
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
	queues map[int32]*timers.Heap
	// payees has the creditor of each payment.
	payees        []int32
	unlistedCount int
	// readCount omits empty pairs, because replicas remove them at different times.
	readCount, maxReadCount int
}

func newDuePayer(l *Ledger, date uint32, maxReadCount int) *duePayer {
	return &duePayer{ledger: l, date: date, queues: map[int32]*timers.Heap{}, maxReadCount: maxReadCount}
}

// payDebt reports whether it has paid any part of target, a result of findDueObligation for id.
func (p *duePayer) payDebt(id string, target *debts.Obligation) bool {
	l := p.ledger
	amount := min(target.GetFreeAmount(), l.accounts.GetAccount(target.GetDebtor()).GetFreeFunds())
	if amount <= 0 {
		return false
	}
	// An ordinary payment has an ID and a stored request, so a restore can repeat it.
	debtor := l.accounts.GetName(target.GetDebtor())
	payment := &pb.PayObligationCommand{
		RequestId: l.choosePaymentID(debtor, target), Debtor: debtor, Id: id, Amount: amount, Operator: swap.CloseOperator,
	}
	kind := &pb.LedgerCommand_PayObligation{PayObligation: payment}
	if l.applyCommand(machine.RoleGateway, &pb.LedgerCommand{Kind: kind}).Error != nil {
		return false
	}
	p.payees = append(p.payees, target.GetCreditor())
	return true
}

// payOlderDebts pays the due debts of debtor with a sequence below endSequence, oldest first. It returns false if it
// leaves one of them unpaid although debtor has free funds. At maxReadCount it finds none, so the plan's order applies.
func (p *duePayer) payOlderDebts(debtor int32, endSequence uint64) bool {
	for l := p.ledger; l.accounts.GetAccount(debtor).GetFreeFunds() > 0 && p.readCount < p.maxReadCount; {
		queue := p.getQueue(debtor)
		if p.readCount >= p.maxReadCount || queue.Len() == 0 || (*queue)[0].Sequence >= endSequence {
			break
		}
		oldest := l.getDebts(debtor).GetObligation((*queue)[0].Index)
		if !l.isPayableInClose(oldest, p.date) {
			queue.PopTimer()
			p.readCount++
			partition := l.getDebts(debtor)
			owner := partition.GetPair(partition.FindPair(debtor, oldest.GetRecord().GetCreditor()))
			pushNextNettable(queue, partition, owner, oldest.GetIndex())
			continue
		}
		id := strings.Clone(oldest.GetID())
		if p.unlistedCount == maxUnlistedPayments || !p.payDebt(id, oldest.GetRecord()) {
			return false
		}
		p.unlistedCount++
	}
	return true
}

// getQueue reads each pair of debtor at its first call. No obligation becomes nettable or is freed during a command.
// The result is incomplete, and must not be used, once readCount has reached maxReadCount.
func (p *duePayer) getQueue(debtor int32) *timers.Heap {
	if queue := p.queues[debtor]; queue != nil {
		return queue
	}
	queue, partition := &timers.Heap{}, p.ledger.getDebts(debtor)
	for owner := range partition.ListPairs(debtor) {
		if p.readCount >= p.maxReadCount {
			break
		}
		if !owner.IsEmpty() {
			p.readCount++
		}
		if p.ledger.canPayInClose(debtor, owner.GetParty(debts.SideCreditor)) {
			pushNextNettable(queue, partition, owner, compact.None)
		}
	}
	p.queues[debtor] = queue
	return queue
}

// pushNextNettable adds to queue the result of FindNextNettable, if there is one.
func pushNextNettable(queue *timers.Heap, partition *debts.Partition, owner *debts.Pair, index int32) {
	if next := partition.FindNextNettable(owner, index); next != compact.None {
		queue.PushTimer(timers.Timer{Sequence: partition.GetObligation(next).GetRecord().GetSequence(), Index: next})
	}
}

// findDueObligation returns nil unless the close of date may pay a part of the obligation. It pays what a cycle could
// have taken: nothing that is held or not yet due, and nothing for a suspended party or a debtor without a mandate.
func (l *Ledger) findDueObligation(debtorName, id string, date uint32) *debts.Obligation {
	found, target := l.findChangeable(debtorName, id)
	if target == nil || !l.isPayableInClose(found, date) {
		return nil
	}
	return target
}

func (l *Ledger) isPayableInClose(debt debts.Ref, date uint32) bool {
	source := debt.GetRecord()
	dueAtMS := debt.GetAttributes().DueAtMS
	return source.GetNettableAmount() != 0 && l.canPayInClose(source.GetDebtor(), source.GetCreditor()) &&
		(l.version < machine.VersionOrderedClosePayments || dueAtMS <= l.timeMS && dueAtMS < (int64(date)+1)*swap.DayMS)
}

func (l *Ledger) canPayInClose(debtor, creditor int32) bool {
	payer := l.accounts.GetAccount(debtor)
	return !payer.IsSuspended() && !payer.IsSelfLocking() && !l.accounts.GetAccount(creditor).IsSuspended()
}

// choosePaymentID returns a request ID in the scope of debtor. From version 4 on, it is one that debtor has not used.
func (l *Ledger) choosePaymentID(debtor string, target *debts.Obligation) string {
	firstID := fmt.Sprintf("close-%d-%d-%d-%d", l.config.ID, l.cursor, target.GetSequence(), target.GetSettled())
	id := firstID
	for suffix := 1; l.version >= machine.VersionOrderedClosePayments; suffix++ {
		if _, isUsed := l.history.GetID(machine.NewIDKey(idRequest, debtor, id)); !isUsed {
			break
		}
		id = fmt.Sprintf("%s-%d", firstID, suffix)
	}
	return id
}
