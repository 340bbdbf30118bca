package replay

import (
	"strings"

	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	postsPerBlock    = 64
	typicalTextBytes = 40
)

// postBlock allocates one ledger's posts and their text consecutively. They have left the
// cache when their results arrive, in the same order, so the hardware can then prefetch them.
type postBlock struct {
	unused []postMessages
	text   strings.Builder
}

type postMessages struct {
	write   pb.Write
	kind    pb.Write_Post
	request pb.PostObligationRequest
}

func (b *postBlock) createPost(event dayfile.Event) *pb.Write {
	if len(b.unused) == 0 {
		b.unused = make([]postMessages, postsPerBlock)
		b.text.Reset()
		b.text.Grow(postsPerBlock * typicalTextBytes)
	}
	post := &b.unused[0]
	b.unused = b.unused[1:]
	request := &post.request
	request.Ledger, request.Amount, request.Id = event.Ledger, event.Amount, b.copyText(event.ID)
	request.Debtor, request.Creditor = b.copyText(event.Participant), b.copyText(event.Counterparty)
	post.write.Kind, post.kind.Post = &post.kind, request
	return &post.write
}

func (b *postBlock) copyText(text string) string {
	start := b.text.Len()
	b.text.WriteString(text)
	return b.text.String()[start:]
}
