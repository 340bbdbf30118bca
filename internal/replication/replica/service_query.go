package replica

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/base/fairshare"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxQueryDuration bounds a query whose caller has set no deadline. The longest,
// the open state of a full ledger, takes a few seconds.
const maxQueryDuration = time.Minute

// scanSlots bounds the queries of this process that scan at one time, which
// leaves most processors to Raft and the state machine.
var scanSlots = fairshare.NewQueue(scanSlotCount)

var scanSlotCount = max(runtime.GOMAXPROCS(0)/4, 2)

// Query implements the group service.
func (s *service) Query(query *pb.GroupQuery, stream pb.GroupService_QueryServer) error {
	return s.serveCall(stream.Context(), allowNodes, func(ctx context.Context, caller Caller) error {
		if err := checkPayloadSize(query.GetPayload()); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		n, stopHeartbeats := s.node, func() {}
		if query.GetOnFollower() {
			stopHeartbeats = n.startQueryHeartbeats(ctx, stream)
			defer stopHeartbeats()
		}
		if err := n.admitQuery(ctx, query); err != nil {
			return err
		}
		continuation, err := s.startQuery(ctx, machine.Request{Caller: caller.Role, Payload: query.GetPayload()})
		if err != nil {
			return err
		}
		// A gateway's query is charged to its client, and any other to the role that sent it.
		owner := fmt.Sprintf("%d/%s", caller.Role, fairshare.GetCaller(ctx))
		sendPart := func(part []byte) error {
			stopHeartbeats()
			applied := n.getAppliedBound()
			_, err := chunks.Writer(func(data []byte) error {
				return stream.Send(&pb.GroupChunk{Data: data, AppliedTimeMs: applied.TimeMS, AppliedTerm: applied.Term, AppliedIndex: applied.Index})
			}).Write(part)
			return err
		}
		response, err := runContinuation(ctx, owner, continuation, n.store.GetQueryReader(), sendPart)
		if err != nil {
			return err
		}
		return sendPart(response)
	})
}

// admitQuery returns nil once the state is as recent as query requires.
func (n *Node) admitQuery(ctx context.Context, query *pb.GroupQuery) error {
	switch {
	case query.GetOnFollower():
		return n.passFollowerBarrier(ctx)
	case !query.GetAllowStale():
		return n.passReadBarrier(ctx)
	case !n.isCaughtUp.Load():
		return errStatusFenced
	}
	return nil
}

// startQuery runs the part of a query that needs the state lock.
func (s *service) startQuery(ctx context.Context, request machine.Request) (machine.Continuation, error) {
	s.queryMutex.Lock()
	defer s.queryMutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var continuation machine.Continuation
	isRunning := s.node.withApplier(func() error {
		continuation = s.node.config.StateMachine.Query(request)
		return nil
	})
	if !isRunning {
		return nil, errStatusStopped
	}
	return continuation, nil
}

// runContinuation runs continuation until it returns, ctx ends or maxQueryDuration has passed.
func runContinuation(
	ctx context.Context,
	owner string,
	continuation machine.Continuation,
	history machine.HistoryReader,
	sendPart func(part []byte) error,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, maxQueryDuration)
	defer cancel()
	reader := &boundedReader{ctx: ctx, owner: owner, history: history, ExtractReader: machine.GetExtractReader(history)}
	reader.sendPart = sendPart
	defer reader.releaseSlot()
	return continuation(reader)
}

// boundedReader is one query's machine.HistoryReader. It fails once ctx has
// ended, and takes one of scanSlots before the query's first scan. A query that
// reads only memory and single keys therefore never waits for a scan.
type boundedReader struct {
	machine.ExtractReader
	ctx     context.Context
	history machine.HistoryReader
	// owner is charged for the slot.
	owner string
	// release is nil until the query has a slot.
	release  func()
	sendPart func(part []byte) error
}

// SendAnswerPart implements machine.AnswerSender.
func (r *boundedReader) SendAnswerPart(part []byte) error { return r.sendPart(part) }

// GetHorizonMS implements machine.HistoryReader.
func (r *boundedReader) GetHorizonMS() int64 { return r.history.GetHorizonMS() }

// AdmitScan implements machine.ScanAdmitter.
func (r *boundedReader) AdmitScan() error {
	if r.release == nil {
		// Its only error is that of r.ctx.
		r.release, _ = scanSlots.AcquireSlot(r.ctx, r.owner)
	}
	return r.ctx.Err()
}

func (r *boundedReader) releaseSlot() {
	if r.release != nil {
		r.release()
	}
}

func (r *boundedReader) Get(key []byte) ([]byte, error) {
	if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	return r.history.Get(key)
}

func (r *boundedReader) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if err := r.AdmitScan(); err != nil {
		return err
	}
	err := r.history.Scan(start, end, func(key, value []byte) bool { return r.ctx.Err() == nil && visit(key, value) })
	return cmp.Or(err, r.ctx.Err())
}

func (r *boundedReader) ReadRecords(stream machine.Stream, afterCursor uint64, visit func(uint64, []byte) bool) error {
	if err := r.AdmitScan(); err != nil {
		return err
	}
	err := r.history.ReadRecords(stream, afterCursor, func(cursor uint64, record []byte) bool {
		return r.ctx.Err() == nil && visit(cursor, record)
	})
	return cmp.Or(err, r.ctx.Err())
}
