package driver

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

const (
	// maxWorkerRate is the number of cycles a second that one goroutine and its two streams carry.
	maxWorkerRate = 2500
	// submitDelay lets a cycle's postings reach their ledgers before its submission does, but is too short for the
	// finder to take most of them first.
	submitDelay = 30 * time.Millisecond
	// The scarce and the self-locking participants are few, so their rates do not grow with the load.
	maxScarceRate      = 150
	maxSelfLockingRate = 15
)

var hopCounts = []int{2, 2, 2, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7, 8}

// recentIDs names a recent submission and one of its legs, for look-ups.
type recentIDs struct {
	submissionID string
	leg          *pb.Leg
}

// worker generates a share of the load. Only its own goroutine uses random.
type worker struct {
	*Driver
	ctx       context.Context
	random    *rand.Rand
	writer    *client.Writer
	submitter *client.Submitter
}

func (d *Driver) runWorker(ctx context.Context, index int, rate float64) {
	options := client.PipelineOptions{MaxInFlight: maxInFlight}
	w := &worker{
		Driver: d, ctx: d.actors.ctx, random: rand.New(rand.NewPCG(d.options.Seed, uint64(100+index))),
		writer: d.operator.NewWriter(options), submitter: d.operator.NewSubmitter(options),
	}
	d.actors.Go(func() {
		<-d.actors.ctx.Done()
		w.writer.Close()
		w.submitter.Close()
	})
	start := time.Now()
	for sentCount := 0; sleepUnlessDone(ctx, 5*time.Millisecond) && time.Since(start) < d.options.Duration; {
		dueCount := rate * time.Since(start).Seconds()
		for ; float64(sentCount) < dueCount && time.Since(start) < d.options.Duration; sentCount++ {
			w.sendCycle()
		}
	}
}

func (w *worker) drawChance(probability float64) bool { return w.random.Float64() < probability }

// drawDelay returns up to a third of first_timeout, so that a fault can fall between a request and its repetition.
func (w *worker) drawDelay() time.Duration {
	return time.Duration(w.random.Int64N(w.network.FirstTimeoutMs/3)) * time.Millisecond
}

// drawPayers returns the distinct payers of a cycle, and the number of ledgers that it may use.
func (w *worker) drawPayers() (payers []string, ledgerCount int) {
	rate, ample := float64(w.options.CyclesPerSecond), w.population.ample
	hopCount := hopCounts[w.random.IntN(len(hopCounts))]
	if w.drawChance(min(0.2, maxScarceRate/rate)) {
		for _, index := range w.random.Perm(scarceParticipantCount)[:hopCount] {
			payers = append(payers, w.population.scarce[index].name)
		}
		return payers, min(scarceLedgerCount, len(w.network.Ledgers))
	}
	if w.drawChance(min(0.2, maxSelfLockingRate/rate)) {
		for _, index := range w.random.Perm(len(behaviors))[:1+w.random.IntN(2)] {
			payers = append(payers, w.population.selfLocking[index].name)
		}
	} else if w.drawChance(0.4) {
		payers = append(payers, ample[w.random.IntN(len(ample)/20)])
	}
	for len(payers) < hopCount {
		if payer := ample[w.random.IntN(len(ample))]; !slices.Contains(payers, payer) {
			payers = append(payers, payer)
		}
	}
	return payers, len(w.network.Ledgers)
}

// sendCycle posts a cycle of debts. It submits half of the cycles, and leaves the others to the finder.
func (w *worker) sendCycle() {
	payers, ledgerCount := w.drawPayers()
	submission := &pb.CycleSubmission{
		SubmissionId: w.createID(), Amount: 4 + w.random.Int64N(maxAmount), NoWait: w.drawChance(0.1),
	}
	var ledger uint32
	for index, payer := range payers {
		if index == 0 || !w.drawChance(0.15) { // Keeping the ledger gives a set-off leg.
			ledger = 1 + w.random.Uint32N(uint32(ledgerCount))
		}
		leg := &pb.Leg{Ledger: ledger, Payer: payer, Payee: payers[(index+1)%len(payers)]}
		amounts := []int64{submission.Amount}
		if w.drawChance(0.03) {
			amounts = []int64{submission.Amount / 2, submission.Amount - submission.Amount/2}
		}
		for _, amount := range amounts {
			leg.Allocations = append(leg.Allocations,
				&pb.Allocation{ObligationId: w.postObligation(leg, amount), Amount: amount})
		}
		submission.Legs = append(submission.Legs, leg)
	}
	if w.drawChance(0.1) {
		w.moveFunds(submission.Legs[0])
	}
	if w.drawChance(0.5) {
		w.submitCycle(submission)
	}
}

