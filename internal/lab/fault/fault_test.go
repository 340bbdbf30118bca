package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// fakeCluster has member 2 of each group as its leader, and member 1 as a deposed one.
type fakeCluster struct {
	directory string

	mutex     sync.Mutex
	states    map[string]*State
	stopCount map[string]int
}

func createController(t *testing.T) (*Controller, *fakeCluster) {
	t.Helper()
	settings, err := config.NewSettings("ledger_count=2")
	if err != nil {
		t.Fatal(err)
	}
	fake := &fakeCluster{directory: t.TempDir(), states: map[string]*State{}, stopCount: map[string]int{}}
	for _, id := range settings.ListNodeIDs() {
		fake.states[id.String()] = NewState()
	}
	return NewController(settings, fake, fake), fake
}

func (f *fakeCluster) GetNodeStatuses(_ context.Context, ids []config.NodeID) map[config.NodeID]*pb.NodeStatus {
	statuses := map[config.NodeID]*pb.NodeStatus{}
	for _, id := range ids {
		statuses[id] = &pb.NodeStatus{Leader: id.Member <= 2, Term: uint64(id.Member)}
	}
	return statuses
}

func (f *fakeCluster) SetFaultState(_ context.Context, id config.NodeID, state *pb.FaultState) error {
	f.states[id.String()].Set(state)
	return nil
}

func (f *fakeCluster) StopProcess(id config.NodeID, _ bool) func() {
	f.addStopCount(id.String(), 1)
	return func() { f.addStopCount(id.String(), -1) }
}

func (f *fakeCluster) addStopCount(name string, change int) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stopCount[name] += change
	return f.stopCount[name]
}

func (f *fakeCluster) PauseProcess(config.NodeID) func() { return func() {} }

func (f *fakeCluster) GetDataDirectory(id config.NodeID) string {
	return filepath.Join(f.directory, id.String(), "data")
}

func (f *fakeCluster) GetRecordPath(id config.NodeID) string {
	return filepath.Join(f.directory, id.String()+".record")
}

func startFault(t *testing.T, controller *Controller, fault Fault) Injection {
	t.Helper()
	injection, err := controller.StartFault(t.Context(), fault)
	if err != nil {
		t.Fatal(err)
	}
	return injection
}

func TestTargetsResolveToNodes(t *testing.T) {
	testCases := []struct {
		action           Action
		target, expected string
	}{
		{action: ActionPause, target: "ledger/2/leader", expected: "[ledger-2-2]"},
		{action: ActionPause, target: "ledger/2/follower", expected: "[ledger-2-3]"},
		{action: ActionPause, target: "ledger/1", expected: "[ledger-1-1 ledger-1-2 ledger-1-3]"},
		{action: ActionPause, target: "ledger-1-3", expected: "[ledger-1-3]"},
		{action: ActionPause, target: "coordinator/leader", expected: "[coordinator-1-2]"},
		{action: ActionPause, target: "coordinator", expected: "[coordinator-1-1 coordinator-1-2 coordinator-1-3]"},
		{action: ActionPause, target: "finder", expected: "[finder-2]"},
		{action: ActionPause, target: "finder/all", expected: "[finder-1 finder-2]"},
		{action: ActionPause, target: "gateway", expected: "[gateway-1]"},
		{action: ActionPause, target: "site/3", expected: "[ledger-1-3 ledger-2-3 coordinator-1-3]"},
		{action: ActionWatcherLag, target: "ledger/2/leader", expected: "[ledger-2-1 ledger-2-2 ledger-2-3]"},
		{
			action: ActionWatcherLag, target: "gateway",
			expected: "[ledger-1-1 ledger-1-2 ledger-1-3 ledger-2-1 ledger-2-2 ledger-2-3]",
		},
	}
	controller, _ := createController(t)
	for _, testCase := range testCases {
		fault := Fault{Action: testCase.action, Target: testCase.target, ValueMS: 1}
		if actual := fmt.Sprint(startFault(t, controller, fault).Nodes); actual != testCase.expected {
			t.Errorf("nodes of %q = %s, expected %s", fault, actual, testCase.expected)
		}
	}
}

