package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// applyWriteBatch executes a gateway's batch in order. The response lists only
// the results that say more than that the write was accepted.
func (l *Ledger) applyWriteBatch(requestIndex int, request machine.Request) *pb.LedgerResponse {
	response := &pb.LedgerResponse{}
	// The admin repeats the writes that a restore has undone.
	if request.Caller != machine.RoleGateway && (request.Caller != machine.RoleAdmin || l.version < 3) {
		response.Results = append(response.Results,
			newRejection(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "role=%d may not send writes", request.Caller))
		return response
	}
	reader := newChunkReader(requestIndex, request.Payload)
	l.setActor(reader.writes.Actor)
	for !reader.isFinished {
		chunk := l.readChunk(&reader)
		l.runPrefetched(len(chunk.writes), func(first, end int) { l.startWrites(chunk, first, end) }, func(index int) {
			if result := l.applyWrite(chunk, index); result != accepted {
				response.Results = append(response.Results, result)
				response.ResultIndexes = append(response.ResultIndexes, response.WriteCount)
			}
			response.WriteCount++
			l.submitFullBlock()
		})
	}
	l.setActor(wire.Actor{})
	return response
}

func (l *Ledger) applyWrite(chunk *preparedChunk, index int) *pb.LedgerResult {
	write := &chunk.writes[index]
	if l.acceptProbedPost(write, l.getProbe(chunk, index)) {
		return accepted
	}
	if write.Command == nil {
		return l.postObligation(write, nil)
	}
	var command pb.LedgerCommand
	if err := command.UnmarshalVT(write.Command); err != nil {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode LedgerCommand: %v", err)
	}
	return l.applyCommand(machine.RoleGateway, &command)
}
