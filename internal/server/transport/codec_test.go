package transport

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/mem"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// copyThroughCodec splits the encoding in two, as the frames of a transport do.
func copyThroughCodec(t testing.TB, sent *pb.GroupChunk) *pb.GroupChunk {
	encoded, err := codec{}.Marshal(sent)
	if err != nil {
		t.Fatal(err)
	}
	defer encoded.Free()
	data, received := encoded[0].ReadOnlyData(), &pb.GroupChunk{}
	frames := mem.BufferSlice{mem.SliceBuffer(data[:len(data)/2]), mem.SliceBuffer(data[len(data)/2:])}
	if err := (codec{}).Unmarshal(frames, received); err != nil {
		t.Fatal(err)
	}
	return received
}

func TestMessagesDoNotShareReusedBuffers(t *testing.T) {
	var sent, received []*pb.GroupChunk
	for index, size := range []int{0, 1, 2000, 1500, 1 << 16, 1<<16 - 4, 1 << 15, 1<<21 - 4, 1 << 21, 3 << 20} {
		sent = append(sent, &pb.GroupChunk{Data: bytes.Repeat([]byte{byte(index)}, size)})
		received = append(received, copyThroughCodec(t, sent[index]))
	}
	for index := range sent {
		if !bytes.Equal(received[index].GetData(), sent[index].GetData()) {
			t.Errorf("message with size=%d has changed", len(sent[index].GetData()))
		}
	}
}

func BenchmarkCodec(b *testing.B) {
	message := &pb.GroupChunk{Data: make([]byte, 48<<10)}
	b.SetBytes(int64(len(message.Data)))
	for b.Loop() {
		copyThroughCodec(b, message)
	}
}
