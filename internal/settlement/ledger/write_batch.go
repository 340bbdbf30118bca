package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetRequestOwner returns a nonzero hash of the participant whose writes request holds, or 0 for any other request.
func GetRequestOwner(request machine.Request) uint64 {
	if !wire.IsWriteBatch(request.Payload) {
		return 0
	}
	actor := wire.NewWriteReader(request.Payload).Actor
	if role, _ := actor.GetToken(); role != pb.ActorRole_ACTOR_ROLE_PARTICIPANT {
		return 0
	}
	return compact.HashString(actor.Subject) | 1
}

// applyWriteBatch executes a gateway's batch in order. The response lists only
// the results that say more than that the write was accepted.
func (l *Ledger) applyWriteBatch(requestIndex int, request machine.Request) *pb.LedgerResponse {
	response := &pb.LedgerResponse{}
	if !l.isAllowed(request.Caller, writeBatch{}) {
		response.Results = append(response.Results,
			newRejection(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "role=%d may not send writes", request.Caller))
		return response
	}
	reader := newChunkReader(requestIndex, request.Payload)
	l.setActor(reader.writes.Actor)
	header := reader.writes.Header
	l.isActorDelegated = header != nil && header.IsDelegated
	l.hasShortage = header != nil && header.HasShortage && l.version >= machine.VersionShortages
	l.hasFutureShortage = header != nil && header.HasFutureShortage && l.version >= machine.VersionShortages
	// refusal is the result of every further write, or nil.
	var refusal *pb.LedgerResult
	var undecided undecidedWrites
	if header != nil && header.IsOrdered && l.actor.IsOperator() && l.version >= machine.VersionGuardTable {
		undecided = undecidedWrites{}
	}
	for !reader.isFinished {
		chunk := l.readChunk(&reader)
		l.readDeferredAhead(chunk.writes)
		l.runPrefetched(len(chunk.writes), func(first, end int) { l.startWrites(chunk, first, end) }, func(index int) {
			result := refusal
			if result == nil {
				result = l.applyWrite(chunk, index, header, undecided)
				refusal = refuseLaterWrites(header, result)
			}
			if result != accepted {
				response.Results = append(response.Results, result)
				response.ResultIndexes = append(response.ResultIndexes, response.WriteCount)
			}
			response.WriteCount++
			l.submitFullBlock()
		})
		l.readAheadDebts = nil
	}
	l.setActor(wire.Actor{})
	l.isActorDelegated, l.hasShortage, l.hasFutureShortage = false, false, false
	return response
}

// refuseLaterWrites returns the result of the writes that follow one with result, or nil if they may apply.
// They would overtake a write that its client repeats. No entry before version 4 has a header.
func refuseLaterWrites(header *wire.BatchHeader, result *pb.LedgerResult) *pb.LedgerResult {
	if header == nil || !header.IsOrdered || !result.Error.GetRetryable() {
		return nil
	}
	return &pb.LedgerResult{Error: wire.NewLaterWriteError(result.Error)}
}

func (l *Ledger) applyWrite(chunk *preparedChunk, index int, header *wire.BatchHeader, undecided undecidedWrites) *pb.LedgerResult {
	write := &chunk.writes[index]
	if header != nil && l.revocations.HasRemovalAfter(header.RevocationSequence) {
		if rejection := l.checkUnreadRemovals(&write.Write, header.RevocationSequence); rejection != nil {
			return rejection
		}
	}
	isByOperator := header != nil && l.actor.IsOperator()
	if isByOperator && write.Command == nil && write.err == nil && (len(undecided) > 0 || l.needsPostApproval(&write.Post)) {
		return l.applyOperatorWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: write.Post.BuildMessage()}}, header, undecided)
	}
	if header != nil && !isByOperator && write.Command == nil && write.err == nil && l.isPostAwaitingApproval(&write.Post) {
		if result := l.checkPendingID(&pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: write.Post.BuildMessage()}}); result != nil {
			return result
		}
	}
	var quotaError *pb.Error
	if header != nil && header.IsOverQuota {
		quotaError = pb.NewError(pb.ErrorCode_ERROR_CODE_RATE_LIMITED, "the quota of stored IDs is spent")
	} else if l.acceptProbedPost(write, l.getProbe(chunk, index)) {
		return accepted
	}
	if write.Command == nil {
		return l.postObligation(write, quotaError)
	}
	var command pb.LedgerCommand
	if err := command.UnmarshalVT(write.Command); err != nil {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode LedgerCommand: %v", err)
	}
	if post := command.GetPost(); post != nil {
		post.Rejection = cmp.Or(quotaError, post.Rejection)
		l.adoptConcurrentID(post)
	}
	command.Rejection = cmp.Or(quotaError, command.Rejection)
	if isByOperator && (l.approvalThreshold != 0 || l.version >= machine.VersionGuardTable && command.Reapplication == nil) {
		return l.applyOperatorWrite(&command, header, undecided)
	}
	if header != nil && !isByOperator {
		if result := l.checkPendingID(&command); result != nil {
			return result
		}
	}
	return l.applyAsFirstActor(&command)
}