func TestParseScheduleNamesInvalidField(t *testing.T) {
	for element, expected := range map[string]string{
		`{"action": "explode", "target": "all"}`:                 `action="explode"`,
		`{"action": "kill", "target": "ledger"}`:                 `target="ledger"`,
		`{"action": "kill", "target": "ledger/15"}`:              "ledger_count=14",
		`{"action": "kill", "target": "ledger/1/chief"}`:         `target="ledger/1/chief"`,
		`{"action": "kill", "target": "gateway/leader"}`:         `target="gateway/leader"`,
		`{"action": "kill", "target": "all", "at_ms": -1}`:       "at_ms=-1",
		`{"action": "kill", "target": "all", "duration_ms": -5}`: "duration_ms=-5",
		`{"action": "kill", "target": "all", "duration": 5}`:     `unknown field "duration"`,
		`{"action": "watcher_lag", "target": "all"}`:             "value_ms=0",
		`{"action": "loss", "target": "all", "percent": 101}`:    "percent=101",
	} {
		_, err := ParseSchedule([]byte(`[{"action": " Kill", "target": "ALL"}, `+element+`]`),
			config.NewStandardSettings())
		if err == nil || !strings.HasPrefix(err.Error(), "fault 2: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseSchedule(%s) = %v, expected an error of fault 2 that contains %s", element, err, expected)
		}
	}
}

func FuzzParseSchedule(f *testing.F) {
	f.Add(`[{"at_ms": 5, "duration_ms": 0, "action": "clock_skew", "target": "ledger/3/leader", "value_ms": -7}]`)
	settings := config.NewStandardSettings()
	f.Fuzz(func(t *testing.T, content string) {
		faults, _ := ParseSchedule([]byte(content), settings)
		for _, fault := range faults {
			if target, _ := parseTargetSyntax(fault.Target); len(target.listCandidates(settings)) == 0 {
				t.Errorf("accepted target=%q, which has no node", fault.Target)
			}
		}
	})
}

func TestOverlappingFaultsEndIndependently(t *testing.T) {
	controller, fake := createController(t)
	partition := startFault(t, controller, Fault{Action: ActionPartition, Target: "ledger/1"})
	startFault(t, controller, Fault{Action: ActionPartitionOutbound, Target: "ledger-1-1"})
	startFault(t, controller, Fault{Action: ActionClockSkew, Target: "ledger/1", ValueMS: -300})
	startFault(t, controller, Fault{Action: ActionClockSkew, Target: "ledger-1-1", ValueMS: -300})
	listBlocked := func(name string) (blocked []string) {
		for _, peerName := range []string{"ledger-1-3", "ledger-2-1"} {
			for _, direction := range []direction{inbound, outbound} {
				if fake.states[name].current.Load().isBlocked(peerName, direction) {
					blocked = append(blocked, fmt.Sprintf("%s outbound=%t", peerName, direction))
				}
			}
		}
		return blocked
	}
	expectedOfSecond := []string{"ledger-2-1 outbound=false", "ledger-2-1 outbound=true"}
	if actual, expected := listBlocked("ledger-1-2"), expectedOfSecond; !slices.Equal(actual, expected) {
		t.Errorf("blocked links in a partitioned group = %v, expected %v", actual, expected)
	}
	if err := controller.EndFault(t.Context(), partition.ID); err != nil {
		t.Fatal(err)
	}
	expectedOfFirst := []string{"ledger-1-3 outbound=true", "ledger-2-1 outbound=true"}
	if actual, expected := listBlocked("ledger-1-1"), expectedOfFirst; !slices.Equal(actual, expected) {
		t.Errorf("blocked links under the remaining partition = %v, expected %v", actual, expected)
	}
	if offset := fake.states["ledger-1-1"].GetClockOffset(); offset != -300*time.Millisecond {
		t.Errorf("clock offset = %s, expected -300ms", offset)
	}
	if shift := fake.states["ledger-1-1"].GetTimeShift(); shift != -300*time.Millisecond {
		t.Errorf("time shift = %s, expected -300ms", shift)
	}
}

func TestSmallSkewOfAWholeGroupShiftsItsTime(t *testing.T) {
	for _, testCase := range []struct {
		target        string
		offset, shift time.Duration
	}{
		{"ledger/1", 0, -2 * time.Second},
		{"all", 0, 30 * time.Second},
		{"ledger/1", time.Minute, 0},
		{"ledger-1-1", 2 * time.Second, 0},
	} {
		controller, fake := createController(t)
		startFault(t, controller, Fault{Action: ActionClockSkew, Target: testCase.target, ValueMS: (testCase.offset + testCase.shift).Milliseconds()})
		if state := fake.states["ledger-1-1"]; state.GetClockOffset() != testCase.offset || state.GetTimeShift() != testCase.shift {
			t.Errorf("target=%s: offset=%s and shift=%s, expected %s and %s",
				testCase.target, state.GetClockOffset(), state.GetTimeShift(), testCase.offset, testCase.shift)
		}
	}
}

