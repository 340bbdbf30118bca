package core

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// formatVersion is the first byte of each entry.
const formatVersion = 1

// snapshotVersion is the first byte of a snapshot's state. From version 2, the group's settings follow the header.
const snapshotVersion = 2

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
	header := snapshotHeader{snapshotVersion, position.TimeMS, position.OriginMS}
	if err := binary.Write(writer, binary.LittleEndian, header); err != nil {
		return err
	}
	return writeSettings(writer, position.Settings)
}

func readSnapshotHeader(reader io.Reader) (snapshotHeader, error) {
	var header snapshotHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return header, fmt.Errorf("read snapshot header: %w", err)
	}
	if header.Version < 1 || header.Version > snapshotVersion {
		return header, fmt.Errorf("snapshot has version=%d, expected 1 to %d", header.Version, snapshotVersion)
	}
	return header, nil
}
