package driver

import (
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// session is a client with one token. caller is the token's participant, or empty for the operator.
type session struct {
	*client.Client
	recorder *record.Recorder
	caller   string
}

func (d *Driver) openSession(retryTimeout time.Duration) (session, error) {
	config := d.options.Connection
	config.RetryTimeout = retryTimeout
	connection, err := client.New(config)
	return session{Client: connection, recorder: d.recorder}, err
}

func (s session) switchToken(caller, token string) session {
	return session{Client: s.WithToken(token), recorder: s.recorder, caller: caller}
}

// getError is client.GetError, except that a call which its own context ended has no definite answer.
func getError(ctx context.Context, err error) *pb.Error {
	if err != nil && ctx.Err() != nil {
		return &pb.Error{Code: pb.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: err.Error(), Retryable: true}
	}
	return client.GetError(err)
}

// recordCall calls method, which is one of the session's, and records the request and the reply.
func recordCall[Request, Response proto.Message](
	ctx context.Context, s session, label record.Label,
	method func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	entry := record.Entry{Label: label, Caller: s.caller, Start: s.recorder.GetTime(), Request: request}
	entry.Method = strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request")
	response, err := method(ctx, request)
	entry.Error = getError(ctx, err)
	if err == nil {
		entry.Response = response
	}
	s.recorder.Append(entry)
	return response, err
}

// probeCall is recordCall for a caller that needs only the record.
func probeCall[Request, Response proto.Message](
	ctx context.Context, s session, label record.Label,
	method func(context.Context, Request) (Response, error), request Request,
) {
	_, _ = recordCall(ctx, s, label, method, request)
}

// adaptStream turns a streaming method into a call that returns the stream's first message.
func adaptStream[Request, Response any](
	method func(context.Context, Request) (*connect.ServerStreamForClient[Response], error),
) func(context.Context, Request) (*Response, error) {
	return func(ctx context.Context, request Request) (*Response, error) {
		ctx, cancel := context.WithCancel(ctx)
		stream, err := method(ctx, request)
		if err != nil {
			cancel()
			return nil, err
		}
		defer stream.Close()
		defer cancel()
		if stream.Receive() {
			return stream.Msg(), nil
		}
		return nil, stream.Err()
	}
}

// executeWrite sends one write as a batch, so that its entry has the same form as that of a pipelined write.
func (s session) executeWrite(ctx context.Context, write *pb.Write) (*pb.WriteResult, error) {
	response, err := s.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{write}})
	if err != nil {
		return nil, err
	}
	if result := response.Results[0]; result.Error != nil {
		return nil, result.Error
	}
	return response.Results[0], nil
}

func newPost(ledger uint32, debtor, id, creditor string, amount int64) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Post{
		Post: &pb.PostObligationRequest{Ledger: ledger, Debtor: debtor, Id: id, Creditor: creditor, Amount: amount},
	}}
}

func (d *Driver) newTransfer(ledger uint32, payer, payee string, amount int64) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Transfer{Transfer: &pb.TransferRequest{
		Ledger: ledger, Payer: payer, Payee: payee, Amount: amount, RequestId: d.createID(),
	}}}
}

func (d *Driver) newDeposit(ledger uint32, participant string, amount int64) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Deposit{
		Deposit: &pb.FundsRequest{Ledger: ledger, Participant: participant, Amount: amount, RequestId: d.createID()},
	}}
}

func (d *Driver) newWithdrawal(ledger uint32, participant string, amount int64) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Withdraw{
		Withdraw: &pb.FundsRequest{Ledger: ledger, Participant: participant, Amount: amount, RequestId: d.createID()},
	}}
}
