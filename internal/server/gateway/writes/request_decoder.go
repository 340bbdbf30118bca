package writes

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/flat"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// postsPerBlock posts are allocated together.
const postsPerBlock = 64

// requestDecoder decodes the writes that httpio.BinaryCodec has left encoded. It reuses the messages of the posts that
// have only the five required fields, whose strings alias the request. See journal/decisions/posting-path.md.
type requestDecoder struct {
	writes []*pb.Write
	// blocks holds the reused posts, of which postCount are in use. Their optional fields stay zero.
	blocks    []*[postsPerBlock]postMessages
	postCount int
}

type postMessages struct {
	write   pb.Write
	kind    pb.Write_Post
	request pb.PostObligationRequest
}

var requestDecoders = sync.Pool{New: func() any { return &requestDecoder{} }}

// useWrites calls use with the writes of request, which are valid during that call. Their strings stay valid.
// If there are more than contract.MaxBatchItems, the excess is nil.
func useWrites(request *pb.WriteBatchRequest, use func(writes []*pb.Write)) *pb.Error {
	decoder := requestDecoders.Get().(*requestDecoder)
	defer decoder.releaseWrites()
	decoder.writes = append(decoder.writes, request.Writes...)
	if err := pb.VisitFields(request.ProtoReflect().GetUnknown(), decoder.addField); err != nil {
		return pb.NewError(apierror.InvalidArgument, "decode writes[%d]: %v", len(decoder.writes), err)
	}
	use(decoder.writes)
	return nil
}

// releaseWrites returns d to the pool, without a reference to its request.
func (d *requestDecoder) releaseWrites() {
	for index := range d.postCount {
		request := &d.getPost(index).request
		request.Debtor, request.Id, request.Creditor = "", "", ""
	}
	clear(d.writes)
	d.writes, d.postCount = d.writes[:0], 0
	requestDecoders.Put(d)
}

func (d *requestDecoder) getPost(index int) *postMessages {
	return &d.blocks[index/postsPerBlock][index%postsPerBlock]
}

func (d *requestDecoder) addField(number protowire.Number, encoded []byte) error {
	if number != field.WriteBatchRequestWrites {
		return nil
	}
	var write *pb.Write
	if len(d.writes) < contract.MaxBatchItems {
		if write = d.decodePlainPost(encoded); write == nil {
			write = &pb.Write{}
			if err := write.UnmarshalVT(encoded); err != nil {
				return err
			}
		}
	}
	d.writes = append(d.writes, write)
	return nil
}

// decodePlainPost returns nil unless encoded is a post that has at most its first five fields, in ascending order.
func (d *requestDecoder) decodePlainPost(encoded []byte) *pb.Write {
	outer := flat.Decoder{Data: encoded}
	if !outer.ReadTag(field.WritePost, flat.BytesType) {
		return nil
	}
	fields := flat.Decoder{Data: outer.ReadBytes()}
	ledger, debtor := fields.ReadUintField(field.PostObligationRequestLedger), fields.ReadStringField(field.PostObligationRequestDebtor)
	id, creditor := fields.ReadStringField(field.PostObligationRequestID), fields.ReadStringField(field.PostObligationRequestCreditor)
	amount := fields.ReadUintField(field.PostObligationRequestAmount)
	if !outer.IsAtEnd() || !fields.IsAtEnd() {
		return nil
	}
	if d.postCount == len(d.blocks)*postsPerBlock {
		d.blocks = append(d.blocks, new([postsPerBlock]postMessages))
	}
	post := d.getPost(d.postCount)
	d.postCount++
	request := &post.request
	request.Ledger, request.Debtor, request.Id, request.Creditor, request.Amount = uint32(ledger), debtor, id, creditor, int64(amount)
	post.write.Kind, post.kind.Post = &post.kind, request
	return &post.write
}
