// Package cervanev1 holds the generated messages of the API and of the on-disk
// formats, and the constructors that every package shares.
package cervanev1

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Marshaler is a message with a generated encoder.
type Marshaler interface {
	MarshalVT() ([]byte, error)
}

// Encode returns the wire form of message. The generated encoders of this
// package have no failing path, so an error is a programming fault.
func Encode(message Marshaler) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}

// SizedMarshaler is a message that encodes into a caller's buffer.
type SizedMarshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// GeneratedMessage is a message with a generated encoder and decoder.
type GeneratedMessage interface {
	SizedMarshaler
	// UnmarshalVT merges encoded into the message.
	UnmarshalVT(encoded []byte) error
	Reset()
}

// AppendMessage encodes message at the end of buffer, and also returns that part.
func AppendMessage(buffer []byte, message SizedMarshaler) (extended, encoded []byte) {
	return appendSized(buffer, message, message.SizeVT())
}

// AppendField is AppendMessage for one element of a repeated field. Fields may
// come in any order, so a long list can be encoded from one reused message.
func AppendField(buffer []byte, field protowire.Number, message SizedMarshaler) (extended, encoded []byte) {
	size := message.SizeVT()
	return appendSized(protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(size)),
		message, size)
}

func appendSized(buffer []byte, message SizedMarshaler, size int) (extended, encoded []byte) {
	extended = slices.Grow(buffer, size)[:len(buffer)+size]
	encoded = extended[len(buffer):len(extended):len(extended)]
	if _, err := message.MarshalToSizedBufferVT(encoded); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return extended, encoded
}

// VisitFields calls visit with each length-delimited field of an encoded
// message, without decoding the field, and stops at the first error.
func VisitFields(encoded []byte, visit func(field protowire.Number, value []byte) error) error {
	for len(encoded) > 0 {
		field, wireType, tagSize := protowire.ConsumeTag(encoded)
		if tagSize < 0 {
			return protowire.ParseError(tagSize)
		}
		var value []byte
		var valueSize int
		encoded = encoded[tagSize:]
		if wireType == protowire.BytesType {
			value, valueSize = protowire.ConsumeBytes(encoded)
		} else {
			valueSize = protowire.ConsumeFieldValue(field, wireType, encoded)
		}
		if valueSize < 0 {
			return protowire.ParseError(valueSize)
		}
		encoded = encoded[valueSize:]
		if wireType == protowire.BytesType {
			if err := visit(field, value); err != nil {
				return err
			}
		}
	}
	return nil
}
