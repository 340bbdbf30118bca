package disk

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ErrUnsupportedVersion reports intact data in a format version that this build
// cannot read. Unlike ErrCorrupt, it is no reason to discard the data.
var ErrUnsupportedVersion = errors.New("format version is not supported")

// Format identifies the layout of a file or a stream. Its header is the first
// frame: the version in 4 bytes, then the name.
type Format struct {
	Name    string
	Version uint32
	// OldestVersion, unless 0, is the first version that Version only adds to. Those are read too.
	OldestVersion uint32
}

// Unmarshaler is a message with a generated decoder.
type Unmarshaler interface {
	UnmarshalVT([]byte) error
}

// Unmarshal decodes the payload of a frame into message.
func Unmarshal(payload []byte, message Unmarshaler) error {
	if err := message.UnmarshalVT(payload); err != nil {
		return NewDecodingError("decode %T: %v", message, err)
	}
	return nil
}

// EncodeHeader returns the header frame.
func (f Format) EncodeHeader() []byte {
	return AppendFrame(nil, append(binary.LittleEndian.AppendUint32(nil, f.Version), f.Name...))
}

// ReadHeader consumes the header frame and checks that it names f.
func (f Format) ReadHeader(reader io.Reader) error {
	frame, err := ReadFrame(reader, nil)
	if err != nil {
		return fmt.Errorf("read %s header: %w", f.Name, err)
	}
	payload := frame[FrameOverhead:]
	if len(payload) < 4 || string(payload[4:]) != f.Name {
		return NewCorruptionError("header is %.40q, expected format=%s", payload, f.Name)
	}
	version := binary.LittleEndian.Uint32(payload)
	if version > f.Version || version < cmp.Or(f.OldestVersion, f.Version) {
		return fmt.Errorf("%s has version=%d, expected %d: %w", f.Name, version, f.Version, ErrUnsupportedVersion)
	}
	return nil
}

// EncodeMessage returns the header frame followed by a frame that holds message.
func (f Format) EncodeMessage(message pb.Marshaler) []byte {
	return AppendFrame(f.EncodeHeader(), pb.Encode(message))
}

// ReadMessage consumes exactly what EncodeMessage returned.
func (f Format) ReadMessage(reader io.Reader, message Unmarshaler) error {
	if err := f.ReadHeader(reader); err != nil {
		return err
	}
	frame, err := ReadFrame(reader, nil)
	if err != nil {
		return fmt.Errorf("read %s: %w", f.Name, err)
	}
	return Unmarshal(frame[FrameOverhead:], message)
}
