// Package httpio encodes the gateway's messages, and bounds the size and the duration of its HTTP requests and
// responses.
package httpio

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/api/contract"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An empty item takes 2 or 3 bytes on the wire and about 100 in memory. These
// limits, far above any valid message, refuse a message of millions of them
// before it is decoded.
const (
	maxTopLevelFields = 10 * contract.MaxBatchItems
	// A write has two objects. Only an operator may send submissions, which have more.
	maxJSONObjects       = 4 * contract.MaxBatchItems
	maxSubmissionObjects = 50 * contract.MaxBatchItems
)

var errTooManyItems = fmt.Errorf("the message has far more than the maximum of %d items", contract.MaxBatchItems)

// WithCodecs returns the option that installs the binary and the JSON codec.
func WithCodecs() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(BinaryCodec{}),
		connect.WithCodec(JSONCodec{name: "json"}),
		connect.WithCodec(JSONCodec{name: "json; charset=utf-8"}),
	)
}

// BinaryCodec refuses a request with far too many items before it decodes them.
type BinaryCodec struct{ contract.BinaryCodec }

func (c BinaryCodec) Unmarshal(data []byte, message any) error {
	for rest, fieldCount := data, 0; len(rest) > 2*(maxTopLevelFields-fieldCount); fieldCount++ {
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return protowire.ParseError(size)
		}
		rest = rest[size:]
		if fieldCount == maxTopLevelFields {
			return errTooManyItems
		}
	}
	switch message.(type) {
	case *pb.SubmitCyclesRequest, *pb.WriteBatchRequest:
		// The handlers decode the items into messages that they reuse.
		AttachEncodedFields(message.(proto.Message), bytes.Clone(data))
		return nil
	}
	return c.BinaryCodec.Unmarshal(data, message)
}

// AttachEncodedFields adds already encoded fields to message, as unknown
// fields. A binary response then copies them, with no decoding and encoding.
func AttachEncodedFields[Message proto.Message](message Message, encoded []byte) Message {
	message.ProtoReflect().SetUnknown(encoded)
	return message
}

// JSONCodec differs from Connect's in four ways: it refuses unknown fields, so
// that a misspelled filter is not ignored; it refuses decimal amounts; it writes
// zero values; and it expands what AttachEncodedFields has added.
type JSONCodec struct{ name string }

var jsonOptions = protojson.MarshalOptions{EmitDefaultValues: true}

func (c JSONCodec) Name() string { return c.name }

func (JSONCodec) Marshal(value any) ([]byte, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("encode %T: expected a protobuf message", value)
	}
	// A pass through the binary form costs little beside the JSON encoding.
	encoded, err := contract.BinaryCodec{}.Marshal(message)
	if err != nil {
		return nil, err
	}
	message = message.ProtoReflect().New().Interface()
	if err := (contract.BinaryCodec{}).Unmarshal(encoded, message); err != nil {
		return nil, err
	}
	if batch, isBatch := message.(*pb.LedgerEventBatch); isBatch {
		return marshalEventsJSON(batch)
	}
	return jsonOptions.Marshal(message)
}

func (JSONCodec) Unmarshal(data []byte, value any) error {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("decode %T: expected a protobuf message", value)
	}
	objectCount, itemCount := countJSONObjects(data)
	// A batch that is too large gets empty items, for which its handler answers BATCH_TOO_LARGE.
	isTooLarge := itemCount > contract.MaxBatchItems && itemCount <= maxSubmissionObjects
	maxObjectCount := maxJSONObjects
	switch request := message.(type) {
	case *pb.SubmitCyclesRequest:
		maxObjectCount = maxSubmissionObjects
	case *pb.WriteBatchRequest:
		if isTooLarge {
			request.Writes = make([]*pb.Write, itemCount)
			return nil
		}
	case *pb.PostObligationsRequest:
		if isTooLarge {
			request.Obligations = make([]*pb.PostObligationRequest, itemCount)
			return nil
		}
	}
	if objectCount > maxObjectCount {
		return errTooManyItems
	}
	if err := protojson.Unmarshal(data, message); err != nil {
		// The error quotes the whole of an unknown key.
		return fmt.Errorf("%.500s", err.Error())
	}
	return checkJSONAmounts(data, message.ProtoReflect().Descriptor())
}

// countJSONObjects counts all objects, and those that are directly inside the outermost one.
func countJSONObjects(data []byte) (objectCount, itemCount int) {
	isInString, depth := false, 0
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			index++
		case isInString:
		case character == '{':
			if objectCount, depth = objectCount+1, depth+1; depth == 2 {
				itemCount++
			}
		case character == '}':
			depth--
		}
	}
	return objectCount, itemCount
}
