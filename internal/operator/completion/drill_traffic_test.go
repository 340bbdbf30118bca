package completion_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// drillStep is one request, which its sender repeats after the loss.
type drillStep struct {
	write *pb.Write
	move  *pb.MoveFundsRequest
	// submission is a client's cycle.
	submission *pb.CycleSubmission
	// isFromMember is true if the payer of write, a transfer, sends it with its own token.
	isFromMember bool
}

// drillRing is the history of one cycle among members of its own, which have no funds to spare.
type drillRing struct {
	name     string
	random   *rand.Rand
	members  []string
	steps    []drillStep
	duration time.Duration
	// fundedStepCount steps precede the last post.
	fundedStepCount int
	// sentCount steps were sent before the loss.
	sentCount int
	// results describes the last repetition.
	results []string
}

func (r *drillRing) addMember() string {
	r.members = append(r.members, fmt.Sprintf("%s-member-%c", r.name, 'a'+len(r.members)))
	return r.members[len(r.members)-1]
}

func (r *drillRing) newRequestID() string { return fmt.Sprint(r.name, "-request-", len(r.steps)) }

func (r *drillRing) addWrite(write *pb.Write) { r.steps = append(r.steps, drillStep{write: write}) }

func (r *drillRing) addDeposit(ledger uint32, member string, amount int64) {
	r.addWrite(&pb.Write{Kind: &pb.Write_Deposit{
		Deposit: &pb.FundsRequest{Ledger: ledger, Participant: member, Amount: amount, RequestId: r.newRequestID()},
	}})
}

func (r *drillRing) addPost(post *pb.PostObligationRequest) {
	r.addWrite(&pb.Write{Kind: &pb.Write_Post{Post: post}})
}

func (r *drillRing) addTransfer(ledger uint32, payer, payee string) {
	// A transfer opens no account.
	r.addWrite(&pb.Write{Kind: &pb.Write_Settings{Settings: &pb.UpdateAccountSettingsRequest{
		Ledger: ledger, Participant: payee, RequestId: r.newRequestID(), Settings: &pb.AccountSettings{CashReserve: new(int64(0))},
	}}})
	transfer := &pb.TransferRequest{Ledger: ledger, Payer: payer, Payee: payee, Amount: amount, RequestId: r.newRequestID()}
	r.steps = append(r.steps, drillStep{write: &pb.Write{Kind: &pb.Write_Transfer{Transfer: transfer}}, isFromMember: r.random.IntN(2) == 0})
}

// addFunding gives payer the amount of its leg. A move or a trade takes it from intactLedger, which loses no data.
func (r *drillRing) addFunding(ledger, intactLedger uint32, payer string) {
	source, kind := r.addMember(), r.random.IntN(8)
	if kind == 0 || kind >= 6 && ledger == intactLedger {
		r.addDeposit(ledger, payer, amount)
		return
	}
	r.addDeposit(ledger, source, amount)
	debt := &pb.PostObligationRequest{Ledger: ledger, Debtor: source, Id: "funding", Creditor: payer, Amount: amount, Urgent: kind == 4}
	switch kind {
	case 1:
		r.addTransfer(ledger, source, payer)
	case 2:
		between := r.addMember()
		r.addTransfer(ledger, source, between)
		r.addTransfer(ledger, between, payer)
	case 3, 4:
		// The ledger pays an urgent debt by itself, and the runbook repeats that as a payment.
		r.addPost(debt)
		r.addWrite(&pb.Write{Kind: &pb.Write_Pay{
			Pay: &pb.PayObligationRequest{Ledger: ledger, Debtor: source, Id: debt.Id, Amount: amount, RequestId: r.newRequestID()},
		}})
	case 5:
		r.addDeposit(ledger, payer, amount)
		withdrawal := &pb.WithdrawalRequest{Ledger: ledger, Participant: payer, Amount: amount, RequestId: r.newRequestID(), Beneficiary: "bank"}
		r.addWrite(&pb.Write{Kind: &pb.Write_RequestWithdrawal{RequestWithdrawal: withdrawal}})
		r.addWrite(&pb.Write{Kind: &pb.Write_DecideWithdrawal{DecideWithdrawal: &pb.DecideWithdrawalRequest{
			Ledger: ledger, Participant: payer, Id: withdrawal.RequestId, State: pb.WithdrawalVoided, RequestId: r.newRequestID(),
		}}})
	case 6:
		r.addDeposit(intactLedger, payer, amount)
		for _, trade := range []*pb.PostTradeRequest{
			{Id: "trade", Party: payer, Counterparty: source, PayLedger: intactLedger, PayAmount: amount, ReceiveLedger: ledger, ReceiveAmount: amount},
			{Id: "trade", Party: source, Counterparty: payer, PayLedger: ledger, PayAmount: amount, ReceiveLedger: intactLedger, ReceiveAmount: amount},
		} {
			r.addWrite(&pb.Write{Kind: &pb.Write_PostTrade{PostTrade: trade}})
		}
	case 7:
		r.addDeposit(intactLedger, payer, amount)
		for _, provided := range []uint32{ledger, intactLedger} {
			r.addWrite(&pb.Write{Kind: &pb.Write_Settings{Settings: &pb.UpdateAccountSettingsRequest{
				Ledger: provided, Participant: source, RequestId: r.newRequestID(), Settings: &pb.AccountSettings{ProviderLimit: new(int64(amount))},
			}}})
		}
		r.steps = append(r.steps, drillStep{move: &pb.MoveFundsRequest{
			Participant: payer, FromLedger: intactLedger, ToLedger: ledger, Amount: amount, RequestId: r.newRequestID(),
		}})
	}
}

