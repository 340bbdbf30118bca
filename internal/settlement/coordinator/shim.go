package coordinator

import (
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// These functions translate for a ledger that reads and writes only protobuf messages.

func unflattenCommands(batch []byte, ledger uint32) []byte {
	var command wire.Command
	request := &pb.LedgerRequest{}
	for reader := wire.NewCommandReader(batch); reader.ReadCommand(&command); {
		request.Commands = append(request.Commands, command.BuildMessage(ledger))
	}
	return pb.Encode(request)
}

func flattenResults(encoded []byte) []byte {
	response := &pb.LedgerResponse{}
	if response.UnmarshalVT(encoded) != nil {
		return encoded
	}
	batch := wire.StartResults(nil, response.TimeMs)
	for _, result := range response.Results {
		batch = wire.AppendResult(batch, wire.Result{Refusal: result.Refusal, LegCount: uint8(len(result.Legs))})
		for _, leg := range result.Legs {
			batch = wire.AppendLegStatus(batch, new(wire.ConvertLegStatus(leg)))
		}
	}
	return batch
}

func flattenNotices(encoded []byte) (record []byte) {
	batch := &pb.NoticeBatch{}
	if batch.UnmarshalVT(encoded) != nil {
		return encoded
	}
	for _, notice := range batch.Notices {
		record = wire.AppendNotice(record, &wire.Notice{Hashlock: wire.Hash(notice.Hashlock), Status: wire.ConvertLegStatus(notice.Status)})
	}
	return record
}
