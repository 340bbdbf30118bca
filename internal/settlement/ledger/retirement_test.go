package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) expectRetirementRefused(expected string) {
	f.t.Helper()
	message := f.expectCode(&pb.RetireCommand{}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT).Error.Message
	if !strings.HasSuffix(message, expected) {
		f.t.Fatalf("the retirement has error=%q, expected the suffix %q", message, expected)
	}
}

func TestLedgerIsRetiredOnlyWhenEmpty(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	reserve := withLock(buildLastLeg("cycle", "x", 100))
	f.requireAccepted(reserve)
	f.expectRetirementRefused("has open_obligation_count=2; open_leg_count=1 with escrow_total=100")
	f.requireAccepted(buildClaim("cycle"))
	f.expectRetirementRefused(`has balances, in minor units, of "bob" with 100; open_obligation_count=1`)
	f.requireAccepted(&pb.CancelObligationCommand{Debtor: "alice", Id: "y", RequestId: "cancel"})
	withdrawal := &pb.TransferCommand{Payer: "bob", Payee: swap.Issuer, Amount: 100, RequestId: "withdrawal"}
	f.requireAccepted(withdrawal)
	f.requireAccepted(&pb.RetireCommand{})

	f.restartLedger()
	f.expectCode(buildPost("z", 1, 0), pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER)
	f.expectCode(&pb.TransferCommand{Payer: swap.Issuer, Payee: "bob", Amount: 1, RequestId: "deposit"}, pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER)
	for _, repeated := range []any{&pb.RetireCommand{}, withdrawal, buildPost("x", 100, 0)} {
		if result := f.requireAccepted(repeated); !result.Duplicate {
			t.Errorf("%T{%[1]v} has result={%v}, expected a duplicate", repeated, result)
		}
	}
}

func TestWorkersAcceptNoPostAfterTheRetirementInItsEntry(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.ledger = ledger.New(ledger.Config{ID: 1, LedgerCount: ledgerCount, GetWorkerCount: func(int) int { return 3 }})
	f.requireAccepted(buildPost("x", 1, 0))
	f.requireAccepted(&pb.CancelObligationCommand{Debtor: "alice", Id: "x", RequestId: "cancel"})
	messages := []any{&pb.RetireCommand{}}
	for index := range 5000 {
		messages = append(messages, buildPost(fmt.Sprint(index), 1, 0))
	}
	f.applyEntry(buildRequestAs(machine.RoleGateway, messages[:1]), buildRequestAs(machine.RoleGateway, messages[1:]))
	if status := f.ledger.GetStatus(); status.RetiredAtMs == 0 || status.OpenObligationCount != 0 {
		t.Errorf("status={%v}, expected a retired ledger without obligations", status)
	}
}

func TestEarlierVersionKnowsNoRetirement(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.version = machine.VersionRetirement - 1
	f.expectRetirementRefused("command has no known kind")
}
