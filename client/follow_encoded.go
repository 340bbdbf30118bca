package client

import (
	"bytes"
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// FollowEncodedLedger is FollowLedger for readers of a million events a second. It leaves
// batch.Events empty, and passes each event as an encoded LedgerEvent, which handle may keep.
func (c *Client) FollowEncodedLedger(
	ctx context.Context, request *pb.StreamLedgerEventsRequest,
	handle func(batch *pb.LedgerEventBatch, events [][]byte) error,
) error {
	request = proto.CloneOf(request)
	procedure := cervanev1connect.ClearingServiceStreamLedgerEventsProcedure
	return followEncoded(ctx, c, procedure, request, &request.AfterCursor, &request.ClusterId, &request.FromTip, &request.StartAgeMs,
		field.LedgerEventBatchEvents, handle)
}

// FollowEncodedCycles is like FollowEncodedLedger for FollowCycles.
func (c *Client) FollowEncodedCycles(
	ctx context.Context, request *pb.StreamCyclesRequest,
	handle func(batch *pb.StreamCyclesResponse, cycles [][]byte) error,
) error {
	request = proto.CloneOf(request)
	procedure := cervanev1connect.ClearingServiceStreamCyclesProcedure
	return followEncoded(ctx, c, procedure, request, &request.AfterCursor, &request.ClusterId, &request.FromTip, &request.StartAgeMs,
		field.StreamCyclesResponseCycles, handle)
}

// followEncoded advances afterCursor, clusterID, fromTip and startAgeMS, which point into request.
func followEncoded[Request, Batch any, BatchPointer interface {
	*Batch
	pb.GeneratedMessage
	GetCursor() uint64
	GetClusterId() string
}](
	ctx context.Context, c *Client, procedure string, request *Request, afterCursor *uint64, clusterID *string, fromTip *bool,
	startAgeMS *int64, itemField protowire.Number, handle func(BatchPointer, [][]byte) error,
) error {
	method := connect.NewClient[Request, encodedMessage](c.httpClient, c.baseURL+procedure, c.options)
	open := func(ctx context.Context, request *Request) (*connect.ServerStreamForClient[encodedMessage], error) {
		return method.CallServerStream(ctx, connect.NewRequest(request))
	}
	parts := partJoiner[[]byte]{}
	return followStream(ctx, c, wrapOpenAtStart(newStreamStart(*startAgeMS), open, fromTip, startAgeMS), request, func(message *encodedMessage) error {
		batch := BatchPointer(new(Batch))
		items, err := message.splitItems(itemField, batch)
		if err != nil {
			return err
		}
		*afterCursor, *clusterID, *fromTip = batch.GetCursor(), batch.GetClusterId(), false
		if !parts.addPart(0, batch.GetCursor(), &items) {
			return nil
		}
		return handle(batch, items)
	})
}

// encodedMessage is a response that the codec does not decode.
type encodedMessage struct {
	// SizedMarshaler is nil, because the message is never sent.
	pb.SizedMarshaler
	encoded []byte
}

func (m *encodedMessage) Reset() { m.encoded = nil }

func (m *encodedMessage) UnmarshalVT(encoded []byte) error {
	m.encoded = bytes.Clone(encoded)
	return nil
}

// splitItems returns the elements of the repeated itemField, and decodes every other field into header.
func (m *encodedMessage) splitItems(itemField protowire.Number, header pb.GeneratedMessage) ([][]byte, error) {
	const typicalItemBytes = 150
	items := make([][]byte, 0, len(m.encoded)/typicalItemBytes)
	for rest := m.encoded; len(rest) > 0; {
		field, wireType, tagSize := protowire.ConsumeTag(rest)
		if field == itemField && wireType == protowire.BytesType {
			if item, size := protowire.ConsumeBytes(rest[tagSize:]); size >= 0 {
				items, rest = append(items, item), rest[tagSize+size:]
				continue
			}
		}
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if err := header.UnmarshalVT(rest[:size]); err != nil {
			return nil, err
		}
		rest = rest[size:]
	}
	return items, nil
}
