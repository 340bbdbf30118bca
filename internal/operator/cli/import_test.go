package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// singleBatchGateway refuses the token after the first call of AddMembers.
type singleBatchGateway struct{ answeringGateway }

func (g *singleBatchGateway) AddMembers(context.Context, *pb.AddMembersRequest) (*pb.AddMembersResponse, error) {
	if g.writeCount.Add(1) > 1 {
		return nil, contract.EncodeError(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the token has expired"))
	}
	return &pb.AddMembersResponse{}, nil
}

func TestMemberImportReportsItsAppliedBatches(t *testing.T) {
	api, err := client.New(startGateway(t, &singleBatchGateway{}))
	require.NoError(t, err)
	job := &memberImportJob{session: &session{ctx: t.Context(), api: api}}
	_, err = job.addMembers(make([]dayfile.Member, client.MaxBatchItems+1))
	const expected = "member_count=10000 rows have applied, so repeat the command"
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected %q", err, expected)
	}
}

func TestImportPrintsEachKindOfRetryCauseOnce(t *testing.T) {
	var errorOutput bytes.Buffer
	job := &importJob{buildWrite: buildPostWrite, session: &session{command: newRootCommand(Extension{})}}
	job.command.SetErr(&errorOutput)
	for _, message := range []string{
		`participant "alice" exceeds participant_rate_limit=10 per second; retry in 250ms`,
		`participant "bob" exceeds participant_rate_limit=10 per second; retry in 1.5s`,
		`participant "alice" exceeds 500 posts a day (participant_id_limit=500); retry in 2m52s`,
		`participant "alice" exceeds 500 posts a day (participant_id_limit=500); retry in 9s`,
	} {
		job.recordRetryCause(pb.NewError(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "%s", message))
	}
	for _, limitName := range []string{"participant_rate_limit", "participant_id_limit"} {
		if strings.Count(errorOutput.String(), limitName) != 1 {
			t.Errorf("stderr=%q, expected %s once", &errorOutput, limitName)
		}
	}
}

// rejectingGateway answers one post with rejection.
type rejectingGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	rejection *pb.Error
}

func (g rejectingGateway) WriteStream(
	_ context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	if _, err := stream.Receive(); err != nil {
		return err
	}
	return stream.Send(&pb.WriteBatchResponse{Results: []*pb.WriteResult{{Error: g.rejection}}})
}

func TestFirstRejectionCountsAsAnAnswer(t *testing.T) {
	requireAnswerAndNewRound(t, &pb.Error{Code: pb.ErrorCode_ERROR_CODE_SUSPENDED, NextAttempt: 1})
}

func TestRateLimitCountsAsAnAnswer(t *testing.T) {
	requireAnswerAndNewRound(t, pb.NewError(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "the quota is spent"))
}

func requireAnswerAndNewRound(t *testing.T, rejection *pb.Error) {
	config := startGateway(t, rejectingGateway{rejection: rejection})
	config.RetryTimeout = -1
	api, err := client.New(config)
	require.NoError(t, err)
	job := &importJob{
		buildWrite: buildPostWrite, session: &session{api: api, command: newRootCommand(Extension{})}, attempts: map[int]*pb.PostObligationRequest{},
	}
	answerCount := 0
	unanswered, err := job.postRound(t.Context(), []*dayfile.Obligation{{}}, nil, func() { answerCount++ })
	if err != nil || len(unanswered) != 1 || answerCount != 1 {
		t.Errorf("error=%v, unanswered_count=%d and answer_count=%d, expected one answer and one new attempt",
			err, len(unanswered), answerCount)
	}
}

func TestImportsThatHaveResolvedAtTheSameTimePostOneSpelling(t *testing.T) {
	t.Parallel()
	api := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0").NewOperatorClient()
	_, err := (&memberImportJob{session: &session{ctx: t.Context(), api: api}}).addMembers([]dayfile.Member{{Participant: "alice"}, {Participant: "bob"}})
	require.NoError(t, err)
	var jobs []*importJob
	var files [][]dayfile.Obligation
	for _, id := range []string{"007", "7", `="07"`} {
		job := &importJob{buildWrite: buildPostWrite, checksIDFormat: true, session: &session{ctx: t.Context(), api: api, command: newRootCommand(Extension{})}}
		rows := []dayfile.Obligation{{Ledger: 1, Debtor: "alice", Creditor: "bob", ID: id, Amount: 5}}
		require.NoError(t, errors.Join(job.resolveIDs(rows), job.finishResolution(rows)))
		jobs, files = append(jobs, job), append(files, rows)
	}
	for index, job := range jobs {
		require.NoError(t, job.postAll(files[index]))
		if expected := min(index, 1); job.summary.AlreadyPostedCount != expected {
			t.Errorf("id=%q: summary=%+v, expected already_posted_count=%d", files[index][0].ID, job.summary, expected)
		}
	}
}

// controlGateway records the caps that reach ledger 1.
type controlGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	caps chan int64
}

func (g controlGateway) ConfigureParticipant(_ context.Context, request *pb.ConfigureParticipantRequest) (*pb.ConfigureParticipantResponse, error) {
	if request.EscrowCap != nil && !slices.Contains(request.ExcludedLedgers, 1) {
		g.caps <- request.GetEscrowCap()
	}
	return &pb.ConfigureParticipantResponse{}, nil
}

