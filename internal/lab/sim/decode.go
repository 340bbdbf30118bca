package sim

import (
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// decodeCommands returns an element for each command of payload, unless that is a batch of writes. Of a protobuf
// command it keeps only a claim.
func decodeCommands(payload []byte) (commands []wire.Command, err error) {
	if wire.IsCommandBatch(payload) {
		reader := wire.NewCommandReader(payload)
		for command := (wire.Command{}); reader.ReadCommand(&command); {
			commands = append(commands, command)
		}
		return commands, reader.GetError()
	}
	if wire.IsWriteBatch(payload) {
		return nil, nil
	}
	request := &pb.LedgerRequest{}
	err = request.UnmarshalVT(payload)
	commands = make([]wire.Command, len(request.Commands))
	for index, message := range request.Commands {
		if claim, command := message.GetClaim(), &commands[index]; claim != nil {
			command.Kind, command.Terms.SubmissionID = wire.CommandClaim, claim.SubmissionId
			command.NotAfterMS, command.FollowUp = claim.NotAfterMs, claim.FollowUp
			copy(command.Secret[:], claim.Secret)
		}
	}
	return commands, err
}

func (w *world) decodeCommands(payload []byte) []wire.Command {
	commands, err := decodeCommands(payload)
	w.requireNoError(err)
	return commands
}

// decodeResults decodes a ledger's response to payload. Of a flat result it keeps the legs' states.
func (w *world) decodeResults(payload, response []byte) (results []*pb.LedgerResult) {
	if !wire.IsCommandBatch(payload) {
		return decodeMessage[pb.LedgerResponse](w, response).GetResults()
	}
	var reader wire.ResultReader
	for reader.Reset(response); ; {
		decoded, legs, isRead := reader.ReadResult()
		if !isRead {
			w.requireNoError(reader.GetError())
			return results
		}
		result := &pb.LedgerResult{Duplicate: decoded.Duplicate}
		if decoded.ErrorCode != pb.ErrorCode_ERROR_CODE_UNSPECIFIED {
			result.Error = &pb.Error{Code: decoded.ErrorCode}
		}
		for _, leg := range legs {
			result.Legs = append(result.Legs, &pb.LegStatus{LegIndex: uint32(leg.LegIndex), State: leg.State})
		}
		results = append(results, result)
	}
}

func (w *world) decodeCycles(record []byte) []*pb.Cycle {
	cycles, err := wire.DecodeCycles(record)
	w.requireNoError(err)
	return cycles
}

// expandResults returns a result for each submission, which is empty for one that was admitted.
func expandResults(response *pb.CoordinatorResponse, submissionCount int) []*pb.SubmissionResult {
	results := make([]*pb.SubmissionResult, submissionCount)
	for index := range results {
		results[index] = &pb.SubmissionResult{}
	}
	for _, result := range response.GetResults() {
		results[result.GetIndex()] = result
	}
	return results
}
