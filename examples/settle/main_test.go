package main

import (
	"context"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestExampleSettlesCycle(t *testing.T) {
	config, err := clustertest.Start(t, "replica_count=1").NewClientConfig()
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	const expected = "acme paid birch 25000 on ledger 1\n" +
		"birch paid cedar 25000 on ledger 2\n" +
		"cedar paid acme 25000 on ledger 3\n"
	for run := range 2 {
		var output strings.Builder
		if err := settleCycle(ctx, config, &output); err != nil || output.String() != expected {
			t.Fatalf("run %d printed %q and returned %v, expected %q", run, output.String(), err, expected)
		}
	}
}
