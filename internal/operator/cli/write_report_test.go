package cli

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAppliedWriteNamesItsIDWhenOutputFails(t *testing.T) {
	cluster := clustertest.Start(t, "replica_count=1", "finder_count=0")
	reader, brokenPipe, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	defer brokenPipe.Close()
	const requestID, verdict = "--request-id cli-", "the write has applied"
	for _, testCase := range []struct{ commandLine, expected string }{
		{"participant add bob", requestID},
		{"account deposit alice --ledger 1 --amount 9", requestID},
		{"account transfer alice --payee bob --ledger 1 --amount 1", requestID},
		{"obligation post a --ledger 1 --debtor alice --creditor bob --amount 5", verdict},
		{"obligation post b --ledger 1 --debtor bob --creditor alice --amount 5", verdict},
		{"obligation pay a --amount 1", `--ledger 1 --debtor "alice" ` + requestID},
		{"cycle submit --amount 1 --leg 1,alice,a --leg 1,bob,b", "--id cli-"},
		{"ledger pause 1", requestID},
		{"participant add carol", requestID},
		{"token revoke --participant carol", verdict},
		{"participant remove carol", verdict},
		{"day schedule off", verdict},
		{"day close 2026-03-02", verdict},
	} {
		command := exec.CommandContext(t.Context(), "cervane",
			append(strings.Fields(testCase.commandLine), "--cluster", cluster.ClusterFile)...)
		var errorOutput bytes.Buffer
		command.Stdout, command.Stderr = brokenPipe, &errorOutput
		if err := command.Run(); err == nil || !strings.Contains(errorOutput.String(), testCase.expected) {
			t.Errorf("%s: error=%v and stderr=%q, expected a failure with %q",
				testCase.commandLine, err, &errorOutput, testCase.expected)
		}
	}
}

// undecidedGateway gives no write a verdict.
type undecidedGateway struct {
	answeringGateway
	onWrite func()
}

var errInternalFailure = contract.EncodeError(pb.NewError(pb.ErrorCode_ERROR_CODE_INTERNAL, "the call has failed"))

func (g *undecidedGateway) Transfer(ctx context.Context, _ *pb.TransferRequest) (*pb.WriteResult, error) {
	g.onWrite()
	<-ctx.Done()
	return nil, ctx.Err()
}

func (*undecidedGateway) CloseDay(context.Context, *pb.CloseDayRequest) (*pb.BusinessDay, error) {
	return nil, errInternalFailure
}

func (*undecidedGateway) SetCloseSchedule(
	context.Context, *pb.SetCloseScheduleRequest,
) (*pb.SetCloseScheduleResponse, error) {
	return nil, errInternalFailure
}

func (*undecidedGateway) RemoveMember(context.Context, *pb.RemoveMemberRequest) (*pb.RemoveMemberResponse, error) {
	return nil, errInternalFailure
}

func (*undecidedGateway) RevokeToken(context.Context, *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	return nil, errInternalFailure
}

func (*undecidedGateway) AddMembers(context.Context, *pb.AddMembersRequest) (*pb.AddMembersResponse, error) {
	return nil, errInternalFailure
}

func (g *undecidedGateway) WriteStream(
	_ context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	if _, err := stream.Receive(); err != nil {
		return err
	}
	g.onWrite()
	refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "participant_id_limit=1 is exceeded")
	return stream.Send(&pb.WriteBatchResponse{Results: []*pb.WriteResult{{Error: refusal}}})
}

func TestSIGHUPDuringAWriteNamesItsID(t *testing.T) {
	received := make(chan struct{})
	config := startGateway(t, &undecidedGateway{onWrite: func() { close(received) }})
	command := exec.CommandContext(t.Context(), "cervane", "account", "transfer", "--payee=bob", "--ledger=1",
		"--amount=1", "--address", config.Addresses[0], "--ca-file", config.CAFile, "--token=token")
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	// A handler here keeps the child from inheriting an ignored SIGHUP, as under nohup.
	_, stopSignal := signal.NotifyContext(t.Context(), syscall.SIGHUP)
	defer stopSignal()
	require.NoError(t, command.Start())
	<-received
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	const expected = "repeat the command with --request-id cli-"
	if err := command.Wait(); err == nil || !strings.Contains(errorOutput.String(), expected) {
		t.Errorf("error=%v and stderr=%q, expected a failure with %q", err, &errorOutput, expected)
	}
}

func TestWriteWithoutAVerdictIsReportedAsUncertain(t *testing.T) {
	for _, commandLine := range []string{
		"day close 2026-03-02", "day schedule off", "participant remove bob", "token revoke --participant bob",
		"participant import FILE --column participant=creditor --ignore id --ignore debtor --ignore amount",
	} {
		output := runAgainstGateway(t.Context(), t, &undecidedGateway{}, commandLine)
		if expected := "it may have taken effect"; !strings.Contains(output, expected) {
			t.Errorf("%s: output=%q, expected %q", commandLine, output, expected)
		}
	}
}

func TestImportNamesTheQuotaThatDelaysIt(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	gateway := &undecidedGateway{}
	gateway.onWrite = func() {
		if gateway.writeCount.Add(1) == 3 {
			interrupt()
		}
	}
	config := startGateway(t, gateway)
	config.RetryTimeout = -1
	api, err := client.New(config)
	require.NoError(t, err)
	var errorOutput bytes.Buffer
	job := &importJob{buildWrite: buildPostWrite, session: &session{ctx: ctx, api: api, command: newRootCommand(Extension{})}}
	job.command.SetErr(&errorOutput)
	err = job.postAll([]dayfile.Obligation{{}})
	const expected = "participant_id_limit=1"
	if err == nil || !strings.Contains(err.Error(), expected) || strings.Count(errorOutput.String(), expected) != 1 {
		t.Errorf("error=%v and stderr=%q, expected %q once in each", err, &errorOutput, expected)
	}
}

func TestEveryErrorExceptAVerdictNamesTheRequestID(t *testing.T) {
	flag := &requestIDFlag{name: "request-id", value: "generated"}
	for code, isIDExpected := range map[pb.ErrorCode]bool{
		pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED:    true,
		pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER:     true,
		pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE:    true,
		pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED: true,
		pb.ErrorCode_ERROR_CODE_RATE_LIMITED:       true,
		pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS: false,
	} {
		err := flag.explainError(pb.NewError(code, "message"))
		if strings.Contains(err.Error(), "--request-id generated") != isIDExpected {
			t.Errorf("error=%q, expected the presence of the request ID to be %t", err, isIDExpected)
		}
	}
}
