package wire

import (
	"strings"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Leg is one hop of a Submission. Its payee is the next leg's payer.
type Leg struct {
	Payer       string
	Allocations Allocations
	Ledger      uint8
}

// Submission is the flat form of a pb.CycleSubmission whose chain is closed.
type Submission struct {
	ID                 string
	Amount, DeadlineMS int64
	NoWait             bool
	HopCount           uint8
	Legs               [swap.MaxHops]Leg
}

// GetLegs returns the first HopCount legs.
func (s *Submission) GetLegs() []Leg { return s.Legs[:s.HopCount] }

// GetPayee returns the payee of the leg at legIndex.
func (s *Submission) GetPayee(legIndex int) string {
	if legIndex+1 == int(s.HopCount) {
		return s.Legs[0].Payer
	}
	return s.Legs[legIndex+1].Payer
}

// IsTrade reports whether the legs are the two sides of a trade.
func (s *Submission) IsTrade() bool {
	if s.HopCount != 2 || !s.Legs[0].Allocations.IsCashLeg() {
		return false
	}
	id, _ := s.Legs[0].Allocations.GetFirst()
	return swap.ParsePurposeID(id).GetTradeId() != ""
}

// SetMessage overwrites s with message, which has at most swap.MaxHops legs. It
// encodes the allocations at the end of scratch, and returns the extended scratch.
func (s *Submission) SetMessage(message *pb.CycleSubmission, scratch []byte) []byte {
	s.ID, s.Amount, s.DeadlineMS, s.NoWait = message.SubmissionId, message.Amount, message.DeadlineMs, message.NoWait
	s.HopCount = uint8(len(message.Legs))
	for index, leg := range message.Legs {
		start := len(scratch)
		scratch = AppendAllocationMessages(scratch, leg.Allocations)
		s.Legs[index] = Leg{Payer: leg.Payer, Allocations: scratch[start:], Ledger: uint8(min(leg.Ledger, 255))}
	}
	return scratch
}

// BuildMessage returns a copy of the submission.
func (s *Submission) BuildMessage() *pb.CycleSubmission {
	message := &pb.CycleSubmission{
		SubmissionId: strings.Clone(s.ID), Amount: s.Amount, DeadlineMs: s.DeadlineMS, NoWait: s.NoWait,
	}
	for index, leg := range s.GetLegs() {
		message.Legs = append(message.Legs, &pb.Leg{
			Ledger: uint32(leg.Ledger), Payer: strings.Clone(leg.Payer), Payee: strings.Clone(s.GetPayee(index)),
			Allocations: leg.Allocations.BuildMessages(),
		})
	}
	return message
}

// AppendSubmission adds submission to batch, which is empty or a result of this function.
func AppendSubmission(batch []byte, submission *Submission) []byte {
	return submission.AppendFields(startBatch(batch, formatSubmissions))
}

// AppendEncodedSubmission is AppendSubmission for what AppendFields has encoded.
func AppendEncodedSubmission(batch, encoded []byte) []byte {
	return append(startBatch(batch, formatSubmissions), encoded...)
}

// EncodeSubmissions returns a batch of messages, each of which has at most swap.MaxHops legs.
func EncodeSubmissions(messages ...*pb.CycleSubmission) (batch []byte) {
	var submission Submission
	var scratch []byte
	for _, message := range messages {
		scratch = submission.SetMessage(message, scratch[:0])
		batch = AppendSubmission(batch, &submission)
	}
	return batch
}

// AppendFields appends the submission's encoding, without the header of a batch.
func (s *Submission) AppendFields(buffer []byte) []byte {
	buffer = appendInt(appendInt(appendBytes(buffer, s.ID), s.Amount), s.DeadlineMS)
	buffer = append(buffer, flat.SelectFlag(s.NoWait, 1), s.HopCount)
	for index := range s.HopCount {
		leg := &s.Legs[index]
		buffer = appendBytes(appendBytes(append(buffer, leg.Ledger), leg.Payer), leg.Allocations)
	}
	return buffer
}

// DecodeFields overwrites s with what AppendFields has encoded.
func (s *Submission) DecodeFields(encoded []byte) error {
	d := newFieldDecoder(encoded)
	d.readSubmission(s)
	return d.GetError()
}

func (d *decoder) readSubmission(s *Submission) {
	s.ID, s.Amount, s.DeadlineMS = d.ReadString(), d.ReadInt(), d.ReadInt()
	s.NoWait, s.HopCount = d.ReadUint8() != 0, d.readCount("hop_count", swap.MaxHops)
	for index := range s.HopCount {
		leg := &s.Legs[index]
		leg.Ledger, leg.Payer, leg.Allocations = d.ReadUint8(), d.ReadString(), d.ReadBytes()
	}
}

// SubmissionReader decodes a batch of submissions. It checks the structure, not the values.
type SubmissionReader struct{ decoder }

// NewSubmissionReader returns a reader at the first submission of batch.
func NewSubmissionReader(batch []byte) SubmissionReader {
	return SubmissionReader{newDecoder(batch, formatSubmissions)}
}

// ReadSubmission overwrites submission with the next one. It returns false at the end or after an error.
func (r *SubmissionReader) ReadSubmission(submission *Submission) bool {
	if !r.HasMore() {
		return false
	}
	r.readSubmission(submission)
	return !r.IsMalformed()
}

// GetSubmissionID returns the ID in what AppendFields has encoded.
func GetSubmissionID(encoded []byte) string {
	d := newFieldDecoder(encoded)
	return d.ReadString()
}
