package actions

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	flushInterval = 500 * time.Millisecond
	// maxFlushedBatches keeps a command below 2 MB.
	maxFlushedBatches = 2000
)

// AddBatch queues batch for flushActions.
func (s *Service) AddBatch(batch *pb.ActionBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batches = append(s.batches, batch)
}

// SendActions is idempotent.
func (s *Service) SendActions(ctx context.Context, batches ...*pb.ActionBatch) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, members.RegistryTimeout)
	defer cancel()
	kind := &pb.RegistryCommand_RecordActionBatches{RecordActionBatches: &pb.ActionBatches{Batches: batches}}
	_, err := s.members.ExecuteCommand(ctx, &pb.RegistryCommand{Kind: kind})
	return err
}

// FlushActionsPeriodically returns when ctx ends.
func (s *Service) FlushActionsPeriodically(ctx context.Context) {
	for wait.SleepUnlessDone(ctx, flushInterval) {
		s.flushActions(ctx)
	}
}

// flushActions sends the queued actions, and queues those again that the registry does not confirm.
func (s *Service) flushActions(ctx context.Context) {
	s.mutex.Lock()
	batches := s.batches
	s.batches = nil
	s.mutex.Unlock()
	for len(batches) > 0 {
		count := min(len(batches), maxFlushedBatches)
		if s.SendActions(ctx, batches[:count]...) != nil {
			break
		}
		batches = batches[count:]
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batches = append(s.batches, batches...)
}

// newRegistryActionSource has group 0, which is no ledger.
func (s *Service) newRegistryActionSource(filter *pb.ListOperatorActionsRequest) paging.Source[*pb.OperatorAction] {
	read := func(ctx context.Context, token []byte) ([]*pb.OperatorAction, []byte, *pb.Error) {
		query := &pb.OperatorActionsQuery{Filter: filter, PageToken: token}
		release, admissionError := s.members.Host.Limits.AdmitQuery(ctx, query)
		if admissionError != nil {
			return nil, nil, s.members.Host.ConvertError(admissionError)
		}
		defer release()
		result, err := s.members.ExecuteQuery(ctx, &pb.RegistryQuery{Kind: &pb.RegistryQuery_Actions{Actions: query}})
		return result.GetActions(), result.GetNextPageToken(), err
	}
	return paging.Source[*pb.OperatorAction]{Read: read}
}
