package attestor_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	operationCount = flag.Int("operation-count", 1000, "the least number of final deposits and accepted withdrawals under faults")
	seed           = flag.Uint64("seed", 1, "the seed of the traffic and of the faults")
)

const operationsPerRound = 40

// traffic keeps its own account of what the members have withdrawn.
type traffic struct {
	*fixture
	random                 *rand.Rand
	members, recipients    []string
	withdrawn, received    map[string]int64
	withdrawalCount, round int
	stopAttestors          [3]func()
}

func (r *traffic) sendRound() {
	r.round++
	writes := make([]*pb.Write, operationsPerRound)
	for index := range writes {
		r.chain.SendDeposit(r.members[r.random.IntN(len(r.members))], 100+r.random.Int64N(900))
		writes[index] = &pb.Write{Kind: &pb.Write_RequestWithdrawal{RequestWithdrawal: &pb.WithdrawalRequest{
			Ledger: 1, Participant: r.members[r.random.IntN(len(r.members))], Amount: 1 + r.random.Int64N(300),
			RequestId: fmt.Sprint(r.round, "-", index), Beneficiary: r.recipients[r.random.IntN(len(r.recipients))],
		}}}
	}
	r.chain.MineBlock()
	var response *pb.WriteBatchResponse
	clustertest.WaitUntil(r.t, func() (err error) {
		response, err = r.Operator.WriteBatch(r.t.Context(), &pb.WriteBatchRequest{Writes: writes})
		if slices.ContainsFunc(response.GetResults(), func(result *pb.WriteResult) bool { return !client.IsVerdict(result.Error) }) {
			return errors.New("a withdrawal has no verdict")
		}
		return err
	})
	for index, result := range response.Results {
		if request := writes[index].GetRequestWithdrawal(); result.Error == nil {
			r.withdrawn[request.Participant] += request.Amount
			r.received[request.Beneficiary] += request.Amount
			r.withdrawalCount++
		} else if result.Error.Code != pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS {
			r.t.Fatalf("withdrawal={%v} has error=%v", request, result.Error)
		}
	}
}

// listFaults returns faults that each last for at least a round.
func (r *traffic) listFaults() []func() {
	killNodes := func(target string) func() {
		return func() {
			_, end := r.InjectFault(fault.Fault{Action: fault.ActionKill, Target: target})
			r.sendRound()
			end()
			r.RequireReady()
		}
	}
	return []func(){
		func() { r.sendRound(); r.chain.ReplaceBlocks(1 + r.random.IntN(3)) },
		func() { r.sendRound(); r.chain.DropTransactions() },
		func() { r.sendRound(); r.chain.RaiseFees() },
		func() {
			index := r.random.IntN(3)
			r.stopAttestors[index]()
			r.sendRound()
			r.stopAttestors[index] = r.startAttestor(index)
		},
		func() {
			r.chain.SetStalled(true)
			r.sendRound()
			r.chain.FinalizeBlocks()
			r.sendRound()
			r.chain.SetStalled(false)
		},
		func() {
			r.chain.IsDown.Store(true)
			r.sendRound()
			r.settleCycle()
			r.chain.IsDown.Store(false)
		},
		killNodes("ledger/1/leader"), killNodes("archive"),
	}
}

// settleCycle has the finder settle a cycle that pays cash on the backed ledger, and waits for it.
func (r *traffic) settleCycle() {
	id := fmt.Sprint("cycle-", r.round)
	r.ApplyWrites(r.t, apitest.NewDeposit(2, "bob", id, 1), apitest.NewPost(1, "alice", id, "bob", 1), apitest.NewPost(2, "bob", id, "alice", 1))
	clustertest.WaitUntil(r.t, func() error {
		debt, err := r.Operator.GetObligation(r.t.Context(), &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: id})
		if debt.GetSettled() != 1 {
			return errors.Join(err, fmt.Errorf("obligation={%v}, expected it to be settled", debt))
		}
		return nil
	})
}

func (r *traffic) countOperations() int {
	events, err := r.chain.Vault.ReadEvents(r.t.Context(), nil, 100**operationCount)
	require.NoError(r.t, err)
	return r.withdrawalCount + len(slices.DeleteFunc(events, func(event *pb.ChainEvent) bool { return event.Deposit == 0 }))
}

func TestDepositsAndWithdrawalsReconcileUnderFaults(t *testing.T) {
	t.Parallel()
	r := &traffic{fixture: startFixture(t), random: rand.New(rand.NewPCG(*seed, 0)), withdrawn: map[string]int64{}, received: map[string]int64{}}
	for index := range 20 {
		r.members, r.recipients = append(r.members, fmt.Sprint("member-", index)), append(r.recipients, r.chain.NewAddress())
	}
	r.AddMembers(t, r.members...)
	for index := range r.stopAttestors {
		r.stopAttestors[index] = r.startAttestor(index)
	}
	r.chain.SendDeposit("alice", 1_000_000)
	r.mineUntil(func() error { return r.checkBalance("alice", 1_000_000) })
	for faults := r.listFaults(); r.countOperations() < *operationCount; {
		for _, index := range r.random.Perm(len(faults)) {
			faults[index]()
		}
	}
	r.chain.FinalizeBlocks()
	r.mineUntil(r.checkDrained)

	events, err := r.chain.Vault.ReadEvents(t.Context(), nil, 100**operationCount)
	require.NoError(t, err)
	deposited := map[string]int64{}
	for _, event := range events {
		deposited[event.Participant] += event.Deposit
	}
	expectedHoldings := deposited["alice"]
	for index, member := range r.members {
		require.NoError(t, r.checkBalance(member, deposited[member]-r.withdrawn[member]))
		expectedHoldings += deposited[member] - r.withdrawn[member]
		if recipient := r.recipients[index]; r.chain.ReadBalance(recipient) != r.received[recipient] {
			t.Errorf("address=%s has balance=%d, expected %d", recipient, r.chain.ReadBalance(recipient), r.received[recipient])
		}
	}
	pending, err := r.Operator.ListWithdrawals(t.Context(), &pb.ListWithdrawalsRequest{})
	require.NoError(t, err)
	holdings, violations := r.chain.ReadBalance(r.chain.Vault.Address.Hex()), r.listViolations()
	if holdings != expectedHoldings || len(violations) > 0 || len(pending.Withdrawals) > 0 || r.withdrawalCount == 0 {
		t.Errorf("holdings=%d, violations=%q and pending=%v after withdrawal_count=%d; expected holdings=%d",
			holdings, violations, pending.Withdrawals, r.withdrawalCount, expectedHoldings)
	}
	t.Logf("operation_count=%d withdrawal_count=%d round_count=%d", r.countOperations(), r.withdrawalCount, r.round)
}
