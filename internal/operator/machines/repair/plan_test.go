package repair

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// createObservation returns a healthy cluster of two ledgers. a1, b1 and c1 have its replicas, b2 its log archive, and a2
// and c2 are spares. Replica M of each group is in site M.
func createObservation(t *testing.T) observation {
	return createObservationOn(t, "a1@a b1@b c1@c a2@a b2@b c2@c")
}

// createObservationOn places replica M of each group on the Mth of hosts, and the log archive on b2.
func createObservationOn(t *testing.T, hosts string, overrides ...string) observation {
	settings, err := config.NewSettings(append([]string{"ledger_count=2", "finder_count=0", "repair_delay=1m"}, overrides...)...)
	require.NoError(t, err)
	cluster := &config.Cluster{ID: "test", Settings: settings}
	cluster.Machines, err = config.ParseMachines(strings.Fields(hosts))
	require.NoError(t, err)
	o := observation{
		View:  &machines.View{Statuses: map[string]*pb.MachineStatus{}},
		nodes: map[config.NodeID]*pb.NodeStatus{}, silenceByHost: map[string]time.Duration{}, uptimeByHost: map[string]time.Duration{},
	}
	for _, id := range settings.ListNodeIDs() {
		node, host := config.Node{ID: id}, cluster.Machines[id.Member-1].Host
		if id.Role == config.RoleArchive {
			host = "b2"
		}
		require.NoError(t, placement.AssignAddresses(cluster, &node, host, 7402))
		cluster.Nodes, o.nodes[id] = append(cluster.Nodes, node), &pb.NodeStatus{}
	}
	o.State = (&machines.State{ClusterState: &pb.ClusterState{MachinePort: 7400}, Cluster: cluster}).Clone()
	for _, machine := range cluster.Machines {
		o.State.Machines[machine.Host], o.Statuses[machine.Host] = &pb.MachineRecord{PublicKey: []byte{1}}, &pb.MachineStatus{}
	}
	return o
}

func (o observation) killMachine(host string, silence time.Duration) {
	delete(o.Statuses, host)
	o.silenceByHost[host] = silence
	for _, node := range o.State.Cluster.ListNodesOn(host) {
		delete(o.nodes, node.ID)
	}
}

func (o observation) emptyLedger2() {
	for _, name := range []string{"ledger-2-1", "ledger-2-2"} {
		o.nodes[parseID(name)] = &pb.NodeStatus{NotReadyReason: "fenced", AwaitedMemberIds: []uint64{3}}
	}
}

func parseID(name string) config.NodeID {
	id, _ := config.ParseNodeID(name)
	return id
}

func listNodeNames(state *machines.State, host string) string {
	var names []string
	for _, node := range state.Cluster.ListNodesOn(host) {
		names = append(names, node.ID.String())
	}
	return strings.Join(names, " ")
}

