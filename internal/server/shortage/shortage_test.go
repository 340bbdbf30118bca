package shortage

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestShortageFollowsAvailableAndReusableMemory(t *testing.T) {
	t.Parallel()
	const machineMiB = 16_000
	root, reporter := fstest.MapFS{}, NewReporter(slog.New(slog.DiscardHandler))
	var ownMiB, recordCount int64
	monitor := &MemoryMonitor{
		Reporter: reporter, Root: root,
		GetResidentBytes: func() int64 { return ownMiB << 20 }, GetStateSize: func() StateSize { return StateSize{RecordCount: recordCount} },
	}
	for _, step := range []struct {
		name                              string
		availableMiB, ownMiB, recordCount int64
		isShort                           bool
	}{
		{"a small node beside other programs", 1500, 100, 0, false},
		{"a large node above its reserve", 4500, 3000, 10e6, false},
		{"below its reserve", 4100, 3100, 11e6, true},
		{"just above its reserve again", 4300, 3100, 11e6, true},
		{"with free slots", 3000, 3100, 10e6, false},
		{"with free slots, below half of its reserve", 2000, 3100, 0, true},
		{"with the slots in use again", 4100, 3100, 11e6, true},
	} {
		ownMiB, recordCount = step.ownMiB, step.recordCount
		root["proc/meminfo"] = &fstest.MapFile{Data: fmt.Appendf(nil, "MemTotal: %d kB\nMemAvailable: %d kB\n", machineMiB<<10, step.availableMiB<<10)}
		_, err := monitor.takeSample()
		require.NoError(t, err)
		if report, _ := reporter.getReport(); len(report.Resources) > 0 != step.isShort || !step.isShort && report.GetSpareMemoryBytes() == 0 {
			t.Errorf("%s: report={%v}, expected is_short=%t", step.name, report, step.isShort)
		}
	}
}

func TestIdleNodeInASmallContainerIsNotShort(t *testing.T) {
	t.Parallel()
	monitor := &MemoryMonitor{
		Reporter: NewReporter(slog.New(slog.DiscardHandler)), GetResidentBytes: func() int64 { return 60 << 20 },
		Root:         fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal: 262144 kB\nMemAvailable: 200000 kB\n")}},
		GetStateSize: func() StateSize { return StateSize{} },
	}
	if _, err := monitor.takeSample(); err != nil || monitor.isShort {
		t.Errorf("is_short=%t and error=%v, expected neither", monitor.isShort, err)
	}
}

var (
	firstReplica  = config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1}
	secondReplica = config.NodeID{Role: config.RoleLedger, Group: 2, Member: 1}
	finder        = config.NodeID{Role: config.RoleFinder, Member: 1}
)

