// Package contract holds what the gateway and the SDK must agree on: the binary
// codec, the size limits and the representation of errors.
package contract

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// MaxBatchItems is the maximum number of writes or submissions in one message.
	MaxBatchItems = 10_000
	// MaxRequestBytes is the maximum size of one request message, after decompression.
	MaxRequestBytes = 8 << 20
)

// BinaryCodec is Connect's "proto" codec with generated encoders instead of
// reflection. The health and reflection services' messages have none.
type BinaryCodec struct{}

// Name returns the content subtype that the codec serves.
func (BinaryCodec) Name() string { return "proto" }

// Marshal encodes message.
func (c BinaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend encodes message into one of Connect's pooled buffers.
func (BinaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	switch message := message.(type) {
	case pb.GeneratedMessage:
		extended, _ := pb.AppendMessage(buffer, message)
		return extended, nil
	case proto.Message:
		return proto.MarshalOptions{}.MarshalAppend(buffer, message)
	}
	return nil, fmt.Errorf("encode %T: expected a protobuf message", message)
}

// Unmarshal decodes data into message.
func (BinaryCodec) Unmarshal(data []byte, message any) error {
	switch message := message.(type) {
	case *pb.WriteBatchResponse:
		return decodeWriteResults(data, message)
	case pb.GeneratedMessage:
		return message.UnmarshalVT(data)
	case proto.Message:
		return proto.Unmarshal(data, message)
	}
	return fmt.Errorf("decode %T: expected a protobuf message", message)
}