// postObligation posts a debt for leg, and sometimes amends or cancels it while cycles compete for it.
func (w *worker) postObligation(leg *pb.Leg, amount int64) (id string) {
	id = w.createID()
	w.writeWithRepetitions(newPost(leg.Ledger, leg.Payer, id, leg.Payee, amount))
	var change *pb.Write
	switch {
	case w.drawChance(0.01):
		newAmount := []int64{amount / 2, amount * 2}[w.random.IntN(2)]
		change = &pb.Write{Kind: &pb.Write_Amend{Amend: &pb.AmendObligationRequest{
			Ledger: leg.Ledger, Debtor: leg.Payer, Id: id, Amount: newAmount, RequestId: w.createID(),
		}}}
	case w.drawChance(0.01):
		change = &pb.Write{Kind: &pb.Write_Cancel{
			Cancel: &pb.CancelObligationRequest{Ledger: leg.Ledger, Debtor: leg.Payer, Id: id, RequestId: w.createID()},
		}}
	default:
		return id
	}
	delay := time.Duration(w.random.IntN(400)) * time.Millisecond
	w.scheduleWrite(delay, record.Write, change)
	if w.drawChance(0.3) {
		w.scheduleWrite(delay+w.drawDelay(), record.Write, change)
	}
	return id
}

// moveFunds changes the balance that leg is about to reserve.
func (w *worker) moveFunds(leg *pb.Leg) {
	amount := 1 + w.random.Int64N(maxAmount)
	switch w.random.IntN(3) {
	case 0:
		w.writeWithRepetitions(w.newTransfer(leg.Ledger, leg.Payer, leg.Payee, amount))
	case 1:
		w.writeWithRepetitions(w.newWithdrawal(leg.Ledger, leg.Payer, amount))
	default:
		w.writeWithRepetitions(w.newDeposit(leg.Ledger, leg.Payer, amount))
	}
}

func (w *worker) scheduleWrite(delay time.Duration, label record.Label, write *pb.Write) {
	w.scheduleCall(delay, func() { w.sendWrite(w.ctx, w.writer, label, write, nil) })
}

// writeWithRepetitions sends write. Sometimes it repeats it, at once or later, or reuses its ID with another amount.
func (w *worker) writeWithRepetitions(write *pb.Write) {
	probability := 0.01
	if write.GetPost() == nil {
		probability = 0.1
	}
	var handleReply func(*pb.Error)
	switch {
	case w.drawChance(probability):
		w.scheduleWrite(0, record.Write, write)
	case w.drawChance(probability):
		w.scheduleWrite(w.drawDelay(), record.Write, write)
	case w.drawChance(probability):
		delay := w.drawDelay()
		handleReply = func(apiError *pb.Error) {
			if !apiError.GetRetryable() {
				w.scheduleWrite(delay, record.ConflictingWrite, changeAmount(write))
			}
		}
	}
	w.sendWrite(w.ctx, w.writer, record.Write, write, handleReply)
}

func changeAmount(original *pb.Write) *pb.Write {
	write := proto.CloneOf(original)
	switch kind := write.Kind.(type) {
	case *pb.Write_Post:
		kind.Post.Amount++
	case *pb.Write_Transfer:
		kind.Transfer.Amount++
	case *pb.Write_Deposit:
		kind.Deposit.Amount++
	case *pb.Write_Withdraw:
		kind.Withdraw.Amount++
	}
	return write
}

func (w *worker) scheduleSubmission(
	delay time.Duration, label record.Label, submission *pb.CycleSubmission, handleReply func(*pb.Error),
) {
	w.scheduleCall(delay, func() { w.sendSubmission(w.ctx, w.submitter, label, submission, handleReply) })
}

// submitCycle is like writeWithRepetitions for a cycle. It also submits competing cycles that pay the same obligations.
func (w *worker) submitCycle(submission *pb.CycleSubmission) {
	var handleReply func(*pb.Error)
	switch {
	case w.drawChance(0.02):
		w.scheduleSubmission(submitDelay, record.Submit, submission, nil)
	case w.drawChance(0.04):
		w.scheduleSubmission(submitDelay+w.drawDelay(), record.Submit, submission, nil)
	case w.drawChance(0.02):
		competing := proto.CloneOf(submission)
		competing.SubmissionId = w.createID()
		w.scheduleSubmission(submitDelay, record.Submit, competing, nil)
	case w.drawChance(0.02):
		conflicting, delay := proto.CloneOf(submission), w.drawDelay()
		conflicting.Amount--
		for _, leg := range conflicting.Legs {
			leg.Allocations[0].Amount--
		}
		handleReply = func(apiError *pb.Error) {
			if apiError == nil {
				w.scheduleSubmission(delay, record.ConflictingSubmit, conflicting, nil)
			}
		}
	}
	w.scheduleSubmission(submitDelay, record.Submit, submission, handleReply)
	w.recentIDs.Store(&recentIDs{submission.SubmissionId, submission.Legs[0]})
}
