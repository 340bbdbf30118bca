package ledger

import (
	"encoding/binary"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func encodePageToken(numbers ...*uint64) (token []byte) {
	for _, number := range numbers {
		token = binary.AppendUvarint(token, *number)
	}
	return token
}

// decodePageToken sets numbers from the start of token, and returns the rest. An empty token leaves them unchanged.
func decodePageToken(token []byte, numbers ...*uint64) (rest []byte, err *pb.Error) {
	if len(token) == 0 {
		return nil, nil
	}
	rest = token
	for _, number := range numbers {
		var size int
		*number, size = binary.Uvarint(rest)
		if size <= 0 {
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "page_token=%.32x is malformed", token)
		}
		rest = rest[size:]
	}
	return rest, nil
}
