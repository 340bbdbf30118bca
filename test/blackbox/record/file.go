package record

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A file is a zstd stream of gob values: formatVersion, then one storedEntry after another.
const formatVersion = 1

type storedEntry struct {
	Label                    Label
	Method, Caller           string
	Start, End               time.Duration
	Request, Response, Error storedMessage
}

type storedMessage struct {
	TypeName protoreflect.FullName
	Data     []byte
}

// Recorder appends entries to a file. It is safe for concurrent use.
type Recorder struct {
	startTime time.Time

	mutex      sync.Mutex
	file       *os.File
	compressor *zstd.Encoder
	encoder    *gob.Encoder
	err        error
}

// NewRecorder creates the file at path.
func NewRecorder(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	recorder := &Recorder{
		startTime: time.Now(), file: file, compressor: compressor, encoder: gob.NewEncoder(compressor),
	}
	recorder.err = recorder.encoder.Encode(formatVersion)
	return recorder, nil
}

// GetTime returns the value for Entry.Start of a call that begins now.
func (r *Recorder) GetTime() time.Duration {
	return time.Since(r.startTime)
}

// Append stores entry, with the present time as its End. Close reports a failure to write.
func (r *Recorder) Append(entry Entry) {
	stored := storedEntry{
		Label: entry.Label, Method: entry.Method, Caller: entry.Caller, Start: entry.Start, End: r.GetTime(),
		Request: encodeMessage(entry.Request), Response: encodeMessage(entry.Response),
		Error: encodeMessage(entry.Error),
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = r.encoder.Encode(&stored)
	}
}

// Close completes the file.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.compressor.Close(), r.file.Close())
}

// NewFileSource returns a Source that reads the file at path on each call.
func NewFileSource(path string) Source {
	return func(selectLabel func(Label) bool, handle func(*Entry)) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		decompressor, err := zstd.NewReader(file)
		if err != nil {
			return err
		}
		defer decompressor.Close()
		if err := readEntries(gob.NewDecoder(decompressor), selectLabel, handle); err != nil {
			return fmt.Errorf("read record %s: %w", path, err)
		}
		return nil
	}
}

func readEntries(decoder *gob.Decoder, selectLabel func(Label) bool, handle func(*Entry)) error {
	var version int
	if err := decoder.Decode(&version); err != nil {
		return err
	}
	if version != formatVersion {
		return fmt.Errorf("version=%d, expected %d", version, formatVersion)
	}
	for {
		var stored storedEntry
		if err := decoder.Decode(&stored); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if !selectLabel(stored.Label) {
			continue
		}
		request, requestErr := decodeMessage(stored.Request)
		response, responseErr := decodeMessage(stored.Response)
		errorMessage, errorErr := decodeMessage(stored.Error)
		if err := errors.Join(requestErr, responseErr, errorErr); err != nil {
			return err
		}
		apiError, _ := errorMessage.(*pb.Error)
		handle(&Entry{
			Label: stored.Label, Method: stored.Method, Caller: stored.Caller, Start: stored.Start, End: stored.End,
			Request: request, Response: response, Error: apiError,
		})
	}
}

func encodeMessage(message proto.Message) storedMessage {
	if message == nil || !message.ProtoReflect().IsValid() {
		return storedMessage{}
	}
	return storedMessage{TypeName: proto.MessageName(message), Data: pb.Encode(message.(pb.Marshaler))}
}

func decodeMessage(stored storedMessage) (proto.Message, error) {
	if stored.TypeName == "" {
		return nil, nil
	}
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(stored.TypeName)
	if err != nil {
		return nil, fmt.Errorf("message type %s: %w", stored.TypeName, err)
	}
	message := messageType.New().Interface()
	return message, message.(interface{ UnmarshalVT([]byte) error }).UnmarshalVT(stored.Data)
}
