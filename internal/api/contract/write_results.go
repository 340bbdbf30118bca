package contract

import (
	"slices"

	"github.com/cervane/cervane/internal/base/flat"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

const (
	// resultsPerBlock results are allocated together, so a caller that keeps one keeps at most that many.
	resultsPerBlock = 32
	// usualResultBytes is less than the encoding of an accepted post's result.
	usualResultBytes = 14
)

// decodeWriteResults is response.UnmarshalVT(data) with fewer allocations.
func decodeWriteResults(data []byte, response *pb.WriteBatchResponse) error {
	response.Results = slices.Grow(response.Results, min(len(data)/usualResultBytes, MaxBatchItems))
	var block []pb.WriteResult
	for len(data) > 0 {
		d := flat.Decoder{Data: data}
		if !d.ReadTag(field.WriteBatchResponseResults, flat.BytesType) {
			break
		}
		encoded := d.ReadBytes()
		if d.IsMalformed() {
			break
		}
		if len(block) == 0 {
			block = make([]pb.WriteResult, min(len(data)/usualResultBytes+1, resultsPerBlock))
		}
		if err := block[0].UnmarshalVT(encoded); err != nil {
			return err
		}
		response.Results, block, data = append(response.Results, &block[0]), block[1:], data[d.Offset:]
	}
	return response.UnmarshalVT(data)
}