func TestRepairOfADeadMachine(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name                           string
		change                         func(o observation)
		expectedOnSpare, expectedBlock string
	}{
		{name: "due", change: func(observation) {}, expectedOnSpare: "ledger-1-3 ledger-2-3 coordinator-1-3"},
		{name: "before the delay", change: func(o observation) { o.silenceByHost["c1"]-- }},
		{name: "disabled", change: func(o observation) { o.State.Cluster.Settings.RepairDelay = 0 }},
		{name: "reached by another machine", change: func(o observation) { delete(o.silenceByHost, "c1") }},
		{name: "lost site", change: func(o observation) { o.killMachine("c2", time.Minute) }, expectedBlock: "no spare machine in site c"},
		{name: "returning site", change: func(o observation) { o.uptimeByHost["c2"] = time.Second }, expectedBlock: "c2 was silent too"},
		{name: "returned site", change: func(o observation) { o.uptimeByHost["c2"] = time.Minute }, expectedOnSpare: "ledger-1-3 ledger-2-3 coordinator-1-3"},
		{name: "failing spare", change: func(o observation) { o.Statuses["c2"].Failure = "disk full" }, expectedBlock: "no spare machine"},
		{
			name: "drained spare", expectedBlock: "no spare machine",
			change: func(o observation) {
				o.State.Cluster.SetMachine(config.Machine{Host: "c2", Site: "c", IsDrained: true})
			},
		},
		{name: "machine with copied files", change: func(o observation) { o.State.Machines["b2"].HasCopiedFiles = true }, expectedBlock: "copied files"},
		{
			name: "group without a majority", change: func(o observation) { o.nodes[parseID("ledger-1-2")].NotReadyReason = "fenced" },
			expectedOnSpare: "ledger-2-3 coordinator-1-3", expectedBlock: "1 of the 3 replicas of ledger-1 are ready",
		},
		{
			name: "awaited replica", change: func(o observation) { o.nodes[parseID("ledger-2-1")].AwaitedMemberIds = []uint64{3} },
			expectedOnSpare: "ledger-1-3 coordinator-1-3", expectedBlock: "ledger-2-3 is not replaced",
		},
		{
			name: "group that is being added", expectedOnSpare: "ledger-1-3 ledger-2-3 coordinator-1-3",
			change: func(o observation) { o.emptyLedger2(); o.State.UnstartedGroups = []string{"ledger-2"} },
		},
		{
			name: "group that has lost two disks", change: observation.emptyLedger2,
			expectedOnSpare: "ledger-1-3 coordinator-1-3", expectedBlock: "ledger-2-3 is not replaced",
		},
		{
			name: "added group that has started", expectedOnSpare: "ledger-1-3 coordinator-1-3", expectedBlock: "ledger-2-3 is not replaced",
			change: func(o observation) {
				o.emptyLedger2()
				o.State.UnstartedGroups, o.nodes[parseID("ledger-2-1")].AppliedTimeMs = []string{"ledger-2"}, 1
			},
		},
		{
			name: "peer that a move has stopped", expectedOnSpare: "ledger-2-3 coordinator-1-3", expectedBlock: "ledger-1-3 is not replaced",
			change: func(o observation) {
				o.State.Moves["ledger-1-1"] = &pb.NodeMove{Phase: pb.MovePhase_MOVE_PHASE_STOPPED}
			},
		},
	} {
		o := createObservation(t)
		o.killMachine("c1", time.Minute)
		testCase.change(o)
		planned := o.buildPlan()
		actual, reason := listNodeNames(planned.next, "c2"), planned.blockedReasons["c1"]
		if actual != testCase.expectedOnSpare || listNodeNames(planned.next, "a2") != "" || planned.isRepair != (actual != "") ||
			!strings.Contains(reason, testCase.expectedBlock) || (reason == "") != (testCase.expectedBlock == "") {
			t.Errorf("%s: the spare has %q and blocked_reason=%q, expected %q and %q", testCase.name, actual, reason, testCase.expectedOnSpare, testCase.expectedBlock)
		}
	}
}

func TestLogArchiveStaysWhileAGroupMayNeedItsCopy(t *testing.T) {
	t.Parallel()
	o := createObservation(t)
	o.State.Cluster.SetMachine(config.Machine{Host: "c2", Site: "b"})
	o.killMachine("b2", time.Hour)
	for _, name := range []string{"ledger-2-1", "ledger-2-2"} {
		o.nodes[parseID(name)].NotReadyReason = "fenced because the group has lost data"
	}
	if planned := o.buildPlan(); planned.isChanged || !strings.Contains(planned.blockedReasons["b2"], "ledger-2") {
		t.Errorf("change=%q and blocked_reasons=%v, expected no change because of ledger-2", planned.description, planned.blockedReasons)
	}
	o.nodes[parseID("ledger-2-2")].NotReadyReason = ""
	if actual := listNodeNames(o.buildPlan().next, "c2"); actual != "archive-1" {
		t.Errorf("the spare has %q, expected archive-1", actual)
	}
}

