package journal

import (
	"github.com/cervane/cervane/internal/base/flat"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A request is a client's accepted command, other than a post, exactly as the ledger received it. It follows the
// records of its effects, and lets a restore repeat the write under its own ID. It is stored at the end of a
// record of kindActor, where a reader of the previous release ignores it during a rolling upgrade.

// KindRequest is the Kind that a Reader reports for a request. The value is not stored.
const KindRequest Kind = 0xff

// AddRequest adds command as a request of the current actor.
func (w *Writer) AddRequest(command *pb.LedgerCommand) {
	e := &w.encoder
	e.actor = append(e.actor[:0], e.pendingActor...)
	buffer, start := e.startRecord(kindActor)
	buffer = append(buffer, e.actor...)
	if len(e.actor) == 0 {
		buffer = appendString(appendString(buffer, ""), "")
	}
	buffer, _ = pb.AppendMessage(buffer, command)
	e.buffer = flat.FinishSized(buffer, start)
}

// ResetWithRequests is Reset, after which ReadRecord also returns records of KindRequest.
func (r *Reader) ResetWithRequests(batch []byte) {
	r.Reset(batch)
	r.includesRequests = true
}

// DecodeRequest returns the command in a record of KindRequest. It does not alias the batch.
func (r *Reader) DecodeRequest() (*pb.LedgerCommand, error) {
	command := &pb.LedgerCommand{}
	return command, command.UnmarshalVT(r.body.Data[r.body.Offset:])
}