func newTestWatcher(getClient func(config.NodeID) pb.ShortageServiceClient, nodes ...config.Node) *Watcher {
	cluster := &config.Cluster{Nodes: nodes}
	return NewWatcher(func() *config.Cluster { return cluster }, getClient, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
}

func TestDeferredDebtsCountAgainstTheMemoryOfEachHost(t *testing.T) {
	t.Parallel()
	// Each replica needs 40 bytes, and the finder 30 for each ledger.
	for hosts, expected := range map[string][3]bool{"abc": {}, "aac": {false, true, true}, "abb": {false, false, true}, "aaa": {false, true, true}} {
		var nodes []config.Node
		for index, id := range []config.NodeID{firstReplica, secondReplica, finder} {
			nodes = append(nodes, config.Node{ID: id, Address: hosts[index:][:1] + ":1"})
		}
		watcher := newTestWatcher(nil, nodes...)
		watcher.storeReport(finder, &pb.ShortageReport{SpareMemoryBytes: new(int64(70))})
		for _, id := range []config.NodeID{firstReplica, secondReplica} {
			watcher.storeReport(id, &pb.ShortageReport{SpareMemoryBytes: new(int64(70)), DeferredMemoryBytes: 40, DeferredFinderBytes: 30})
		}
		for ledger, isRefused := range expected {
			if cause := watcher.GetCause(uint32(ledger)); strings.Contains(cause.Description, "forward-dated") != isRefused || cause.IsFuture != isRefused {
				t.Errorf("hosts=%s: ledger=%d has cause=%+v, expected is_refused=%t", hosts, ledger, cause, isRefused)
			}
		}
	}
}

func TestFutureShortageSparesOtherLedgersAndYieldsToAPresentOne(t *testing.T) {
	t.Parallel()
	watcher := newTestWatcher(nil, config.Node{ID: firstReplica, Address: "a:1"}, config.Node{ID: secondReplica, Address: "a:2"})
	watcher.storeReport(firstReplica, &pb.ShortageReport{SpareMemoryBytes: new(int64(70)), DeferredMemoryBytes: 100})
	watcher.storeReport(secondReplica, &pb.ShortageReport{SpareMemoryBytes: new(int64(70)), DeferredMemoryBytes: 30})
	if own, other := watcher.GetCause(1), watcher.GetCause(2); !own.IsFuture || other != (Cause{}) {
		t.Errorf("the ledgers have the causes %+v and %+v, expected a future shortage for the first alone", own, other)
	}
	watcher.storeReport(firstReplica, &pb.ShortageReport{SpareMemoryBytes: new(int64(70)), DeferredMemoryBytes: 100, Resources: []string{ResourceDisk}})
	if cause := watcher.GetCause(1); cause.IsFuture || !strings.Contains(cause.Description, ResourceDisk) {
		t.Errorf("cause=%+v, expected a present shortage of disk space", cause)
	}
}

// exitingNode reports a shortage of resource once, and then fails every call.
type exitingNode struct {
	grpc.ClientStream
	resource  string
	hasExited atomic.Bool
}

func (n *exitingNode) WatchShortage(context.Context, *pb.WatchShortageRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[pb.ShortageReport], error) {
	return n, nil
}

func (n *exitingNode) Recv() (*pb.ShortageReport, error) {
	if n.hasExited.Swap(true) {
		return nil, io.ErrUnexpectedEOF
	}
	return &pb.ShortageReport{Resources: []string{n.resource}}, nil
}

func TestBacklogOfAStoppedReplicaRefusesNothing(t *testing.T) {
	t.Parallel()
	node := &exitingNode{resource: ResourceCPU}
	watcher := newTestWatcher(func(config.NodeID) pb.ShortageServiceClient { return node }, config.Node{ID: firstReplica})
	if hasReport := watcher.receiveReports(t.Context(), firstReplica); !hasReport || watcher.GetCause(1) != (Cause{}) {
		t.Errorf("has_report=%t and cause=%+v, expected a report and no cause", hasReport, watcher.GetCause(1))
	}
}

func TestReportOfASilentNodeExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &exitingNode{resource: ResourceDisk}
		watcher := newTestWatcher(func(config.NodeID) pb.ShortageServiceClient { return node }, config.Node{ID: firstReplica})
		go func() { _ = watcher.WatchNodes(t.Context()) }()
		time.Sleep(reportLifetime - retryInterval)
		if own, other := watcher.GetCause(1).Description, watcher.GetCause(2).Description; !strings.Contains(own, ResourceDisk) || other != "" {
			t.Errorf("the ledgers have the causes %q and %q, expected a disk for the first alone", own, other)
		}
		time.Sleep(3 * retryInterval)
		if cause := watcher.GetCause(1).Description; cause != "" {
			t.Errorf("cause=%q, expected none", cause)
		}
	})
}

func TestShortageStopsWritesOnlyIfItsGroupCouldNotServeWithoutTheShortNodes(t *testing.T) {
	t.Parallel()
	reports := map[rune]*pb.ShortageReport{
		'h': {}, 'd': {Resources: []string{ResourceDisk}}, 'm': {Resources: []string{ResourceMemory}}, 'c': {Resources: []string{ResourceCPU}},
	}
	// Each node is healthy, unknown, or short of the resource with its letter.
	for role, cases := range map[config.Role]map[string]bool{
		config.RoleLedger:  {"hhd": false, "hhm": false, "huu": false, "hdd": true, "hdm": true, "hud": true, "hum": true, "hhc": true},
		config.RoleFinder:  {"hm": false, "um": true, "mm": true},
		config.RoleArchive: {"m": false, "d": false},
	} {
		for letters, isRefused := range cases {
			var nodes []config.Node
			for index := range letters {
				nodes = append(nodes, config.Node{ID: config.NodeID{Role: role, Group: 1, Member: uint32(index + 1)}})
			}
			watcher := newTestWatcher(nil, nodes...)
			for index, letter := range letters {
				watcher.storeReport(nodes[index].ID, reports[letter])
			}
			if cause := watcher.GetCause(1).Description; (cause != "") != isRefused {
				t.Errorf("role=%s with nodes=%s has cause=%q, expected is_refused=%t", role, letters, cause, isRefused)
			}
		}
	}
}

func TestDiskReserveFollowsTheSizesOfDiskAndState(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		freeMiB, sizeMiB, stateMiB int64
		wasShort, isShort          bool
	}{
		{0, 0, 0, false, false}, {127, 512, 0, false, true}, {1024, 8192, 0, false, false}, {1024, 8192, 0, true, true},
		{2048, 1 << 20, 0, false, false}, {5000, 1 << 20, 1000, false, true},
	} {
		space := DiskSpace{FreeBytes: testCase.freeMiB << 20, SizeBytes: testCase.sizeMiB << 20}
		if reason := space.DescribeShortage(testCase.stateMiB<<20, testCase.wasShort); (reason != "") != testCase.isShort {
			t.Errorf("%+v: reason=%q", testCase, reason)
		}
	}
}