func TestMovePhases(t *testing.T) {
	t.Parallel()
	const (
		abandoned = pb.MovePhase_MOVE_PHASE_UNSPECIFIED
		copying   = pb.MovePhase_MOVE_PHASE_COPYING
		stopped   = pb.MovePhase_MOVE_PHASE_STOPPED
		assigned  = pb.MovePhase_MOVE_PHASE_ASSIGNED
	)
	replica := parseID("ledger-1-1")
	for _, testCase := range []struct {
		name                              string
		phase, copiedPhase, expectedPhase pb.MovePhase
		change                            func(o observation)
	}{
		{name: "incomplete copy", phase: copying, expectedPhase: copying},
		{name: "complete copy", phase: copying, copiedPhase: copying, expectedPhase: stopped},
		{
			name: "unready peer", phase: copying, copiedPhase: copying, expectedPhase: copying,
			change: func(o observation) { o.nodes[parseID("ledger-1-2")].NotReadyReason = "fenced" },
		},
		{
			name: "slow node", phase: copying, copiedPhase: copying, expectedPhase: stopped,
			change: func(o observation) { o.nodes[replica].NotReadyReason = "stalled or behind" },
		},
		{
			name: "successor that is catching up", phase: copying, copiedPhase: copying, expectedPhase: copying,
			change: func(o observation) {
				o.nodes[replica].NotReadyReason, o.State.Replacements[replica.String()] = "fenced", &pb.Replacement{}
			},
		},
		{name: "copy from before the stop", phase: stopped, copiedPhase: copying, expectedPhase: stopped},
		{name: "final copy", phase: stopped, copiedPhase: stopped, expectedPhase: assigned},
		{name: "dead peer", phase: stopped, copiedPhase: stopped, expectedPhase: abandoned, change: func(o observation) { o.killMachine("c1", 0) }},
		{name: "dead target", phase: stopped, copiedPhase: stopped, expectedPhase: abandoned, change: func(o observation) { o.killMachine("a2", 0) }},
		{
			name: "failed final copy", phase: stopped, expectedPhase: abandoned,
			change: func(o observation) { o.Statuses["a1"].MoveFailures = map[uint64]string{7: "disk full"} },
		},
		{
			name: "cancelled drain", phase: stopped, copiedPhase: stopped, expectedPhase: abandoned,
			change: func(o observation) { o.State.Cluster.SetMachine(config.Machine{Host: "a1", Site: "a"}) },
		},
		{
			name: "replaced node", phase: stopped, copiedPhase: stopped, expectedPhase: abandoned,
			change: func(o observation) { o.State.FindNode(replica).Generation++ },
		},
	} {
		o := createObservation(t)
		o.State.Cluster.SetMachine(config.Machine{Host: "a1", Site: "a", IsDrained: true})
		o.State.Moves[replica.String()] = &pb.NodeMove{MoveId: 7, Phase: testCase.phase, TargetHost: "a2", Generation: 1}
		o.Statuses["a1"].CopiedPhases = map[uint64]pb.MovePhase{7: testCase.copiedPhase}
		if testCase.change != nil {
			testCase.change(o)
		}
		next := o.buildPlan().next
		phase, host := next.Moves[replica.String()].GetPhase(), next.FindNode(replica).GetHost()
		if phase != testCase.expectedPhase || (host == "a2") != (phase == assigned) {
			t.Errorf("%s: phase=%s and host=%s, expected phase=%s", testCase.name, phase, host, testCase.expectedPhase)
		}
	}
}

func TestTwoDrainsMoveOneReplicaOfAGroupAtATime(t *testing.T) {
	t.Parallel()
	o := createObservation(t)
	o.State.Cluster.SetMachine(config.Machine{Host: "a1", Site: "a", IsDrained: true})
	o.State.Cluster.SetMachine(config.Machine{Host: "c1", Site: "c", IsDrained: true})
	var groups []string
	for name := range o.buildPlan().next.Moves {
		groups = append(groups, parseID(name).GetGroupName())
	}
	if slices.Sort(groups); !slices.Equal(groups, []string{"coordinator-1", "gateway", "ledger-1", "ledger-2"}) {
		t.Errorf("the groups %v have a move, expected each once", groups)
	}
}

