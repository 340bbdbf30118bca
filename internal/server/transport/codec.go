package transport

import (
	"fmt"

	"google.golang.org/grpc/mem"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// codec encodes with the generated vtprotobuf methods, which avoid reflection,
// into pooled buffers. UnmarshalVT copies every field out of its input.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	message, isGenerated := value.(pb.GeneratedMessage)
	if !isGenerated {
		return nil, fmt.Errorf("encode %T: the type has no vtprotobuf methods", value)
	}
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		buffer := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(buffer)
		return mem.BufferSlice{mem.SliceBuffer(buffer)}, err
	}
	buffer := buffers.Get(size)
	if _, err := message.MarshalToSizedBufferVT(*buffer); err != nil {
		buffers.Put(buffer)
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(buffer, buffers)}, nil
}

func (codec) Unmarshal(encoded mem.BufferSlice, value any) error {
	message, isGenerated := value.(pb.GeneratedMessage)
	if !isGenerated {
		return fmt.Errorf("decode %T: the type has no vtprotobuf methods", value)
	}
	buffer := encoded.MaterializeToBuffer(buffers)
	defer buffer.Free()
	// UnmarshalVT merges, whereas gRPC expects a codec to overwrite.
	message.Reset()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
