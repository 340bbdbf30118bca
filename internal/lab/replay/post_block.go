package replay

import (
	"strings"

	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const textBlockBytes = 4 << 10

// postBlock allocates the text of one ledger's posts consecutively. It has left the
// cache when their results arrive, in the same order, so the hardware can then prefetch it.
type postBlock struct{ text strings.Builder }

// pendingPost is what a post keeps until its result.
type pendingPost struct {
	// text has the ID, the debtor and the creditor.
	text             string
	amount           int64
	idEnd, debtorEnd int32
}

func (b *postBlock) createPost(event *dayfile.Event) pendingPost {
	if size := len(event.ID) + len(event.Participant) + len(event.Counterparty); b.text.Cap()-b.text.Len() < size {
		b.text.Reset()
		b.text.Grow(max(size, textBlockBytes))
	}
	start := b.text.Len()
	b.text.WriteString(event.ID)
	b.text.WriteString(event.Participant)
	b.text.WriteString(event.Counterparty)
	return pendingPost{
		text: b.text.String()[start:], amount: event.Amount,
		idEnd: int32(len(event.ID)), debtorEnd: int32(len(event.ID) + len(event.Participant)),
	}
}

// postMessages is the memory of one post's write.
type postMessages struct {
	write   pb.Write
	kind    pb.Write_Post
	request pb.PostObligationRequest
}

// buildWrite returns a message that is valid until the next call.
func (m *postMessages) buildWrite(ledger uint32, post pendingPost) *pb.Write {
	request := &m.request
	request.Ledger, request.Amount, request.Id = ledger, post.amount, post.text[:post.idEnd]
	request.Debtor, request.Creditor = post.text[post.idEnd:post.debtorEnd], post.text[post.debtorEnd:]
	if m.write.Kind == nil {
		m.write.Kind, m.kind.Post = &m.kind, request
	}
	return &m.write
}