// addDebt posts the debt of leg, and returns the write that makes it payable, if it needs one.
func (r *drillRing) addDebt(leg *pb.Leg) *pb.Write {
	post := &pb.PostObligationRequest{Ledger: leg.Ledger, Debtor: leg.Payer, Id: r.name, Creditor: leg.Payee, Amount: amount}
	r.addPost(post)
	amendment := &pb.AmendObligationRequest{Ledger: leg.Ledger, Debtor: leg.Payer, Id: post.Id, RequestId: "amendment"}
	switch kind := r.random.IntN(6); kind {
	case 0, 1:
		party := []string{leg.Payer, leg.Payee}[kind]
		buildHold := func(isRelease bool) *pb.Write {
			return &pb.Write{Kind: &pb.Write_Hold{Hold: &pb.HoldObligationRequest{
				Ledger: leg.Ledger, Debtor: leg.Payer, Id: post.Id, Party: party, Release: isRelease, RequestId: r.newRequestID(),
			}}}
		}
		r.addWrite(buildHold(false))
		return buildHold(true)
	case 2:
		post.Amount, amendment.Amount = amount-1, amount
	case 3:
		post.ValueDate, amendment.ValueDate = time.Now().AddDate(0, 1, 0).Format(time.DateOnly), time.Now().AddDate(0, 0, -2).Format(time.DateOnly)
	case 4:
		return &pb.Write{Kind: &pb.Write_Confirm{Confirm: &pb.ConfirmObligationRequest{
			Ledger: leg.Ledger, Debtor: leg.Payer, Id: post.Id, Creditor: leg.Payee, Amount: amount, RequestId: "confirmation",
		}}}
	default:
		return nil
	}
	return &pb.Write{Kind: &pb.Write_Amend{Amend: amendment}}
}

// planRing returns a ring with a leg on intactLedger. Its last debt is posted last, so the finder nets the whole amount at once.
func planRing(name string, random *rand.Rand, intactLedger uint32, isSubmitted bool) *drillRing {
	r, submission := &drillRing{name: name, random: random}, &pb.CycleSubmission{SubmissionId: name, Amount: amount}
	for range 2 + random.IntN(3) {
		submission.Legs = append(submission.Legs, &pb.Leg{
			Ledger: 1 + random.Uint32N(drillLedgerCount), Payer: r.addMember(), Allocations: []*pb.Allocation{{ObligationId: name, Amount: amount}},
		})
	}
	legs, last := submission.Legs, submission.Legs[len(submission.Legs)-1]
	last.Ledger = intactLedger
	var changes []*pb.Write
	for index, leg := range legs {
		if leg.Payee = legs[(index+1)%len(legs)].Payer; leg != last {
			changes = append(changes, r.addDebt(leg))
		}
	}
	for _, leg := range legs {
		r.addFunding(leg.Ledger, intactLedger, leg.Payer)
	}
	for _, change := range changes {
		if change != nil {
			r.addWrite(change)
		}
	}
	r.fundedStepCount, r.duration = len(r.steps), drillDuration/2+time.Duration(random.Int64N(int64(drillDuration/2)))
	r.addPost(&pb.PostObligationRequest{Ledger: last.Ledger, Debtor: last.Payer, Id: name, Creditor: last.Payee, Amount: amount})
	if isSubmitted {
		r.steps = append(r.steps, drillStep{submission: submission})
	}
	return r
}

// sendSteps continues until stepCount steps are sent, or ctx ends.
func (r *drillRing) sendSteps(ctx context.Context, d *drill, stepCount int) {
	for _, step := range r.steps[r.sentCount:stepCount] {
		if !wait.SleepUnlessDone(ctx, time.Duration(r.random.Int64N(2*int64(r.duration)/int64(len(r.steps))))) {
			return
		}
		r.sentCount++
		// A request that fails only keeps its ring from settling.
		_ = d.sendStep(ctx, step)
	}
}

func (d *drill) sendStep(ctx context.Context, step drillStep) (err error) {
	switch {
	case step.move != nil:
		_, err = d.sender.MoveFunds(ctx, step.move)
	case step.submission != nil:
		_, err = d.sender.SubmitCycle(ctx, step.submission)
	case step.isFromMember:
		member := d.newClient(func(config *client.Config) { config.Token = d.IssueParticipantToken(step.write.GetTransfer().Payer) })
		defer member.Close()
		_, err = member.Transfer(ctx, step.write.GetTransfer())
	default:
		var response *pb.WriteBatchResponse
		response, err = d.sender.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{step.write}})
		if err == nil && response.Results[0].Error != nil {
			err = response.Results[0].Error
		}
	}
	return err
}

// repeatWrites sends the ring's writes again, in their order.
func (r *drillRing) repeatWrites(ctx context.Context, d *drill) {
	r.results = nil
	for _, step := range r.steps[:r.sentCount] {
		if step.write != nil {
			r.results = append(r.results, fmt.Sprintf("write={%v} err=%v", step.write, d.sendStep(ctx, step)))
		}
	}
}
