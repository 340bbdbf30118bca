package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// MaxPartCount is the number of auditors among which one audit can be divided.
const MaxPartCount = cycleShardCount

// Partition makes an auditor one of several, which together run every check. Each audits some of the
// ledgers, and joins the legs and outcomes of the submissions whose IDs hash to it. It ignores what it
// is told about another part's submissions, except through ObserveEncodedOutcomes.
type Partition struct {
	// Count is 0 or 1 for an auditor that has no other part.
	Index, Count  int
	IsLocalLedger func(ledger uint32) bool
	// Forward must pass message, which it may keep, to ObserveForwarded of another part, in order.
	Forward func(part int, message []byte)
}

// HasLedger reports whether this part audits ledger.
func (p *Partition) HasLedger(ledger uint32) bool {
	return p.Count <= 1 || p.IsLocalLedger(ledger)
}

// getOwner returns the part that joins a submission, from its fingerprint or the index of its cycleShard.
func (p *Partition) getOwner(key fingerprint) int {
	return int(key%cycleShardCount) % max(p.Count, 1)
}

// The first byte of a forwarded message.
const (
	messageLegs byte = iota
	messageOutcomes
)

// legUpdateBytes is the size of an encoded legUpdate without its submission ID: the
// hashlock, the ledgers, the hop count, the leg index, the state, isTimelyClaim, isGuarded and seven numbers.
const legUpdateBytes = sha256.Size + maxHopCount + 5 + 7*8

var errMalformedMessage = errors.New("another part of the audit sent a malformed message")

// encodeLegUpdates takes the updates of one cycleShard from the batch at cursor and timeMS.
func encodeLegUpdates(updates []legUpdate, cursor uint64, timeMS int64) []byte {
	const headerBytes, typicalIDBytes = 1 + 2*8, 40
	message := append(make([]byte, 0, headerBytes+len(updates)*(legUpdateBytes+typicalIDBytes)), messageLegs)
	message = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(message, cursor), uint64(timeMS))
	for index := range updates {
		u := &updates[index]
		message = append(append(message, u.terms.hashlock[:]...), u.terms.ledgers[:]...)
		message = append(message, byte(u.terms.hopCount), byte(u.index), byte(u.state),
			byte(protowire.EncodeBool(u.isTimelyClaim)), byte(protowire.EncodeBool(u.terms.isGuarded)))
		for _, number := range [...]uint64{
			uint64(u.terms.digest), uint64(u.payer), uint64(u.payee), uint64(u.terms.amount),
			uint64(u.terms.leaseUntilMS), uint64(u.firstTimeoutMS), uint64(u.finalTimeoutMS),
		} {
			message = binary.LittleEndian.AppendUint64(message, number)
		}
		message = protowire.AppendString(message, u.submissionID)
	}
	return message
}

// decodeUpdate returns what follows the update in encoded, of which text is a copy.
func (u *legUpdate) decodeUpdate(encoded []byte, text string) (rest []byte, err error) {
	id, size := protowire.ConsumeBytes(encoded[min(legUpdateBytes, len(encoded)):])
	if size < 0 {
		return nil, errMalformedMessage
	}
	rest = encoded[legUpdateBytes+size:]
	idEnd := len(text) - len(rest)
	u.submissionID, u.submissionKey = text[idEnd-len(id):idEnd], hashBytes(id)
	encoded = encoded[copy(u.terms.hashlock[:], encoded):]
	encoded = encoded[copy(u.terms.ledgers[:], encoded):]
	u.terms.hopCount, u.index, u.state = int(encoded[0]), int(encoded[1]), pb.LegState(encoded[2])
	u.isTimelyClaim, u.terms.isGuarded = encoded[3] != 0, encoded[4] != 0
	getNumber := func(index int) uint64 { return binary.LittleEndian.Uint64(encoded[5+8*index:]) }
	u.terms.digest, u.payer, u.payee = fingerprint(getNumber(0)), fingerprint(getNumber(1)), fingerprint(getNumber(2))
	u.terms.amount, u.terms.leaseUntilMS = int64(getNumber(3)), int64(getNumber(4))
	u.firstTimeoutMS, u.finalTimeoutMS = int64(getNumber(5)), int64(getNumber(6))
	return rest, nil
}

// ObserveForwarded takes a message that another part gave to Partition.Forward.
func (a *Auditor) ObserveForwarded(message []byte) error {
	switch {
	case len(message) > 1+2*8 && message[0] == messageLegs:
		cursor, timeMS := binary.LittleEndian.Uint64(message[1:]), int64(binary.LittleEndian.Uint64(message[1+8:]))
		return a.observeForwardedLegs(message[1+2*8:], cursor, timeMS)
	case len(message) > 0 && message[0] == messageOutcomes:
		return a.observeForwardedOutcomes(message[1:])
	}
	return errMalformedMessage
}

func (a *Auditor) observeForwardedLegs(encoded []byte, cursor uint64, timeMS int64) (err error) {
	var updates [chunkSize]legUpdate
	for text := string(encoded); len(encoded) > 0; {
		count := 0
		for ; count < chunkSize && len(encoded) > 0; count++ {
			encoded, err = updates[count].decodeUpdate(encoded, text)
			if err != nil {
				return err
			}
		}
		a.cycles.joinLegs(updates[:count], cursor, timeMS)
	}
	return nil
}

// ObserveEncodedOutcomes is ObserveOutcome for encoded cycles. It forwards those of other parts.
// getReceiptTime is called once for each cycle, which it must not keep.
func (a *Auditor) ObserveEncodedOutcomes(cycles [][]byte, getReceiptTime func(*pb.Cycle) int64) error {
	var messages [MaxPartCount][]byte
	partition, cycle := &a.config.Partition, &pb.Cycle{}
	for _, encoded := range cycles {
		if err := DecodeCycle(encoded, cycle); err != nil {
			return err
		}
		receivedAtMS, owner := getReceiptTime(cycle), partition.getOwner(hashText(cycle.SubmissionId))
		if owner == partition.Index {
			a.ObserveOutcome(cycle, receivedAtMS)
			continue
		}
		if messages[owner] == nil {
			messages[owner] = []byte{messageOutcomes}
		}
		messages[owner] = binary.LittleEndian.AppendUint64(messages[owner], uint64(receivedAtMS))
		messages[owner] = protowire.AppendBytes(messages[owner], encoded)
	}
	for owner, message := range messages {
		if message != nil {
			partition.Forward(owner, message)
		}
	}
	return nil
}

func (a *Auditor) observeForwardedOutcomes(rest []byte) error {
	for cycle := (&pb.Cycle{}); len(rest) > 0; {
		encoded, size := protowire.ConsumeBytes(rest[min(8, len(rest)):])
		if size < 0 {
			return errMalformedMessage
		}
		if err := DecodeCycle(encoded, cycle); err != nil {
			return err
		}
		a.ObserveOutcome(cycle, int64(binary.LittleEndian.Uint64(rest)))
		rest = rest[8+size:]
	}
	return nil
}

// DecodeCycle reuses the memory of cycle, whose strings then point into encoded.
func DecodeCycle(encoded []byte, cycle *pb.Cycle) error {
	cycle.ResetVT()
	if err := cycle.UnmarshalVTUnsafe(encoded); err != nil {
		return fmt.Errorf("decode an outcome: %w", err)
	}
	return nil
}
