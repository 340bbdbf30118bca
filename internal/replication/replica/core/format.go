package core

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// formatVersion is the first byte of each entry and of each snapshot's state.
const formatVersion = 1

const entropyBytes = len(machine.Entry{}.Entropy)

func encodeEntry(logEntry *pb.LogEntry) []byte {
	data := make([]byte, 1+logEntry.SizeVT())
	data[0] = formatVersion
	// The generated encoder has no failing path.
	_, _ = logEntry.MarshalToSizedBufferVT(data[1:])
	return data
}

// decodeEntry takes data that is not empty.
func decodeEntry(data []byte) (*pb.LogEntry, error) {
	if data[0] != formatVersion {
		return nil, fmt.Errorf("entry has version=%d, expected %d", data[0], formatVersion)
	}
	logEntry := &pb.LogEntry{}
	if err := logEntry.UnmarshalVT(data[1:]); err != nil {
		return nil, err
	}
	if len(logEntry.GetEntropy()) != entropyBytes {
		return nil, fmt.Errorf("entry has %d bytes of entropy, expected %d", len(logEntry.GetEntropy()), entropyBytes)
	}
	return logEntry, nil
}

// snapshotHeader precedes the state machine's bytes in a snapshot.
type snapshotHeader struct {
	Version          uint8
	TimeMS, OriginMS int64
}

func writeSnapshotHeader(writer io.Writer, position Position) error {
	return binary.Write(writer, binary.LittleEndian, snapshotHeader{formatVersion, position.TimeMS, position.OriginMS})
}

func readSnapshotHeader(reader io.Reader) (snapshotHeader, error) {
	var header snapshotHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return header, fmt.Errorf("read snapshot header: %w", err)
	}
	if header.Version != formatVersion {
		return header, fmt.Errorf("snapshot has version=%d, expected %d", header.Version, formatVersion)
	}
	return header, nil
}
