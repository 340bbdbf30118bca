package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// applyWriteBatch executes a gateway's batch in order. The response lists only
// the results that say more than that the write was accepted.
func (l *Ledger) applyWriteBatch(request machine.Request) *pb.LedgerResponse {
	response := &pb.LedgerResponse{}
	// The admin repeats the writes that a restore has undone.
	if request.Caller != machine.RoleGateway && (request.Caller != machine.RoleAdmin || l.version < 3) {
		response.Results = append(response.Results,
			newRejection(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "role=%d may not send writes", request.Caller))
		return response
	}
	reader, buffer, keys := wire.NewWriteReader(request.Payload), &l.decoding.writes, &l.decoding.postKeys
	l.journal.SetActor(reader.Actor)
	for count := len(buffer); count == len(buffer); {
		for count = 0; count < len(buffer) && reader.ReadWrite(&buffer[count]); count++ {
			keys[count] = computePostKey(&buffer[count].Post)
		}
		l.prefetchWrites(buffer[:count], keys[:count])
		for index := range buffer[:count] {
			if result := l.applyWrite(&buffer[index], keys[index]); result != accepted {
				response.Results = append(response.Results, result)
				response.ResultIndexes = append(response.ResultIndexes, response.WriteCount)
			}
			response.WriteCount++
		}
	}
	l.journal.SetActor(wire.Actor{})
	clear(buffer[:])
	return response
}

func (l *Ledger) applyWrite(write *wire.Write, postKey machine.IDKey) *pb.LedgerResult {
	if write.Command == nil {
		return l.postObligation(&write.Post, postKey, nil)
	}
	var command pb.LedgerCommand
	if err := command.UnmarshalVT(write.Command); err != nil {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode LedgerCommand: %v", err)
	}
	return l.applyCommand(machine.RoleGateway, &command)
}
