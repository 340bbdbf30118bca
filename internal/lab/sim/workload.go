package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const maxDebt = 100

// workload plays the clients, and sends their ledger commands itself. It reports to the auditor what
// they are told. Balances are scarce, so cycles contend and go stale.
type workload struct {
	caller
	participants []string
	// silentParticipant locks for itself and never does; any other one that locks for itself is honest.
	silentParticipant string
	requestCount      int
	// pendingCount is the number of writes without an answer.
	pendingCount int
}

func startWorkload(w *world) *workload {
	l := &workload{caller: caller{w.newProcess("clients"), machine.RoleGateway}}
	w.onLegEvent = func(_ uint32, event *pb.LegEvent) { l.runAgents(event) }
	for index := range 4 + w.random.IntN(6) {
		participant := fmt.Sprint("p", index)
		l.participants = append(l.participants, participant)
		isSelfLocking := index > 0 && w.drawPercent(15)
		if isSelfLocking && w.drawPercent(40) {
			l.silentParticipant = participant
			w.auditor.ObserveDeviation(participant)
		}
		for ledger := uint32(1); int(ledger) <= len(w.ledgers); ledger++ {
			l.transferFunds(ledger, swap.Issuer, participant, maxDebt+w.random.Int64N(2*maxDebt))
			if isSelfLocking {
				configure := &pb.ConfigureAccountCommand{
					RequestId: l.newID(), Participant: participant, SelfLocking: new(true),
				}
				command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: configure}}
				l.writeCommand(ledger, command, func(*pb.Error) {})
			}
		}
	}
	for range 6 + w.random.IntN(10) {
		l.runAfter(w.drawDuration(time.Second, loadDuration), func() {
			for range 1 + w.random.IntN(8) {
				l.postRing()
			}
		})
	}
	for range w.random.IntN(30) {
		l.runAfter(w.drawDuration(time.Second, loadDuration), l.moveFunds)
	}
	for range w.random.IntN(4) {
		l.runAfter(w.drawDuration(time.Second, loadDuration), l.postDoubtfulDebts)
	}
	l.runEvery(outcomePollInterval, w.pollOutcomes)
	return l
}

func (l *workload) newID() string {
	l.requestCount++
	return fmt.Sprint("r", l.requestCount)
}

// writeCommand repeats command until it is answered, and gives done its rejection or nil.
func (l *workload) writeCommand(ledger uint32, command *pb.LedgerCommand, done func(rejection *pb.Error)) {
	l.writeRequest(ledger, pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{command}}), done)
}

// writeRequest is writeCommand for a request with one write.
func (l *workload) writeRequest(ledger uint32, payload []byte, done func(rejection *pb.Error)) {
	w := l.world
	l.pendingCount++
	w.ledgers[ledger-1].submitCommand(l.caller, payload, false, func(response []byte) {
		l.pendingCount--
		if response == nil {
			l.writeRequest(ledger, payload, done)
		} else if results := decodeMessage[pb.LedgerResponse](w, response).GetResults(); len(results) > 0 {
			done(results[0].GetError())
		} else {
			done(nil)
		}
	})
}

func (l *workload) transferFunds(ledger uint32, payer, payee string, amount int64) {
	id := l.newID()
	newCommand := func(amount int64) *pb.LedgerCommand {
		return &pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{
			Transfer: &pb.TransferCommand{RequestId: id, Payer: payer, Payee: payee, Amount: amount},
		}}
	}
	l.writeCommand(ledger, newCommand(amount), func(rejection *pb.Error) {
		if rejection == nil {
			l.world.auditor.ObserveTransfer(ledger, id, payer, payee, amount)
			l.reuseID(ledger, newCommand(amount+1))
		}
	})
}

// reuseID sometimes sends changed, which has the ID of an acknowledged command.
func (l *workload) reuseID(ledger uint32, changed *pb.LedgerCommand) {
	if !l.world.drawPercent(10) {
		return
	}
	l.runAfter(l.world.drawDuration(0, 5*time.Second), func() {
		l.writeCommand(ledger, changed, func(rejection *pb.Error) {
			if rejection.GetCode() != pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
				l.world.failRun("S7", "ledger=%d answers the reused ID of %v with %v, expected ID_CONFLICT",
					ledger, changed, rejection)
			}
		})
	})
}

func (l *workload) drawLedger() uint32 { return uint32(1 + l.world.random.IntN(len(l.world.ledgers))) }

func (l *workload) drawParticipants(count int) []string {
	shuffled := slices.Clone(l.participants)
	l.world.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled[:min(count, len(shuffled))]
}

