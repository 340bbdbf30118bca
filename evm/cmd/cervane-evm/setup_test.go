package main

import (
	"strings"
	"testing"

	"github.com/cervane/cervane/evm/ethereum/anviltest"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestVaultOfAnotherClusterIsNotBound(t *testing.T) {
	h, ctx := anviltest.Start(t), t.Context()
	f := apitest.StartFixture(t, "ledger_count=2", "replica_count=1", "finder_count=0")
	s := &session{ctx: ctx, api: f.Operator, node: h.Node, ledger: &pb.LedgerDescription{Ledger: 1}}
	require.NoError(t, s.checkVaultUnused(h.Vault))
	for index := range 2 {
		require.NoError(t, h.OpenAdapter(index).StartIncarnation(ctx, 7))
		h.MineBlock()
	}
	if err := s.checkVaultUnused(h.Vault); err == nil || !strings.Contains(err.Error(), "already backs a ledger") {
		t.Errorf("error=%v, expected a refusal", err)
	}
}
