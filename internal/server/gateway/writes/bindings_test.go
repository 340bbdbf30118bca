package writes_test

import (
	"errors"
	"log/slog"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// interleavingSession calls beforeWrite after a call's checks, and before its write.
type interleavingSession struct {
	access.Session
	beforeWrite func()
}

func (s interleavingSession) GetRevocationSequence(uint32) uint64 {
	s.beforeWrite()
	return 0
}

// startBindableCluster returns a function that binds one vault to a ledger of a new cluster.
func startBindableCluster(t *testing.T) (bindVault func(ledger uint32, beforeWrite func()) error) {
	ctx, keyDirectory := apitest.NewTestContext(t), t.TempDir()
	require.NoError(t, auth.CreateTokenKeys(keyDirectory))
	issuer, err := auth.LoadTokenIssuer(keyDirectory)
	require.NoError(t, err)
	settings, err := config.NewSettings("ledger_count=2")
	require.NoError(t, err)
	ledgers := make([]*replica.Client, 2)
	for index := range ledgers {
		ledgers[index] = grouptest.StartSingleMemberGroup(t, "ledger", ledger.New(ledger.Config{ID: uint32(index + 1), LedgerCount: 2}))
		require.NoError(t, apitest.GetError(ledgers[index].WaitForVersion(ctx)))
	}
	g, err := gateway.New(gateway.Config{
		DataDirectory: t.TempDir(), Cluster: &config.Cluster{ID: "cluster", Settings: settings}, TokenIssuer: issuer,
		GetSettings: func() *config.Settings { return &settings }, ReadLedgerCount: func() int { return 2 },
		Ledgers: ledgers, Shards: []*replica.Client{grouptest.StartRegistryGroup(t).Client},
		Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
	})
	require.NoError(t, err)
	return func(number uint32, beforeWrite func()) error {
		caller := &access.Caller{
			Claims: auth.Claims{Scope: auth.ScopeOperator, Subject: "olga"}, Session: interleavingSession{beforeWrite: sync.OnceFunc(beforeWrite)},
		}
		vault := &pb.Vault{Id: "v", Attestors: []string{"a", "b", "c"}, AddressPattern: "0x.*", MinPayout: 1}
		return apitest.GetError(g.BindVault(access.WithCaller(ctx, caller), &pb.BindVaultRequest{Ledger: number, Vault: vault, RequestId: "bind"}))
	}
}

func TestSimultaneousBindingsOfOneVaultBackOneLedger(t *testing.T) {
	t.Parallel()
	bindVault := startBindableCluster(t)
	var secondError error
	hasInterleaved := false
	firstError := bindVault(1, func() { secondError, hasInterleaved = bindVault(2, func() {}), true })
	switch {
	case !hasInterleaved:
		t.Fatalf("the first call has error=%v and has_interleaved=false, expected true", firstError)
	case firstError == nil && secondError == nil:
		t.Fatal("the vault backs both ledgers")
	case firstError != nil && secondError != nil:
		t.Fatal(errors.Join(firstError, secondError))
	}
	apitest.ExpectError(t, bindVault(1, func() {}), apierror.InvalidArgument, "already backs ledger=2")
	require.NoError(t, bindVault(2, func() {}))
}
