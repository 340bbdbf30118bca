// Package framed defines the framed protocol, and implements its client. The SDK and a gateway select it by ALPN instead
// of HTTP/2. It multiplexes calls that have one small request, with no header blocks, one frame for each request and one
// write for each response. See journal/decisions/framed-protocol.md.
//
// A frame is a type (1 byte), a payload size (3 bytes), a call ID (4 bytes) and the payload. Integers are big-endian.
package framed

import (
	"encoding/binary"
	"fmt"
	"io"
)

const (
	// Protocol is the ALPN identifier. Any change of the frames needs a new one.
	Protocol = "cervane-framed/2"

	// HeaderBytes is the size of a frame without its payload.
	HeaderBytes = 8
	// MaxPayloadBytes fits the largest token. It is small, because a receiver gets no byte of an incomplete frame.
	MaxPayloadBytes = 16 << 10
	// MaxRequestBytes leaves room for the method's name in a TypeCall frame.
	MaxRequestBytes = MaxPayloadBytes - 256
	// EnvelopeBytes is the size of gRPC's flags and length, which precede each message of a response.
	EnvelopeBytes = 5
	// MaxCallCount bounds the calls and probes of a connection that have not had their TypeEnd frame.
	MaxCallCount = 1024
	// WindowBytes is the initial credit of a call for TypeData payloads. Each TypeCredit frame adds CreditBytes.
	WindowBytes, CreditBytes = 4 << 20, 256 << 10
)

// Type is the first byte of a frame.
type Type byte

// The client sends these types.
const (
	// TypeToken has the bearer token of all later calls.
	TypeToken Type = iota + 1
	// TypeCall has the size of the method's name (1 byte), that name and the encoded request.
	TypeCall
	// TypeProbe is a call that needs no token, and that fails unless the gateway is ready. OVERLOADED stands for
	// a ready gateway with contract.StarvedHeader.
	TypeProbe
	// TypeCancel asks for the end of a call.
	TypeCancel
	// TypeCredit reports that the client has consumed CreditBytes of a call's response.
	TypeCredit
	// TypeBacklogCall is a TypeCall with contract.BacklogHeader.
	TypeBacklogCall
)

// The gateway sends these types.
const (
	// TypeData has the next bytes of a call's response, which is a sequence of messages with their envelopes.
	TypeData Type = iota + 128
	// TypeEnd is the last frame of every call. It is empty, or has an encoded pb.Error.
	TypeEnd
	// TypeProbeInterval has the value of contract.ProbeIntervalHeader (4 bytes), and no call.
	TypeProbeInterval
)

// Frame is a received frame.
type Frame struct {
	Type    Type
	CallID  uint32
	Payload []byte
}

// PutHeader overwrites the first HeaderBytes of buffer.
func PutHeader(buffer []byte, frameType Type, callID uint32, payloadSize int) {
	binary.BigEndian.PutUint64(buffer, uint64(frameType)<<56|uint64(payloadSize)<<32|uint64(callID))
}

// AppendFrame appends a frame whose payload has at most MaxPayloadBytes.
func AppendFrame(buffer []byte, frameType Type, callID uint32, payload []byte) []byte {
	buffer = append(buffer, make([]byte, HeaderBytes)...)
	PutHeader(buffer[len(buffer)-HeaderBytes:], frameType, callID, len(payload))
	return append(buffer, payload...)
}

// Reader has no buffer of its own, because a TLS connection holds its current record.
type Reader struct {
	Source io.Reader
	header [HeaderBytes]byte
}

// ReadFrame returns a frame whose payload the caller may keep.
func (r *Reader) ReadFrame() (Frame, error) {
	if _, err := io.ReadFull(r.Source, r.header[:]); err != nil {
		return Frame{}, err
	}
	frame := Frame{Type: Type(r.header[0]), CallID: binary.BigEndian.Uint32(r.header[4:])}
	payloadSize := binary.BigEndian.Uint32(r.header[:]) & (1<<24 - 1)
	if payloadSize > MaxPayloadBytes {
		return Frame{}, fmt.Errorf("a frame has payload_size=%d, expected at most %d", payloadSize, MaxPayloadBytes)
	}
	frame.Payload = make([]byte, payloadSize)
	_, err := io.ReadFull(r.Source, frame.Payload)
	return frame, err
}
