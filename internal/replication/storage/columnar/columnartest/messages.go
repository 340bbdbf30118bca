package columnartest

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const startMS = 1_800_000_000_000

// Messages holds what the nodes exchange about some cycles of three legs.
type Messages struct {
	Posts, Commands, Submissions, Update, Outcomes []byte
}

// BuildMessages returns the same messages for the same arguments. Each cycle has one leg in Commands.
func BuildMessages(seed uint64, cycleCount int) (messages Messages) {
	random, update := rand.New(rand.NewPCG(seed, 0)), &pb.DriverUpdate{}
	messages.Posts = wire.StartClientWrites(nil, wire.BatchHeader{RevocationSequence: 3}, wire.Actor{Subject: "operator"})
	var claims, submissions []byte
	for index := range cycleCount {
		secret := sha256.Sum256(fmt.Append(nil, seed, index))
		outcome := wire.Outcome{
			Submission: wire.Submission{ID: fmt.Sprint("finder/epoch/", 100_000+index), Amount: 1 + random.Int64N(1<<28), HopCount: 3},
			Hashlock:   sha256.Sum256(secret[:]), Status: pb.CycleStatus_CYCLE_STATUS_SETTLED, BlockingLeg: wire.NoLeg,
			SubmittedAtMS: startMS, FinishedAtMS: startMS + 300, FirstTimeoutMS: startMS + 30_000, StaggerMS: 30_000,
		}
		for legIndex := range outcome.GetLegs() {
			outcome.Legs[legIndex] = wire.Leg{Payer: fmt.Sprintf("p%06d", 977*random.IntN(100)), Ledger: uint8(1 + legIndex)}
		}
		submissions = wire.AppendSubmission(submissions, &outcome.Submission)
		terms := wire.Terms{
			Hashlock: outcome.Hashlock, SubmissionID: outcome.ID, Amount: outcome.Amount, FirstTimeoutMS: outcome.FirstTimeoutMS,
			StaggerMS: outcome.StaggerMS, LeaseUntilMS: outcome.FirstTimeoutMS, Ledgers: [8]uint8{1, 2, 3}, HopCount: 3,
		}
		reserve := wire.Command{Kind: wire.CommandReserve, Terms: terms, Payer: outcome.Legs[0].Payer, Payee: outcome.Legs[1].Payer}
		messages.Commands = wire.AppendCommand(messages.Commands, &reserve)
		claims = wire.AppendCommand(claims, &wire.Command{Kind: wire.CommandClaim, Terms: terms, Secret: secret, NotAfterMS: startMS})
		update.Reveals, update.RevealAllocations = append(update.Reveals, uint64(index)<<8), append(update.RevealAllocations, 3)
		for legIndex := range outcome.GetLegs() {
			leg, id := &outcome.Legs[legIndex], fmt.Sprint("invoice-", 500_000+3*index+legIndex)
			leg.Allocations = wire.AppendAllocation(nil, id, outcome.Amount)
			update.RevealAllocations = append(append(update.RevealAllocations, byte(len(leg.Allocations))), leg.Allocations...)
			post := wire.Post{Debtor: leg.Payer, ID: id, Creditor: outcome.GetPayee(legIndex), Amount: outcome.Amount}
			if index%10 == 0 {
				post.Attributes = wire.Attributes{ValueDate: 20_000, DueAtMS: startMS, Reference: "rent"}
			}
			messages.Posts = wire.AppendPost(messages.Posts, &post)
		}
		messages.Outcomes = wire.AppendOutcome(messages.Outcomes, &outcome)
	}
	messages.Commands = append(messages.Commands, claims[1:]...)
	messages.Submissions = pb.Encode(&pb.CoordinatorRequest{SubmissionBatch: submissions})
	messages.Update = pb.Encode(&pb.CoordinatorRequest{DriverUpdate: update})
	return messages
}