func TestDrainWaitsRatherThanReduceRedundancy(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name, source, expectedBlock string
		change                      func(o observation)
	}{
		{name: "silent spare", source: "a1", expectedBlock: "a2 could take", change: func(o observation) { o.killMachine("a2", 0) }},
		{name: "only the archive's machine in the site", source: "b1", expectedBlock: "add a spare machine to site b", change: func(observation) {}},
	} {
		o := createObservation(t)
		o.State.Cluster.SetMachine(config.Machine{Host: testCase.source, Site: testCase.source[:1], IsDrained: true})
		testCase.change(o)
		planned := o.buildPlan()
		if reason := planned.blockedReasons[testCase.source]; len(planned.next.Moves) > 0 || !strings.Contains(reason, testCase.expectedBlock) {
			t.Errorf("%s: moves=%v and blocked_reason=%q, expected none and %q", testCase.name, planned.next.Moves, reason, testCase.expectedBlock)
		}
	}
}

func TestLogArchiveLeavesWithTheReplicasWhoseMachineItShares(t *testing.T) {
	t.Parallel()
	o := createObservation(t)
	require.NoError(t, o.State.AssignSuccessor(config.BackupArchiveID, "a1"))
	o.State.Cluster.RemoveMachine("b2")
	o.State.Cluster.RemoveMachine("c2")
	o.State.Cluster.SetMachine(config.Machine{Host: "a1", Site: "a", IsDrained: true})
	require.NoError(t, o.State.BeginDrain("a1"))
	if actual, expected := len(o.buildPlan().next.Moves), len(o.State.Cluster.ListNodesOn("a1")); actual != expected {
		t.Errorf("move_count=%d, expected %d", actual, expected)
	}
}

func TestWithdrawalOfASuccessor(t *testing.T) {
	t.Parallel()
	id, peerID := parseID("ledger-1-3"), parseID("ledger-1-1")
	for _, testCase := range []struct {
		name         string
		change       func(o observation)
		expectedHost string
		isEnded      bool
	}{
		{name: "stalled", change: func(observation) {}, expectedHost: "c1"},
		{name: "ready", change: func(o observation) { o.nodes[id] = &pb.NodeStatus{} }, expectedHost: "c2", isEnded: true},
		{name: "catching up", change: func(o observation) { o.nodes[id].AwaitsPredecessor = false }, expectedHost: "c2"},
		{name: "silent", change: func(o observation) { delete(o.nodes, id) }, expectedHost: "c2"},
		{name: "predecessor is dead", change: func(o observation) { delete(o.Statuses, "c1") }, expectedHost: "c2"},
		{name: "withdrawn before", change: func(o observation) { o.State.Replacements[id.String()].IsWithdrawn = true }, expectedHost: "c2"},
		{name: "second successor", expectedHost: "c2", change: func(o observation) {
			require.NoError(t, o.State.ReplaceNode(peerID, "a2"))
			o.nodes[peerID] = o.nodes[id]
		}},
	} {
		o := createObservation(t)
		require.NoError(t, o.State.ReplaceNode(id, "c2"))
		o.nodes[id] = &pb.NodeStatus{NotReadyReason: "fenced", AwaitsPredecessor: true}
		testCase.change(o)
		next := o.buildPlan().next
		node := next.FindNode(id)
		if node.GetHost() != testCase.expectedHost || (next.GetReplacement(*node) == nil) != testCase.isEnded {
			t.Errorf("%s: host=%s and replacement={%v}, expected host=%s and is_ended=%t",
				testCase.name, node.GetHost(), next.GetReplacement(*node), testCase.expectedHost, testCase.isEnded)
		}
	}
}

