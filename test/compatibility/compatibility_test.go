// Package compatibility_test checks that data directories written by earlier
// versions still open, whole. The archives in testdata are never regenerated.
package compatibility_test

import (
	"archive/zip"
	"cmp"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestStoredClustersOpen(t *testing.T) {
	for _, path := range listArchives(t, "testdata/*.zip") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := extractArchive(t, path)
			operator := clustertest.StartInDirectory(t, directory, settings...).NewOperatorClient()

			expected := &pb.LedgerQueryResult{}
			expectedCycles := &pb.CycleBatch{}
			readMessage(t, filepath.Join(directory, expectedStateFile), expected)
			readMessage(t, filepath.Join(directory, expectedCyclesFile), expectedCycles)
			// Format 1 listed closed obligations by ID. Open ones have closed_at_ms=0 and keep their order.
			slices.SortStableFunc(expected.Obligations, func(left, right *pb.Obligation) int {
				return cmp.Or(cmp.Compare(left.Ledger, right.Ledger), cmp.Compare(left.ClosedAtMs, right.ClosedAtMs))
			})
			// The traffic is sent again first: a forgotten ID would apply twice and change the state.
			sendTraffic(t, operator)
			actual, actualCycles := readState(t, operator)
			if !proto.Equal(actual, expected) {
				t.Errorf("state={%v}, expected {%v}", actual, expected)
			}
			if !proto.Equal(actualCycles, expectedCycles) {
				t.Errorf("cycles={%v}, expected {%v}", actualCycles, expectedCycles)
			}
			if cycle := settleRound(t, operator, "after-upgrade"); cycle.Status != pb.CycleStatus_CYCLE_STATUS_SETTLED {
				t.Errorf("new cycle={%v}, expected SETTLED", cycle)
			}
		})
	}
}

func listArchives(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("pattern=%s has archives=%v and error=%v, expected at least one archive", pattern, paths, err)
	}
	return paths
}

// extractArchive returns a cluster directory. An archive holds no keys, so it gets a new authority.
func extractArchive(t *testing.T, path string) string {
	archive := requireValue(zip.OpenReader(path))(t)
	defer archive.Close()
	directory := t.TempDir()
	if err := os.CopyFS(directory, archive); err != nil {
		t.Fatal(err)
	}
	requireValue(auth.CreateAuthority(filepath.Join(directory, "credentials")))(t)
	return directory
}

func readMessage(t *testing.T, path string, message proto.Message) {
	if err := proto.Unmarshal(requireValue(os.ReadFile(path))(t), message); err != nil {
		t.Fatal(err)
	}
}

// readState returns every account, obligation and cycle, and one statement.
func readState(t *testing.T, operator *client.Client) (*pb.LedgerQueryResult, *pb.CycleBatch) {
	ctx := t.Context()
	state := &pb.LedgerQueryResult{
		Accounts:    collectItems(t, operator.IterateAccounts(ctx, &pb.ListAccountsRequest{})),
		Obligations: collectItems(t, operator.IterateObligations(ctx, &pb.ListObligationsRequest{})),
		Statement: requireValue(operator.GetStatement(ctx, &pb.GetStatementRequest{
			Ledger: 1, Participant: "a", Limit: 1000,
		}))(t).Statement,
	}
	return state, &pb.CycleBatch{Cycles: collectItems(t, operator.IterateCycles(ctx, &pb.ListCyclesRequest{}))}
}

func collectItems[T any](t *testing.T, items iter.Seq2[T, error]) (collected []T) {
	for item, err := range items {
		collected = append(collected, requireValue(item, err)(t))
	}
	return collected
}

// requireValue returns a function that fails its test if err is not nil, and otherwise returns value.
func requireValue[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
