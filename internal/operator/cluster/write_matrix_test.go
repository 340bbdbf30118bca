package cluster_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// listWriteKinds names every method of the API that may change state, every field of its
// requests, and every kind of command that a ledger or the registry logs.
func listWriteKinds() (kinds []string) {
	addFields := func(message protoreflect.MessageDescriptor) {
		for index := range message.Fields().Len() {
			kinds = append(kinds, fmt.Sprintf("%s.%s", message.Name(), message.Fields().Get(index).Name()))
		}
	}
	methods := pb.File_cervane_v1_api_proto.Services().ByName("ClearingService").Methods()
	for index := range methods.Len() {
		method := methods.Get(index)
		level := method.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel()
		isSubscription := method.IsStreamingServer() && !method.IsStreamingClient()
		if level != descriptorpb.MethodOptions_NO_SIDE_EFFECTS && !isSubscription {
			kinds = append(kinds, string(method.Name()))
		}
	}
	for _, message := range []protoreflect.ProtoMessage{
		&pb.Write{}, &pb.LedgerCommand{}, &pb.RegistryCommand{}, &pb.DayCommand{},
		// A restore rebuilds a post from its event, and these two requests hold several kinds of change.
		&pb.PostCommand{}, &pb.AmendObligationRequest{}, &pb.ConfigureParticipantRequest{},
	} {
		addFields(message.ProtoReflect().Descriptor())
	}
	return kinds
}

func TestMatrixHasEveryKindOfWrite(t *testing.T) {
	t.Parallel()
	var listed []string
	for _, row := range writeRows {
		listed = append(listed, row.kinds...)
	}
	for _, kinds := range exemptKinds {
		listed = append(listed, kinds...)
	}
	kinds := listWriteKinds()
	for _, kind := range kinds {
		if !slices.Contains(listed, kind) {
			t.Errorf("%s has no row in writeRows; add one, or give its reason in exemptKinds", kind)
		}
	}
	for _, kind := range listed {
		if !slices.Contains(kinds, kind) {
			t.Errorf("%s is listed, but is no kind of write", kind)
		}
	}
}

// matrixRun holds each row's members and its expected state, on one cluster.
type matrixRun struct {
	t        *testing.T
	subjects []*writeSubject
}

// prepareRows creates the state that precedes the rows' writes.
func prepareRows(t *testing.T, started *clustertest.Cluster) *matrixRun {
	run := &matrixRun{t: t}
	for _, row := range writeRows {
		run.subjects = append(run.subjects, newWriteSubject(row))
	}
	run.forEachRow("prepare", started.NewOperatorClient(), (*writeSubject).prepareState)
	return run
}

func (r *matrixRun) forEachRow(step string, api *client.Client, check func(*writeSubject)) {
	for _, subject := range r.subjects {
		r.t.Run(step+"/"+subject.row.name, func(t *testing.T) {
			subject.t, subject.ctx, subject.api = t, t.Context(), api
			check(subject)
		})
	}
}

func (r *matrixRun) executeWrites(started *clustertest.Cluster) {
	r.forEachRow("write", started.NewOperatorClient(), func(s *writeSubject) {
		if s.describeState() == s.row.expected {
			s.t.Fatalf("state = %q before the write, expected another", s.row.expected)
		}
		requireNoError(s.t, s.row.write(s))
		s.requireState(s.row.expected)
	})
}

// requireAppliedOnce checks that each write is in effect, and that its client's retry changes nothing.
func (r *matrixRun) requireAppliedOnce(started *clustertest.Cluster) {
	r.forEachRow("retry", started.NewOperatorClient(), func(s *writeSubject) {
		s.requireState(s.row.expected)
		requireNoError(s.t, s.row.write(s))
		s.requireState(s.row.expected)
		if s.row.revert == nil {
			return
		}
		// Only the ID tells a retry of this write from a new one.
		requireNoError(s.t, s.row.revert(s))
		reverted := s.describeState()
		if reverted == s.row.expected {
			s.t.Fatalf("state = %q after the reversal, expected another", reverted)
		}
		requireNoError(s.t, s.row.write(s))
		s.requireState(reverted)
	})
}

// requireControlsOnLedger checks that a ledger that was added after the writes has their controls.
func (r *matrixRun) requireControlsOnLedger(started *clustertest.Cluster, ledger uint32) {
	r.forEachRow("added ledger", started.NewOperatorClient(), func(s *writeSubject) {
		if s.row.control == "" {
			return
		}
		request := &pb.FundsRequest{Ledger: ledger, Participant: s.debtor, Amount: 1, RequestId: s.debtor + "-added"}
		result, err := s.api.Deposit(s.ctx, request)
		if actual := describeControls(result.GetAccount()); err != nil || actual != s.row.control {
			s.t.Errorf("controls on ledger %d = %q, %v; expected %q", ledger, actual, err, s.row.control)
		}
	})
}

func TestEveryWriteSurvivesInBackup(t *testing.T) {
	t.Parallel()
	original := clustertest.Start(t, archivedProfile...)
	run := prepareRows(t, original)
	run.executeWrites(original)
	backup, _ := createBackup(t, original)
	original.Kill()
	restored, _ := restoreBackup(t, backup, archivedProfile)
	run.requireAppliedOnce(restored)
}

func TestEveryWriteSurvivesGrowth(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	run := prepareRows(t, started)
	run.executeWrites(started)
	for _, role := range []config.Role{config.RoleLedger, config.RoleCoordinator} {
		addNodes(t, started.Access, newAddition(role))
	}
	run.requireControlsOnLedger(started, 2)
	run.requireAppliedOnce(started)
}

func TestEveryWriteSurvivesFailover(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=1", "finder_count=0")
	run := prepareRows(t, started)
	run.executeWrites(started)
	for _, target := range []string{"ledger/1/leader", "coordinator/leader"} {
		started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: target})
	}
	_, restartGateway := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "gateway"})
	restartGateway()
	run.requireAppliedOnce(started)
}

func TestEveryWriteSurvivesExpiredHistory(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, shortRetentionProfile...)
	run := prepareRows(t, started)
	run.executeWrites(started)
	api := started.NewOperatorClient()
	lastCursor := depositFunds(t, api, "alice", "last")
	// A row has closed a day, after which history expires only once its day and the next are closed.
	waitForNextSecond()
	closeDay(t, api, addDays(closedDate, 1), false)
	closeDay(t, api, addDays(closedDate, 2), false)
	waitUntilExpired(t, api, lastCursor-1)
	run.requireAppliedOnce(started)
}
