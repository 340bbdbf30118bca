package sim

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var shortRetentions = []string{
	"first_timeout=4s", "stagger=1s", "max_stagger=1s", "max_clock_skew=0s", "reveal_margin=0s",
	"lock_timeout=1s", "reservation_timeout=2s", "history_retention=20s", "id_retention=40s",
}

// buildMandate returns commands with one request ID, whose fields differ by isSelfLocking.
func buildMandate(isSelfLocking bool) *pb.LedgerCommand {
	configure := &pb.ConfigureAccountCommand{RequestId: "mandate", Participant: "alice", SelfLocking: &isSelfLocking}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: configure}}
}

func TestUsedIDExpiresOnlyAfterIDRetention(t *testing.T) {
	const step = 24 * time.Hour
	for name, changeClock := range map[string]func(ledger *Ledger){
		"correct clock":      func(*Ledger) {},
		"step while running": func(ledger *Ledger) { ledger.member.wallClockError = step },
		"step at a restart":  func(ledger *Ledger) { ledger.SkewMS += step.Milliseconds() },
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, shortRetentions...)
			ledger := c.GetLedger(1)
			c.Deposit(1, Hop{"alice", 1})
			c.executeAccepted(1, buildMandate(true))
			changeClock(ledger)
			c.RunFor(300 * time.Millisecond)
			ledger.member.wallClockError = 0
			c.RunFor(39 * time.Second)
			rejection := ledger.Execute(machine.RoleGateway, buildMandate(false))[0].Error
			if rejection.GetCode() != pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
				t.Fatalf("a reuse within id_retention has error=%v, expected ID_CONFLICT", rejection)
			}
			c.RunFor(3 * time.Second)
			c.executeAccepted(1, buildMandate(false))
		})
	}
}