func TestMemberImportNeverLiftsAnException(t *testing.T) {
	gateway := controlGateway{caps: make(chan int64, 2)}
	api, err := client.New(startGateway(t, gateway))
	require.NoError(t, err)
	job := &memberImportJob{session: &session{ctx: t.Context(), api: api}}
	_, err = job.setControls([]dayfile.Member{
		{Participant: "alice", EscrowCap: new(int64(0)), HasMandate: new(true)}, {Participant: "alice", Ledger: 1, EscrowCap: new(int64(5))},
	})
	require.NoError(t, err)
	if first := <-gateway.caps; first != 5 || len(gateway.caps) > 0 {
		t.Errorf("ledger 1 got cap=%d and further_count=%d, expected only 5", first, len(gateway.caps))
	}
}

func TestCheckHalvesABatchThatIsTooLarge(t *testing.T) {
	checkedCount, callCount := 0, 0
	require.NoError(t, checkInBatches(t.Context(), make([]int, 3001), func(batch []int) error {
		if callCount++; callCount == 10 {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "the rate is exceeded")
		}
		if len(batch) > 100 {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE, "the proxy has refused the request")
		}
		checkedCount += len(batch)
		return nil
	}))
	if checkedCount != 3001 {
		t.Errorf("checked_count=%d, expected 3001", checkedCount)
	}
}

// outageGateway fails the look-ups on ledger 2 until isAvailable is set.
type outageGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	isAvailable atomic.Bool
	failures    chan struct{}
}

func (g *outageGateway) CheckObligations(_ context.Context, request *pb.PostObligationsRequest) (*pb.WriteBatchResponse, error) {
	response := &pb.WriteBatchResponse{}
	for _, post := range request.Obligations {
		if post.Ledger == 2 && !g.isAvailable.Load() {
			wait.NotifyWaiter(g.failures)
			return nil, contract.EncodeError(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "ledger-2 has no leader"))
		}
		response.ResolvedIds = append(response.ResolvedIds, post.Id)
	}
	return response, nil
}

func TestOutageDelaysOnlyTheLookUpsOfItsLedger(t *testing.T) {
	gateway := &outageGateway{failures: make(chan struct{}, 1)}
	config := startGateway(t, gateway)
	config.RetryTimeout = -1
	api, err := client.New(config)
	require.NoError(t, err)
	var errorOutput bytes.Buffer
	job := &importJob{session: &session{ctx: t.Context(), api: api, command: newRootCommand(Extension{})}}
	job.command.SetErr(&errorOutput)
	obligations := make([]dayfile.Obligation, 20*resolveBatchSize)
	for index := range obligations {
		obligations[index] = dayfile.Obligation{Row: index, Ledger: 1, ID: "a"}
	}
	obligations[0].Ledger = 2
	visitedCount := 0
	require.NoError(t, job.startResolution(obligations).visitRows(listRowPointers(obligations), func(row *dayfile.Obligation) error {
		if visitedCount++; row.Row != visitedCount%len(obligations) {
			return fmt.Errorf("row=%d at position=%d, expected the rows of ledger 1 in order, and then that of ledger 2", row.Row, visitedCount)
		}
		if visitedCount == len(obligations)-1 {
			<-gateway.failures
			gateway.isAvailable.Store(true)
		}
		return nil
	}))
	if visitedCount != len(obligations) || !strings.Contains(errorOutput.String(), "ledger-2 has no leader") {
		t.Errorf("visited_count=%d and stderr=%q, expected %d and the cause of the delay", visitedCount, &errorOutput, len(obligations))
	}
}

func TestNetRefusesACutOrShiftedFile(t *testing.T) {
	t.Parallel()
	const header, whole = "debtor,creditor,amount\n", "a,b,125.00\nb,a,125.00\n"
	for _, test := range []struct{ obligations, accounts, flag, expectedError string }{
		{obligations: header + whole},
		{obligations: header + "a,b,125.00\nb,a,12", expectedError: "may be cut off"},
		{obligations: header + "a,b,125.00\nb,a,12", flag: "--expect-total=137"},
		{obligations: header + whole, accounts: "participant,balance\na,12", expectedError: "may be cut off"},
		{obligations: header + whole, accounts: "participant,balance\na,12", flag: "--expect-total=250", expectedError: "may be cut off"},
		{obligations: header + whole, accounts: "participant,balance\na,12.00"},
		{
			obligations: "debtor,creditor,reference,amount,counterparty_id\na,b,rent,5.00\na,c,tax,6.00,y\nb,a,Model,12.50,700.00\n",
			flag:        "--disable-check=cell-count", expectedError: "has an unquoted",
		},
	} {
		directory := t.TempDir()
		writeInput := func(name, content string) string {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
			return filepath.Join(directory, name)
		}
		arguments := []string{"net", writeInput("debts.csv", test.obligations), "--output", directory, cmp.Or(test.flag, "--json")}
		if test.accounts != "" {
			arguments = append(arguments, "--accounts", writeInput("balances.csv", test.accounts))
		}
		var output strings.Builder
		exitCode := Run(Extension{}, arguments, nil, &output, &output)
		if (exitCode == 0) != (test.expectedError == "") || !strings.Contains(output.String(), test.expectedError) {
			t.Errorf("%+v: exit_code=%d and output=%q", test, exitCode, output.String())
		}
	}
}
