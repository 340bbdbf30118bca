package core

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

func createEntryWithPayload(payload []byte) *pb.LogEntry {
	return &pb.LogEntry{
		TimeMs: 1234, HorizonMs: 5, Entropy: bytes.Repeat([]byte{7}, entropyBytes), RenewsArchiveLease: true,
		Requests: []*pb.LoggedRequest{{Caller: 2, Payload: payload}, {Caller: 3, Payload: []byte("last")}},
	}
}

func TestEncodeEntryCompressesOnlyLargeRequestsOfVersion7(t *testing.T) {
	t.Parallel()
	repetitive, random := bytes.Repeat([]byte("finder/12345"), 10_000), make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	testCases := []struct {
		name         string
		version      uint8
		payload      []byte
		isCompressed bool
	}{
		{name: "large", version: machine.VersionCompressedRequests, payload: repetitive, isCompressed: true},
		{name: "small", version: machine.VersionCompressedRequests, payload: repetitive[:minCompressedBytes/2]},
		{name: "random", version: machine.VersionCompressedRequests, payload: random},
		{name: "earlier version", version: machine.VersionCompressedRequests - 1, payload: repetitive},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			expected := createEntryWithPayload(testCase.payload)
			data := encodeEntry(testCase.version, createEntryWithPayload(testCase.payload))
			if isCompressed := !bytes.Equal(data[1:], pb.Encode(expected)); isCompressed != testCase.isCompressed ||
				isCompressed && len(data) > len(testCase.payload)/2 {
				t.Errorf("the entry has %d of %d bytes, expected is_compressed=%t", len(data), expected.SizeVT(), testCase.isCompressed)
			}
			actual, err := decodeEntry(data)
			require.NoError(t, err)
			if !proto.Equal(actual, expected) {
				t.Error("the decoded entry differs from the encoded one")
			}
			if size := getDecompressedSize(data); size < expected.SizeVT() || size > expected.SizeVT()+8 {
				t.Errorf("getDecompressedSize() = %d, expected about %d", size, expected.SizeVT())
			}
			if decodeEntryTimeMS(data) != expected.TimeMs || findEntryField(data, field.LogEntryRenewsArchiveLease) == nil {
				t.Error("the time or the renewal of the lease cannot be read without decoding")
			}
		})
	}
}

func TestDecodeEntryRefusesAnInvalidBlock(t *testing.T) {
	t.Parallel()
	logEntry := &pb.LogEntry{TimeMs: 1, Entropy: make([]byte, entropyBytes), CompressedRequests: []byte{200, 1, 0xff}}
	if _, err := decodeEntry(encodeEntry(machine.VersionCompressedRequests, logEntry)); err == nil || !strings.Contains(err.Error(), "decompress") {
		t.Errorf("decodeEntry() = %v, expected an error of the decompression", err)
	}
}
