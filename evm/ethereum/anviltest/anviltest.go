// Package anviltest is the chaintest.Harness of Anvil. Its adapters reach the chain through a proxy, which can stall
// finality, omit logs and refuse all calls, and which limits the range of a query of logs.
package anviltest

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/cervane/cervane/evm/chain"
	"github.com/cervane/cervane/evm/ethereum"
	"github.com/cervane/cervane/evm/ethereum/anvil"
	"github.com/cervane/cervane/internal/base/require"
)

const maxLogBlocks = 8

// Harness implements chaintest.Harness.
type Harness struct {
	*anvil.Chain
	ProxyAddress string
	// IsDown makes the proxy refuse every call.
	IsDown atomic.Bool
	// OnLogQuery, if not nil, receives the first block of each query of logs. Set it before the first.
	OnLogQuery func(fromBlock uint64)

	t *testing.T
	// stalledBlock is 0 unless finality is stalled.
	stalledBlock   atomic.Uint64
	areLogsOmitted atomic.Bool
}

// GetExecutable skips the test unless CERVANE_ANVIL names Anvil.
func GetExecutable(t *testing.T) string {
	executable := os.Getenv("CERVANE_ANVIL")
	if executable == "" {
		t.Skip("CERVANE_ANVIL is empty; contracts/install-tools.sh installs Anvil")
	}
	return executable
}

// Start returns a chain that ends with the test.
func Start(t *testing.T) *Harness {
	started, err := anvil.Start(t.Context(), GetExecutable(t), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(started.Stop)
	h := &Harness{Chain: started, t: t}
	h.requireCall("evm_setAutomine", false)
	target, err := url.Parse(started.Address)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if h.filterRequest(writer, request) {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	h.ProxyAddress = proxy.URL
	return h
}

// filterRequest answers request, or returns true to have it forwarded.
func (h *Harness) filterRequest(writer http.ResponseWriter, request *http.Request) bool {
	body, _ := io.ReadAll(request.Body)
	var query struct {
		ID     json.RawMessage
		Method string
		Params []struct{ FromBlock, ToBlock hexutil.Uint64 }
	}
	// The parameters of other methods have other types.
	_ = json.Unmarshal(body, &query)
	isLogQuery := query.Method == "eth_getLogs"
	if isLogQuery && h.OnLogQuery != nil {
		h.OnLogQuery(uint64(query.Params[0].FromBlock))
	}
	switch {
	case h.IsDown.Load():
		writer.WriteHeader(http.StatusServiceUnavailable)
	case query.Method == "eth_sendRawTransaction" && exceedsFeeCap(body):
		fmt.Fprintf(writer, `{"jsonrpc": "2.0", "id": %s, "error": {"code": -32000, "message": "tx fee exceeds the configured cap"}}`, query.ID)
	case isLogQuery && query.Params[0].ToBlock-query.Params[0].FromBlock >= maxLogBlocks:
		fmt.Fprintf(writer, `{"jsonrpc": "2.0", "id": %s, "error": {"code": -32005, "message": "the range is too large"}}`, query.ID)
	case isLogQuery && h.areLogsOmitted.Load():
		fmt.Fprintf(writer, `{"jsonrpc": "2.0", "id": %s, "result": []}`, query.ID)
	default:
		if block := h.stalledBlock.Load(); block != 0 {
			body = bytes.ReplaceAll(body, []byte(`"finalized"`), fmt.Appendf(nil, `"%#x"`, block))
		}
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		return true
	}
	return false
}

// exceedsFeeCap applies the default of Geth's --rpc.txfeecap, which Anvil lacks, to the body of eth_sendRawTransaction.
func exceedsFeeCap(body []byte) bool {
	var query struct{ Params [1]hexutil.Bytes }
	var transaction types.Transaction
	return json.Unmarshal(body, &query) == nil && transaction.UnmarshalBinary(query.Params[0]) == nil &&
		transaction.Cost().Cmp(big.NewInt(params.Ether)) > 0
}

func (h *Harness) requireCall(method string, arguments ...any) {
	h.t.Helper()
	require.NoError(h.t, h.CallNode(h.t.Context(), method, arguments...))
}

// OpenAdapter implements chaintest.Harness.
func (h *Harness) OpenAdapter(index int) chain.Adapter {
	vault, err := h.Chain.OpenAdapter(h.t.Context(), h.ProxyAddress, h.Attestors[index])
	require.NoError(h.t, err)
	vault.Signer.ResendInterval = 0
	return vault
}

// NewAddress implements chaintest.Harness.
func (*Harness) NewAddress() string {
	return ethereum.FormatAddress(common.BytesToAddress([]byte(rand.Text())))
}

// ReadBalance implements chaintest.Harness.
func (h *Harness) ReadBalance(address string) int64 {
	balance, err := h.Vault.ReadBalance(&bind.CallOpts{Context: h.t.Context()}, common.HexToAddress(address))
	require.NoError(h.t, err)
	return balance
}

func (h *Harness) sendTransaction(contract *ethereum.Contract, method string, arguments ...any) {
	options := h.Node.NewTransactor(h.t.Context(), h.Depositor)
	options.GasLimit, options.GasFeeCap, options.GasTipCap = 400_000, big.NewInt(10_000*params.GWei), big.NewInt(params.GWei)
	_, err := contract.SendTransaction(options, method, arguments...)
	require.NoError(h.t, err)
}

// SendDeposit implements chaintest.Harness.
func (h *Harness) SendDeposit(participant string, amount int64) {
	h.sendTransaction(h.Vault.Contract, "deposit", []byte(participant), uint64(amount))
}

// SetBlocked implements chaintest.Harness.
func (h *Harness) SetBlocked(address string, isBlocked bool) {
	h.sendTransaction(h.Vault.Token, "setBlocked", common.HexToAddress(address), isBlocked)
	h.MineBlock()
}

// MineBlock implements chaintest.Harness.
func (h *Harness) MineBlock() { require.NoError(h.t, h.MineBlocks(h.t.Context(), 1)) }

// FinalizeBlocks implements chaintest.Harness.
func (h *Harness) FinalizeBlocks() {
	require.NoError(h.t, h.MineBlocks(h.t.Context(), anvil.FinalityDepth+1))
}

// ReplaceBlocks implements chaintest.Harness.
func (h *Harness) ReplaceBlocks(blockCount int) {
	h.DropTransactions()
	h.requireCall("anvil_reorg", blockCount, []any{})
}

// DropTransactions implements chaintest.Harness.
func (h *Harness) DropTransactions() { h.requireCall("anvil_dropAllTransactions") }

// RaiseFees implements chaintest.Harness.
func (h *Harness) RaiseFees() {
	header, err := h.Node.HeaderByNumber(h.t.Context(), nil)
	require.NoError(h.t, err)
	fee := min(4*header.BaseFee.Int64()+10*params.GWei, 400*params.GWei)
	h.requireCall("anvil_setNextBlockBaseFeePerGas", hexutil.Uint64(fee))
	h.MineBlock()
}

// SetStalled implements chaintest.Harness.
func (h *Harness) SetStalled(isStalled bool) {
	latest, err := h.Node.BlockNumber(h.t.Context())
	require.NoError(h.t, err)
	if h.stalledBlock.Store(0); isStalled {
		h.stalledBlock.Store(latest - anvil.FinalityDepth)
	}
}

// SetLogsOmitted implements chaintest.Harness.
func (h *Harness) SetLogsOmitted(isOmitted bool) { h.areLogsOmitted.Store(isOmitted) }
