package finder_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestLeastCapFundsNoCycle(t *testing.T) {
	f := newFixture(t, newConfig())
	f.configureAccount(1, &pb.ConfigureAccountCommand{Participant: "a", EscrowCap: new(int64(swap.LeastEscrowCap))})
	f.postFunded(1, "a", "b", 200)
	f.postFunded(2, "b", "a", 200)
	f.expectCleared(0)
	f.configureAccount(1, &pb.ConfigureAccountCommand{Participant: "a", EscrowCap: new(int64(200))})
	f.expectCleared(400)
}
