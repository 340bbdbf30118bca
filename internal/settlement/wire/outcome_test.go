package wire

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestExpiredRecordHasNoOutcomeAndNoError(t *testing.T) {
	reader := NewOutcomeReader(nil)
	reader.SetOffset(100)
	if isRead := reader.ReadOutcome(&Outcome{}); isRead || reader.GetError() != nil {
		t.Errorf("is_read=%t with error=%v, expected no outcome and no error", isRead, reader.GetError())
	}
}

func drawOutcome(random *rand.Rand) Outcome {
	drawText := func() string { return strings.Repeat("x", random.IntN(1+[]int{0, 8, 128}[random.IntN(3)])) }
	drawInt := func() int64 { return random.Int64() >> random.IntN(80) }
	outcome := Outcome{
		Submission:          Submission{ID: drawText(), Amount: drawInt(), HopCount: uint8(random.IntN(swap.MaxHops + 1))},
		Hashlock:            sha256.Sum256([]byte(drawText())),
		SupersededHashlocks: bytes.Repeat([]byte{0xa5}, swap.SecretSize*random.IntN(3)),
		FirstTimeoutMS:      drawInt(), StaggerMS: drawInt(), SubmittedAtMS: drawInt(), FinishedAtMS: drawInt(),
		Status: pb.CycleStatus(random.IntN(6)), Reason: pb.RefusalReason(random.IntN(3)),
		BlockingLeg: int8(random.IntN(3) - 1), SetOffLegs: uint8(random.Uint32()),
	}
	for index := range outcome.GetLegs() {
		leg := Leg{Payer: drawText(), Ledger: uint8(random.IntN(MaxLedgers))}
		for range []int{0, 1, 3, 400}[random.IntN(4)] {
			id := drawText()
			if random.IntN(10) == 0 {
				id = swap.GetAllocationID(&pb.Allocation{Purpose: &pb.LegPurpose{TradeId: id}})
			}
			leg.Allocations = AppendAllocation(leg.Allocations, id, drawInt())
		}
		outcome.Legs[index] = leg
	}
	return outcome
}

func TestCycleFieldEqualsTheEncodingOfTheRenderedCycle(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var renderer Renderer
	for range 2000 {
		outcome := drawOutcome(random)
		expected, _ := pb.AppendField([]byte("prefix"), 1, renderer.RenderCycle(&outcome))
		if encoded := AppendCycleField([]byte("prefix"), 1, &outcome); !bytes.Equal(encoded, expected) {
			t.Fatalf("outcome %+v has the encoding %x, expected %x", outcome, encoded, expected)
		}
	}
}
