package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	historyClientCount = 6
	initialBalance     = 20
)

var historyAccounts = [3]string{"x", "y", "z"}

// balances is the sequential model of a ledger with three accounts.
type balances [len(historyAccounts)]int64

// accountOperation reads every balance if amount is 0, and is a transfer otherwise.
type accountOperation struct {
	payer, payee int
	amount       int64
}

// accountOutput is all balances after a read, and the payer's alone after a transfer.
type accountOutput struct {
	balances   balances
	isRejected bool
}

var accountModel = porcupine.Model{
	Init: func() any { return balances{initialBalance, initialBalance, initialBalance} },
	Step: func(state, input, output any) (bool, any) {
		current, operation, actual := state.(balances), input.(accountOperation), output.(accountOutput)
		var expected accountOutput
		switch {
		case operation.amount == 0:
			expected.balances = current
		case operation.amount > current[operation.payer]:
			expected.isRejected = true
		default:
			current[operation.payer] -= operation.amount
			current[operation.payee] += operation.amount
			expected.balances[operation.payer] = current[operation.payer]
		}
		return actual == expected, current
	},
}

// history records operations. The SDK retries each with the same ID until it has
// an answer, so the check also covers a retry that applies twice.
type history struct {
	start      time.Time
	mutex      sync.Mutex
	operations []porcupine.Operation
}

func (h *history) getOperationCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.operations)
}

func (h *history) runClient(ctx, stopCtx context.Context, c *client.Client, clientID int) error {
	random := rand.New(rand.NewPCG(1, uint64(clientID)))
	for sequence := 0; stopCtx.Err() == nil; sequence++ {
		var operation accountOperation
		// Half of the clients only read, so reads continue while writes are stalled.
		if clientID < historyClientCount/2 {
			operation.payer, operation.amount = random.IntN(3), 1+random.Int64N(initialBalance)
			operation.payee = (operation.payer + 1 + random.IntN(2)) % 3
		}
		callTime := time.Since(h.start)
		output, err := performOperation(ctx, c, operation, fmt.Sprintf("%d/%d", clientID, sequence))
		if err != nil {
			return err
		}
		h.mutex.Lock()
		h.operations = append(h.operations, porcupine.Operation{
			ClientId: clientID, Input: operation, Output: output, Call: int64(callTime),
			Return: int64(time.Since(h.start)),
		})
		h.mutex.Unlock()
		// Pacing keeps the history short enough for the checker.
		time.Sleep(2 * time.Millisecond)
	}
	return nil
}

func performOperation(
	ctx context.Context, c *client.Client, operation accountOperation, requestID string,
) (output accountOutput, err error) {
	if operation.amount == 0 {
		// One page of one ledger is one read. The issuer's account is its first.
		page, err := c.ListAccounts(ctx, &pb.ListAccountsRequest{Ledger: 1})
		for index := 1; index < len(page.GetAccounts()); index++ {
			output.balances[index-1] = page.Accounts[index].Balance
		}
		return output, err
	}
	result, err := c.Transfer(ctx, &pb.TransferRequest{
		Ledger: 1, Payer: historyAccounts[operation.payer], Payee: historyAccounts[operation.payee],
		Amount: operation.amount, RequestId: requestID,
	})
	if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS {
		return accountOutput{isRejected: true}, nil
	}
	output.balances[operation.payer] = result.GetAccount().GetBalance()
	return output, err
}

func TestLedgerIsLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "ledger_count=1", "finder_count=0", "gateway_count=2")
	for _, account := range historyAccounts {
		f.ApplyWrites(t, apitest.NewDeposit(1, account, account, initialBalance))
	}
	recorded := &history{start: time.Now()}
	stopCtx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for clientID := range historyClientCount {
		c := f.NewGatewayClient(t, clientID%2)
		clients.Go(func() {
			if err := recorded.runClient(t.Context(), stopCtx, c, clientID); err != nil {
				t.Errorf("client %d: %v", clientID, err)
			}
		})
	}
	for _, step := range historyFaults {
		_, endFault := f.InjectFault(step.fault)
		if step.keepsQuorum {
			recorded.waitForWrites(t)
		}
		endFault()
		f.RequireReady()
		recorded.waitForWrites(t)
	}
	stopClients()
	clients.Wait()

	t.Logf("checking %d operations", recorded.getOperationCount())
	verdict := porcupine.CheckOperationsTimeout(accountModel, recorded.operations, clustertest.WaitTimeout)
	if verdict != porcupine.Ok {
		t.Fatalf("the verdict is %s, expected %s", verdict, porcupine.Ok)
	}
	// Negative control: a final read that returns a state which the ledger has left.
	end := int64(time.Since(recorded.start))
	staleRead := porcupine.Operation{Input: accountOperation{}, Call: end, Return: end + 1}
	staleRead.Output = recorded.findEarlierState(t, f.Operator)
	if porcupine.CheckOperations(accountModel, append(recorded.operations, staleRead)) {
		t.Errorf("the checker accepts the stale read %v", staleRead.Output)
	}
}

var historyFaults = []struct {
	fault       fault.Fault
	keepsQuorum bool
}{
	{fault.Fault{Action: fault.ActionKill, Target: "ledger/1/leader"}, true},
	{fault.Fault{Action: fault.ActionPause, Target: "ledger/1/leader"}, true},
	{fault.Fault{Action: fault.ActionPartition, Target: "ledger/1/leader"}, true},
	{fault.Fault{Action: fault.ActionPartitionInbound, Target: "ledger/1/leader"}, true},
	{fault.Fault{Action: fault.ActionPartitionOutbound, Target: "ledger/1/leader"}, true},
	{fault.Fault{Action: fault.ActionDuplicate, Target: "gateway", Percent: 50}, true},
	{fault.Fault{Action: fault.ActionRollback, Target: "ledger/1/leader", ValueMS: 200}, true},
	{fault.Fault{Action: fault.ActionWipe, Target: "ledger/1/leader"}, true},
	{fault.Fault{Action: fault.ActionKill, Target: "gateway"}, false},
	{fault.Fault{Action: fault.ActionKill, Target: "ledger/1"}, false},
}

// waitForWrites returns when 50 more transfers have been answered.
func (h *history) waitForWrites(t *testing.T) {
	t.Helper()
	firstIndex := h.getOperationCount()
	clustertest.WaitUntil(t, func() error {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		writeCount := 0
		for _, operation := range h.operations[firstIndex:] {
			if operation.Input.(accountOperation).amount > 0 {
				writeCount++
			}
		}
		if writeCount < 50 {
			return fmt.Errorf("%d transfers were answered, expected 50", writeCount)
		}
		return nil
	})
}

// findEarlierState returns the output of a recorded read that differs from the present state.
func (h *history) findEarlierState(t *testing.T, c *client.Client) accountOutput {
	t.Helper()
	present, err := performOperation(apitest.NewTestContext(t), c, accountOperation{}, "")
	require.NoError(t, err)
	for _, operation := range h.operations {
		if operation.Input.(accountOperation).amount == 0 && operation.Output != present {
			return operation.Output.(accountOutput)
		}
	}
	t.Fatalf("every read returned %v", present)
	return present
}
