package archivestore

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	segmentSuffix   = ".log"
	segmentIDBytes  = 16
	readBufferBytes = 256 << 10
)

// segmentFormat is a StoredArchiveHeader, followed by writes. A write is a frame that holds the segment's ID,
// followed by one frame for each StoredArchiveRecord.
var segmentFormat = disk.Format{Name: "cervane-archive-log", Version: 1}

func formatSegmentName(sequence uint64) string {
	return fmt.Sprintf("%012d%s", sequence, segmentSuffix)
}

// segment describes one file of the arrival order.
type segment struct {
	header *pb.StoredArchiveHeader
	// size is the number of durable bytes.
	size int64
	// precedingBytes is the running total of the sizes of earlier segments.
	precedingBytes int64
}

// segmentReader decodes a segment.
type segmentReader struct {
	header *pb.StoredArchiveHeader
	source *bufio.Reader
	frame  []byte
	// offset is the end of the last valid frame.
	offset int64
	// isAtDamage is true if the frame at offset is corrupt.
	isAtDamage bool
}

func newSegmentReader(source io.Reader, sequence uint64) (*segmentReader, error) {
	reader := &segmentReader{header: new(pb.StoredArchiveHeader), source: bufio.NewReaderSize(source, readBufferBytes)}
	if err := segmentFormat.ReadMessage(reader.source, reader.header); err != nil {
		return nil, fmt.Errorf("read segment %d: %w", sequence, err)
	}
	if reader.header.Sequence != sequence || reader.header.Catalog == nil {
		return nil, disk.NewCorruptionError("segment has sequence=%d, expected %d", reader.header.Sequence, sequence)
	}
	reader.offset = getHeaderSize(reader.header)
	return reader, nil
}

func getHeaderSize(header *pb.StoredArchiveHeader) int64 {
	return int64(len(segmentFormat.EncodeHeader()) + disk.FrameOverhead + header.SizeVT())
}

// newDamagedHeaderReader returns a reader whose skipDamage moves to the first write after header.
func newDamagedHeaderReader(header *pb.StoredArchiveHeader) *segmentReader {
	return &segmentReader{header: header, source: bufio.NewReader(nil), offset: getHeaderSize(header) - 1, isAtDamage: true}
}

// readRecords calls visit for each record, until the end of the segment or an error.
func (r *segmentReader) readRecords(visit func(record *pb.StoredArchiveRecord) error) error {
	for {
		if _, err := r.source.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		frame, err := disk.ReadFrame(r.source, r.frame)
		if r.isAtDamage = errors.Is(err, disk.ErrCorrupt); err != nil {
			return fmt.Errorf("read segment %d at offset=%d: %w", r.header.Sequence, r.offset, err)
		}
		r.frame, r.offset = frame, r.offset+int64(len(frame))
		if string(frame[disk.FrameOverhead:]) == string(r.header.Id) {
			continue
		}
		record := new(pb.StoredArchiveRecord)
		if err := disk.Unmarshal(frame[disk.FrameOverhead:], record); err != nil {
			return err
		}
		if err := visit(record); err != nil {
			return err
		}
	}
}

// skipDamage moves to the first valid frame after the corrupt one, or to the end. content is the whole segment.
func (r *segmentReader) skipDamage(content []byte) {
	// The start of the next write bounds the search, and the size of each frame that it examines.
	start, end := min(int(r.offset)+1, len(content)), len(content)
	if distance := bytes.Index(content[start:], disk.AppendFrame(nil, r.header.Id)); distance >= 0 {
		end = start + distance
	}
	for ; start < end; start++ {
		if _, _, err := disk.ParseFrame(content[start:end]); err == nil {
			break
		}
	}
	r.offset, r.isAtDamage = int64(start), false
	r.source.Reset(bytes.NewReader(content[start:]))
}

// openFile returns the first size bytes of a file that must exist.
func openFile(directory disk.Directory, name string, size int64) (io.ReadCloser, error) {
	file, err := directory.FS.Open(directory.GetPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, disk.NewCorruptionError("%s is missing", directory.GetPath(name))
	}
	if err != nil {
		return nil, disk.ConvertMediaError(err)
	}
	return struct {
		io.Reader
		io.Closer
	}{io.LimitReader(file, size), file}, nil
}
