package transport

import (
	"bytes"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// codec encodes with the generated vtprotobuf methods, which avoid reflection,
// into pooled buffers. A decoded message never refers to a pooled buffer.
type codec struct{}

// standardCodec serves the messages that have no such methods.
var standardCodec = encoding.GetCodecV2(grpcproto.Name)

// aliasingMessage can be decoded into fields that refer to the encoding.
type aliasingMessage interface {
	UnmarshalVTUnsafe(encoded []byte) error
}

func (codec) Name() string { return "proto" }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	message, isGenerated := value.(pb.GeneratedMessage)
	if !isGenerated {
		return standardCodec.Marshal(value)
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
		return standardCodec.Unmarshal(encoded, value)
	}
	// The decoders merge, whereas gRPC expects a codec to overwrite.
	message.Reset()
	if aliasing, canAlias := value.(aliasingMessage); canAlias && len(encoded) > 1 {
		// Joining the frames is then the only copy.
		frames := make([][]byte, len(encoded))
		for index, frame := range encoded {
			frames[index] = frame.ReadOnlyData()
		}
		return aliasing.UnmarshalVTUnsafe(bytes.Join(frames, nil))
	}
	buffer := encoded.MaterializeToBuffer(buffers)
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}
