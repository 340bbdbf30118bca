package contract

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestEachPrefixOfWriteResultsDecodesAsWithTheGeneratedDecoder(t *testing.T) {
	response := &pb.WriteBatchResponse{ResolvedIds: []string{"debt"}}
	for index := range uint64(3 * resultsPerBlock) {
		response.Results = append(response.Results, &pb.WriteResult{Index: index, Cursor: index % 2, Duplicate: index%3 == 1})
	}
	response.Results[5].Error = pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "%200s", "long")
	encoded := append(pb.Encode(response), pb.Encode(response)...)
	for size := range len(encoded) + 1 {
		decoded, expected := &pb.WriteBatchResponse{}, &pb.WriteBatchResponse{}
		err, expectedError := BinaryCodec{}.Unmarshal(encoded[:size], decoded), expected.UnmarshalVT(encoded[:size])
		if (err != nil) != (expectedError != nil) || err == nil && !proto.Equal(decoded, expected) {
			t.Fatalf("size=%d gives %v with error=%v, expected %v with error=%v", size, decoded, err, expected, expectedError)
		}
	}
}