// moveFunds makes a deposit, a withdrawal or a payment, reserved funds or not.
func (l *workload) moveFunds() {
	parties := l.drawParticipants(2)
	if choice := l.world.random.IntN(3); choice < len(parties) {
		parties[choice] = swap.Issuer
	}
	l.transferFunds(l.drawLedger(), parties[0], parties[1], 1+l.world.random.Int64N(2*maxDebt))
}

// postRing posts a closed chain of debts, and may then submit its cycle itself.
func (l *workload) postRing() {
	w := l.world
	payers := l.drawParticipants(swap.MinHops + w.random.IntN(w.maxHopCount-swap.MinHops+1))
	submission := &pb.CycleSubmission{
		SubmissionId: l.newID(), Amount: 1 + w.random.Int64N(maxDebt), NoWait: w.drawPercent(20),
	}
	unansweredCount := len(payers)
	for index, payer := range payers {
		leg := &pb.Leg{
			Ledger: l.drawLedger(), Payer: payer, Payee: payers[(index+1)%len(payers)],
			Allocations: []*pb.Allocation{{ObligationId: l.newID(), Amount: submission.Amount}},
		}
		submission.Legs = append(submission.Legs, leg)
		l.postDebt(leg, submission.Amount+int64(w.random.IntN(2))*w.random.Int64N(maxDebt), func() {
			unansweredCount--
			if unansweredCount == 0 && !w.isDraining && (len(w.finders) == 0 || w.drawPercent(40)) {
				l.submitCycle(submission)
			}
		})
	}
}

func (l *workload) postDebt(leg *pb.Leg, amount int64, done func()) {
	w, id := l.world, leg.GetAllocations()[0].GetObligationId()
	post := wire.Post{Debtor: leg.GetPayer(), ID: id, Creditor: leg.GetPayee(), Amount: amount}
	l.writePost(leg.GetLedger(), post, func(rejection *pb.Error) {
		if rejection != nil {
			w.failRun("S7", "ledger=%d rejects the new obligation id=%s: %v", leg.GetLedger(), id, rejection)
		}
		w.auditor.ObservePost(leg.GetLedger(), leg.GetPayer(), id, leg.GetPayee(), amount)
		changed := post.BuildMessage()
		changed.Amount++
		l.reuseID(leg.GetLedger(), &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: changed}})
		if w.drawPercent(10) {
			l.runAfter(w.drawDuration(0, time.Second), func() { l.changeDebt(leg.GetLedger(), leg.GetPayer(), id) })
		}
		done()
	})
}

func (l *workload) changeDebt(ledger uint32, debtor, id string) {
	w := l.world
	if w.drawPercent(50) {
		cancel := &pb.CancelObligationCommand{RequestId: l.newID(), Debtor: debtor, Id: id}
		l.writeCommand(ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_CancelObligation{CancelObligation: cancel}},
			func(rejection *pb.Error) {
				if rejection == nil {
					w.auditor.ObserveCancellation(ledger, debtor, id)
				}
			})
		return
	}
	amend := &pb.AmendCommand{RequestId: l.newID(), Debtor: debtor, Id: id, Amount: 1 + w.random.Int64N(2*maxDebt)}
	l.writeCommand(ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Amend{Amend: amend}}, func(rejection *pb.Error) {
		if rejection == nil {
			w.auditor.ObserveAmendment(ledger, debtor, id, amend.GetAmount())
		}
	})
}

// runAgents lets participants react to a leg's event: honest ones lock their
// legs, and any one may claim, with a secret that is public or wrong, early or late.
func (l *workload) runAgents(event *pb.LegEvent) {
	w, terms, status := l.world, event.GetTerms(), event.GetStatus()
	sendLater := func(maxDelay time.Duration, ledger uint32, command *pb.LedgerCommand) {
		l.runAfter(w.drawDuration(0, maxDelay), func() { l.writeCommand(ledger, command, func(*pb.Error) {}) })
	}
	if payer := event.GetLeg().GetPayer(); status.GetAwaitsPayer() && payer != l.silentParticipant {
		lock := &pb.LockCommand{
			Hashlock: terms.GetHashlock(), LegIndex: status.GetLegIndex(), Payer: payer,
			SubmissionId: terms.GetSubmissionId(),
		}
		sendLater(w.settings.LockTimeout*5/4, event.GetLeg().GetLedger(),
			&pb.LedgerCommand{Kind: &pb.LedgerCommand_Lock{Lock: lock}})
	}
	if w.drawPercent(5) {
		claim := &pb.ClaimCommand{Secret: event.GetSecret(), SubmissionId: terms.GetSubmissionId()}
		if len(claim.Secret) == 0 {
			claim.Secret = terms.GetHashlock()
		}
		sendLater(2*w.settings.FirstTimeout, drawElement(w, terms.GetLedgers()),
			&pb.LedgerCommand{Kind: &pb.LedgerCommand_Claim{Claim: claim}})
	}
}
