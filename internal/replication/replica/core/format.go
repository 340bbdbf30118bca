package core

import (
	"encoding/binary"
	"fmt"
	"io"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

const entropyBytes = len(machine.Entry{}.Entropy)

// encodeEntry returns the state-machine version, followed by logEntry.
// It may replace logEntry.Requests with their compressed form.
func encodeEntry(version uint8, logEntry *pb.LogEntry) []byte {
	if version >= machine.VersionCompressedRequests {
		buffers := compressionPool.Get().(*compressionBuffers)
		defer compressionPool.Put(buffers)
		buffers.compressRequests(logEntry)
	}
	data := make([]byte, 1+logEntry.SizeVT())
	data[0] = version
	// The generated encoder has no failing path.
	_, _ = logEntry.MarshalToSizedBufferVT(data[1:])
	return data
}

// decodeEntry takes data of a known version. The payloads of the result may refer to data.
func decodeEntry(data []byte) (*pb.LogEntry, error) { return decodeEntryWith(data, nil) }

// decodeEntryWith decompresses nothing if it gets the entry's requests.
func decodeEntryWith(data []byte, requests []*pb.LoggedRequest) (*pb.LogEntry, error) {
	logEntry := &pb.LogEntry{}
	if err := logEntry.UnmarshalVTUnsafe(data[1:]); err != nil {
		return nil, err
	}
	if len(requests) > 0 {
		logEntry.Requests, logEntry.CompressedRequests = requests, nil
	} else if err := decompressRequests(logEntry); err != nil {
		return nil, err
	}
	// The settings outlast the entry, and must not keep it in memory.
	if logEntry.Settings != nil {
		for index, value := range logEntry.Settings.Values {
			logEntry.Settings.Values[index] = strings.Clone(value)
		}
	}
	if len(logEntry.GetEntropy()) != entropyBytes {
		return nil, fmt.Errorf("entry has %d bytes of entropy, expected %d", len(logEntry.GetEntropy()), entropyBytes)
	}
	return logEntry, nil
}

// decodeEntryTimeMS reads only the first field of the output of encodeEntry. It returns 0 for an entry without a time.
func decodeEntryTimeMS(data []byte) int64 {
	const timeTag = field.LogEntryTimeMS<<3 | byte(protowire.VarintType)
	if len(data) < 3 || data[0] == exclusionEntryTag || data[1] != timeTag {
		return 0
	}
	timeMS, _ := protowire.ConsumeVarint(data[2:])
	return int64(timeMS)
}

// findEntryField returns the encoded value of one field of the output of encodeEntry, or nil, without decoding the others.
func findEntryField(data []byte, expected protowire.Number) []byte {
	if decodeEntryTimeMS(data) == 0 {
		return nil
	}
	for fields := data[1:]; ; {
		number, _, length := protowire.ConsumeField(fields)
		if length < 0 {
			return nil
		} else if number == expected {
			return fields[protowire.SizeTag(number):length]
		}
		fields = fields[length:]
	}
}

// snapshotHeader precedes the state machine's bytes in a snapshot. After version 1,
// the digest, from version 4 the time gaps, from version 6 the term starts, from version 7 the accepted losses,
// and the group's settings follow it.
type snapshotHeader struct {
	Version          uint8
	TimeMS, OriginMS int64
}

func writeSnapshotHeader(writer io.Writer, position Position) error {
	header := snapshotHeader{position.Version, position.TimeMS, position.OriginMS}
	if err := binary.Write(writer, binary.LittleEndian, header); err != nil {
		return err
	}
	if err := binary.Write(writer, binary.LittleEndian, position.Digest); err != nil {
		return err
	}
	if position.Version >= machine.VersionRetentionSkipsGaps {
		if err := binary.Write(writer, binary.LittleEndian, position.Gaps); err != nil {
			return err
		}
	}
	if position.Version >= machine.VersionTermIDs {
		if err := writeTermStarts(writer, position.TermStarts); err != nil {
			return err
		}
	}
	if err := writeAcceptedLosses(writer, position); err != nil {
		return err
	}
	return writeSettings(writer, position.Settings)
}

// restoreHeader reads the output of writeSnapshotHeader into the position.
func (a *Applier) restoreHeader(reader io.Reader) error {
	var header snapshotHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return fmt.Errorf("read snapshot header: %w", err)
	}
	a.position.Version, a.position.TimeMS, a.position.OriginMS = header.Version, header.TimeMS, header.OriginMS
	if err := a.checkVersion(header.Version); err != nil || !isMigrated(header.Version) {
		return err
	}
	if err := binary.Read(reader, binary.LittleEndian, &a.position.Digest); err != nil {
		return fmt.Errorf("read snapshot digest: %w", err)
	}
	if header.Version >= machine.VersionRetentionSkipsGaps {
		if err := binary.Read(reader, binary.LittleEndian, &a.position.Gaps); err != nil {
			return fmt.Errorf("read snapshot's time gaps: %w", err)
		}
	}
	if header.Version >= machine.VersionTermIDs {
		var err error
		if a.position.TermStarts, err = readTermStarts(reader); err != nil {
			return fmt.Errorf("read snapshot's term starts: %w", err)
		}
	}
	if err := a.position.readAcceptedLosses(reader); err != nil {
		return fmt.Errorf("read snapshot's accepted losses: %w", err)
	}
	return a.restoreSettings(reader)
}