func TestTwoSuccessorsOfFiveReplicasAreWithdrawnInTurn(t *testing.T) {
	t.Parallel()
	o := createObservationOn(t, "a1 b1 c1 d1 e1 b2 d2 e2", "replica_count=5")
	for name, host := range map[string]string{"ledger-1-4": "d2", "ledger-1-5": "e2"} {
		require.NoError(t, o.State.ReplaceNode(parseID(name), host))
		o.nodes[parseID(name)] = &pb.NodeStatus{NotReadyReason: "fenced", AwaitsPredecessor: true}
	}
	for _, expected := range []string{"d1 e2", "d1 e1"} {
		o.State = o.buildPlan().next
		if actual := o.State.FindNode(parseID("ledger-1-4")).GetHost() + " " + o.State.FindNode(parseID("ledger-1-5")).GetHost(); actual != expected {
			t.Fatalf("hosts=%q, expected %q", actual, expected)
		}
	}
}

func TestDrainTakesOneSpare(t *testing.T) {
	t.Parallel()
	o := createObservationOn(t, "a1 b1 c1 b2 s1 s2", "gateway_count=2")
	o.State.Cluster.SetMachine(config.Machine{Host: "a1", IsDrained: true})
	// The move of another gateway delays that of gateway-1 to a later plan.
	o.State.Moves["gateway-2"] = &pb.NodeMove{Phase: pb.MovePhase_MOVE_PHASE_ASSIGNED}
	o.nodes[parseID("gateway-2")].NotReadyReason = "starting"
	o.State = o.buildPlan().next
	delete(o.State.Moves, "gateway-2")
	moves := o.buildPlan().next.Moves
	if expected := len(o.State.Cluster.ListNodesOn("a1")); len(moves) != expected {
		t.Fatalf("moves=%v, expected %d", moves, expected)
	}
	for name, move := range moves {
		if move.TargetHost == "s2" {
			t.Errorf("%s has target_host=s2, expected it to stay a spare", name)
		}
	}
}

func TestRepairOfAFullDiskReplacesTheStoppedNodesOfHealthyGroups(t *testing.T) {
	t.Parallel()
	o := createObservation(t)
	for _, name := range []string{"ledger-1-3", "ledger-2-3", "ledger-2-2"} {
		delete(o.nodes, parseID(name))
	}
	for fullTime, expected := range map[time.Duration]string{time.Minute - 1: "", time.Minute: "ledger-1-3"} {
		o.fullTimeByHost = map[string]time.Duration{"c1": fullTime}
		if actual := listNodeNames(o.buildPlan().next, "c2"); actual != expected {
			t.Errorf("the spare has %q after full_time=%s, expected %q", actual, fullTime, expected)
		}
	}
	o.fullTimeByHost["c1"], o.Statuses["c2"].IsDiskFull = time.Minute, true
	if actual := listNodeNames(o.buildPlan().next, "c2"); actual != "" {
		t.Errorf("the full spare has %q, expected no node", actual)
	}
}

func TestGroupThatMayNeedRetiredDataIsNotIntact(t *testing.T) {
	t.Parallel()
	id := parseID("ledger-1-2")
	for name, change := range map[string]func(o observation){
		"silent replica": func(o observation) { delete(o.nodes, id) },
		"fenced replica": func(o observation) { o.nodes[id].NotReadyReason = "fenced" },
		"accepted loss":  func(o observation) { o.nodes[id].AcceptedLosses = []*pb.AcceptedLoss{{}} },
		"detached":       func(o observation) { o.nodes[id].Archive = &pb.ArchiveStatus{DetachmentReason: "silent"} },
		"replacement":    func(o observation) { o.State.Replacements[id.String()] = &pb.Replacement{} },
		"move":           func(o observation) { o.State.Moves[id.String()] = &pb.NodeMove{} },
	} {
		o := createObservation(t)
		change(o)
		if actual, expected := o.listIntactGroups(), []string{"ledger-2", "coordinator-1"}; !slices.Equal(actual, expected) {
			t.Errorf("%s: intact_groups=%v, expected %v", name, actual, expected)
		}
	}
}
