package streams

import (
	"iter"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/gateway/httpio"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// The repeated fields of StreamCyclesResponse and LedgerEventBatch.
const (
	cyclesField = field.StreamCyclesResponseCycles
	eventsField = field.LedgerEventBatchEvents
)

// maxJSONPartBytes bounds the binary size of a message's items in JSON, which is up to 32 times larger, and which
// takes several times that to encode.
const maxJSONPartBytes = 128 << 10

func getMaxPartBytes(connection connect.StreamingHandlerConn) int {
	if strings.Contains(connection.RequestHeader().Get("Content-Type"), "json") {
		return maxJSONPartBytes
	}
	return pb.MaxStreamItemBytes
}

// sendRecord adds the fields of record to message and sends what follows position, in parts if it is large.
// cursor points into message. The elements of itemField stay encoded: every batch of a busy ledger is large.
func sendRecord[T any, Message interface {
	*T
	proto.Message
	UnmarshalVT([]byte) error
}](
	stream *connect.ServerStream[T], message Message,
	cursor *uint64, itemField protowire.Number, position pb.StreamPosition, record []byte,
) error {
	maxPartBytes := getMaxPartBytes(stream.Conn())
	if len(record) <= maxPartBytes && position.GetSentCount(*cursor) == 0 {
		return stream.Send(httpio.AttachEncodedFields(message, record))
	}
	items, otherFields, err := splitItems(record, itemField)
	if err == nil {
		err = message.UnmarshalVT(otherFields)
	}
	if err != nil {
		return pb.NewError(apierror.Internal, "decode the record at cursor=%d: %v", *cursor, err)
	}
	for binaryPart, binaryCursor := range pb.SplitBatch(position, *cursor, items) {
		parts := pb.SplitPart(position, binaryCursor, binaryPart, maxPartBytes)
		if err := sendParts(stream, message, cursor, itemField, parts); err != nil {
			return err
		}
		position = pb.DecodeCursor(binaryCursor)
	}
	return nil
}

// sendParts sends message once with the items and the cursor of each of parts. cursor points into message.
func sendParts[T any, Message interface {
	*T
	proto.Message
}](
	stream *connect.ServerStream[T], message Message,
	cursor *uint64, itemField protowire.Number, parts iter.Seq2[[]encodedItem, uint64],
) error {
	var fields []byte
	for part, partCursor := range parts {
		*cursor, fields = partCursor, fields[:0]
		for _, item := range part {
			fields = protowire.AppendBytes(protowire.AppendTag(fields, itemField, protowire.BytesType), item)
		}
		if err := stream.Send(httpio.AttachEncodedFields(message, fields)); err != nil {
			return err
		}
	}
	return nil
}

// encodedItem is a message without its tag and length.
type encodedItem []byte

// SizeVT implements pb.Sizer.
func (i encodedItem) SizeVT() int { return len(i) }

// splitItems returns the elements of itemField, which point into record, and a copy of its other fields.
func splitItems(record []byte, itemField protowire.Number) (items []encodedItem, otherFields []byte, err error) {
	const typicalItemBytes = 128
	items = make([]encodedItem, 0, len(record)/typicalItemBytes)
	for len(record) > 0 {
		field, wireType, size := protowire.ConsumeField(record)
		if size < 0 {
			return nil, nil, protowire.ParseError(size)
		}
		if field == itemField && wireType == protowire.BytesType {
			item, _ := protowire.ConsumeBytes(record[protowire.SizeTag(field):size])
			items = append(items, item)
		} else {
			otherFields = append(otherFields, record[:size]...)
		}
		record = record[size:]
	}
	return items, otherFields, nil
}