func TestRunScheduleRecordsTimesAndRestoresOldDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, fake := createController(t)
		path := filepath.Join(fake.directory, "ledger-1-1", "data", "file")
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700),
			os.WriteFile(path, []byte("old"), 0o600)); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(4500*time.Millisecond, func() { _ = os.WriteFile(path, []byte("new"), 0o600) })
		startTime := time.Now()
		records, err := RunSchedule(t.Context(), controller, []Fault{
			{AtMS: 5000, DurationMS: new(int64(2000)), Action: ActionRollback, Target: "ledger-1-1"},
			{AtMS: 1000, Action: ActionKill, Target: "gateway"},
		}, startTime, nil)
		if err != nil {
			t.Fatal(err)
		}
		startMS := startTime.UnixMilli()
		if records[0].StartedAtMS != startMS+5000 || records[0].EndedAtMS != startMS+7000 ||
			records[1].StartedAtMS != startMS+1000 || records[1].EndedAtMS != 0 {
			t.Errorf("records = %#v, expected the scheduled times from %d", records, startMS)
		}
		synctest.Wait()
		if fake.addStopCount("ledger-1-1", 0) != 0 || fake.addStopCount("gateway-1", 0) != 1 {
			t.Errorf("stop counts = %v, expected only the gateway to stay down", fake.stopCount)
		}
		if content, err := os.ReadFile(path); string(content) != "old" {
			t.Errorf("file after the rollback = %q, %v; expected %q", content, err, "old")
		}
	})
}

func TestDiskActionsAcceptNodeWithoutData(t *testing.T) {
	controller, fake := createController(t)
	for index, action := range []Action{ActionWipe, ActionTornLog, ActionCorrupt, ActionRollback} {
		startFault(t, controller, Fault{Action: action, Target: "gateway", ValueMS: 1})
		if stopCount := fake.addStopCount("gateway-1", 0); stopCount != index+1 {
			t.Errorf("stop count after %s = %d, expected %d", action, stopCount, index+1)
		}
	}
}

func TestStateIgnoresOlderSequence(t *testing.T) {
	state := NewState()
	state.Set(&pb.FaultState{Sequence: 2, LossPercent: 100})
	state.Set(&pb.FaultState{Sequence: 1, DuplicatePercent: 100})
	if copyCount := state.DrawCopyCount(); copyCount != 0 {
		t.Errorf("DrawCopyCount = %d, expected 0", copyCount)
	}
}

func TestFullDiskFailsWritesToOpenFile(t *testing.T) {
	state := NewState()
	file, err := state.WrapFileSystem(vfs.NewMem()).OpenReadWrite("file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for _, expected := range []error{syscall.ENOSPC, nil} {
		state.Set(&pb.FaultState{DiskFull: expected != nil})
		if _, err := file.WriteAt([]byte{1}, 0); !errors.Is(err, expected) {
			t.Errorf("WriteAt = %v, expected %v", err, expected)
		}
	}
}

func TestCutLinkSeparatesOnlyTwoSites(t *testing.T) {
	t.Parallel()
	controller, fake := createController(t)
	startFault(t, controller, Fault{Action: ActionCutLink, Target: "site/3"})
	for _, testCase := range []struct {
		node, peer string
		isBlocked  bool
	}{
		{node: "ledger-1-3", peer: "coordinator-1-1", isBlocked: true},
		{node: "gateway-1", peer: "ledger-2-3", isBlocked: true},
		{node: "gateway-1", peer: clientName},
		{node: "gateway-1", peer: "ledger-2-1"},
		{node: "ledger-1-3", peer: "ledger-1-2"},
		{node: "ledger-1-2", peer: "ledger-1-3"},
	} {
		if actual := fake.states[testCase.node].current.Load().isBlocked(testCase.peer, outbound); actual != testCase.isBlocked {
			t.Errorf("%s has is_blocked=%t for peer=%q, expected %t", testCase.node, actual, testCase.peer, testCase.isBlocked)
		}
	}
	if _, err := controller.StartFault(t.Context(), Fault{Action: ActionCutLink, Target: "ledger/1"}); err == nil {
		t.Error("StartFault accepted a cut link with a target that is no site")
	}
}
