package sim

import (
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The rules inspect flat batches in the form of protobuf messages.

func decodeCommands(ledger uint32, payload []byte) (commands []*pb.LedgerCommand, err error) {
	if !wire.IsCommandBatch(payload) {
		request := &pb.LedgerRequest{}
		err = request.UnmarshalVT(payload)
		return request.Commands, err
	}
	var command wire.Command
	reader := wire.NewCommandReader(payload)
	for reader.ReadCommand(&command) {
		commands = append(commands, command.BuildMessage(ledger))
	}
	return commands, reader.GetError()
}

func (w *world) decodeCommands(ledger uint32, payload []byte) []*pb.LedgerCommand {
	commands, err := decodeCommands(ledger, payload)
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
		_, legs, isRead := reader.ReadResult()
		if !isRead {
			w.requireNoError(reader.GetError())
			return results
		}
		result := &pb.LedgerResult{}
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
