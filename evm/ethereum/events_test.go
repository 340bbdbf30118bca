package ethereum_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cervane/cervane/evm/contracts"
	"github.com/cervane/cervane/evm/ethereum/anviltest"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestScanContinuesAfterATimeout(t *testing.T) {
	t.Parallel()
	h := anviltest.Start(t)
	for _, name := range []string{"alice", "bob"} {
		require.NoError(t, h.MineBlocks(t.Context(), 60))
		h.SendDeposit(name, 1)
		h.FinalizeBlocks()
	}
	// Each call times out at its twelfth query.
	var queryCount atomic.Int32
	var cancelCall atomic.Pointer[context.CancelFunc]
	h.OnLogQuery = func(uint64) {
		if queryCount.Add(1)%12 == 0 {
			(*cancelCall.Load())()
		}
	}
	adapter := h.OpenAdapter(0)
	var events []*pb.ChainEvent
	for callCount := 0; len(events) == 0 && callCount < 20; callCount++ {
		ctx, cancel := context.WithCancel(t.Context())
		cancelCall.Store(&cancel)
		events, _ = adapter.ReadEvents(ctx, nil, 10)
		cancel()
	}
	if len(events) != 2 || events[0].Participant != "alice" || events[1].Participant != "bob" {
		t.Errorf("events=%v, expected both deposits", events)
	}
}

// startArbitrumProxy returns the address of a node on which a contract's block.number is far above the chain's own.
func startArbitrumProxy(t *testing.T, h *anviltest.Harness) string {
	const parentOffset = 1_000_000
	target, err := url.Parse(h.Address)
	require.NoError(t, err)
	forwarder, numberPattern := httputil.NewSingleHostReverseProxy(target), regexp.MustCompile(`"number":"(\w+)"`)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if bytes.Contains(body, []byte(hexutil.Encode(contracts.Vault.ABI.Methods["FIRST_BLOCK"].ID))) {
			var query struct{ ID json.RawMessage }
			_ = json.Unmarshal(body, &query)
			fmt.Fprintf(writer, `{"jsonrpc": "2.0", "id": %s, "result": "0x%064x"}`, query.ID, parentOffset+2)
			return
		}
		response := httptest.NewRecorder()
		request.Body = io.NopCloser(bytes.NewReader(body))
		request.Header.Del("Accept-Encoding")
		forwarder.ServeHTTP(response, request)
		_, _ = writer.Write(numberPattern.ReplaceAllFunc(response.Body.Bytes(), func(field []byte) []byte {
			number := hexutil.MustDecodeUint64(string(numberPattern.FindSubmatch(field)[1]))
			return fmt.Appendf(nil, `%s,"l1BlockNumber":"%#x"`, field, number+parentOffset)
		}))
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestEventsAreReadOnAChainWhoseContractsSeeTheParentsBlockNumber(t *testing.T) {
	t.Parallel()
	h := anviltest.Start(t)
	h.SendDeposit("alice", 1)
	h.FinalizeBlocks()
	adapter, err := h.Chain.OpenAdapter(t.Context(), startArbitrumProxy(t, h), h.Attestors[0])
	require.NoError(t, err)
	if events, err := adapter.ReadEvents(t.Context(), nil, 10); len(events) != 1 {
		t.Errorf("events=%v with error=%v, expected the deposit", events, err)
	}
}
