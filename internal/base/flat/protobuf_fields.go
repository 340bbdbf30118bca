package flat

import "encoding/binary"

// These functions encode protobuf fields whose numbers are below 16, so that a tag is one byte. Like the generated
// encoders, they omit a zero value.

// The wire types of a tag.
const (
	VarintType = 0
	BytesType  = 2
)

// AppendIntField appends a field of an integer or enum type.
func AppendIntField[Integer ~int32 | ~int64 | ~uint32 | ~uint64](buffer []byte, number byte, value Integer) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, number<<3), uint64(value))
}

// AppendBoolField appends a field of type bool.
func AppendBoolField(buffer []byte, number byte, value bool) []byte {
	if !value {
		return buffer
	}
	return append(buffer, number<<3, 1)
}

// AppendStringField appends a field of type string.
func AppendStringField(buffer []byte, number byte, text string) []byte {
	if text == "" {
		return buffer
	}
	return append(binary.AppendUvarint(append(buffer, number<<3|BytesType), uint64(len(text))), text...)
}

// StartField begins a message, which FinishSized ends.
func StartField(buffer []byte, number byte) (extended []byte, start int) {
	return append(buffer, number<<3|BytesType, 0), len(buffer) + 2
}

// FinishSized sets the byte before buffer[start:] to the size of that part, which moves if the size needs more bytes.
func FinishSized(buffer []byte, start int) []byte {
	if size := len(buffer) - start; size < 0x80 {
		buffer[start-1] = byte(size)
		return buffer
	}
	return finishLongSized(buffer, start)
}

func finishLongSized(buffer []byte, start int) []byte {
	var encoded [binary.MaxVarintLen64]byte
	width, end := binary.PutUvarint(encoded[:], uint64(len(buffer)-start)), len(buffer)
	buffer = append(buffer, encoded[1:width]...)
	copy(buffer[start-1+width:], buffer[start:end])
	copy(buffer[start-1:], encoded[:width])
	return buffer
}

// StartLongField is StartField for a message whose size usually takes two bytes. FinishLongField ends it.
func StartLongField(buffer []byte, number byte) (extended []byte, start int) {
	return append(buffer, number<<3|BytesType, 0, 0), len(buffer) + 3
}

// FinishLongField is FinishSized for StartLongField.
func FinishLongField(buffer []byte, start int) []byte {
	if size := len(buffer) - start; size >= 1<<7 && size < 1<<14 {
		buffer[start-2], buffer[start-1] = byte(size)|0x80, byte(size>>7)
		return buffer
	}
	return FinishSized(append(buffer[:start-1], buffer[start:]...), start-1)
}

// ReadTag consumes the next byte if it is the tag of number and wireType, and reports whether it has.
func (d *Decoder) ReadTag(number, wireType byte) bool {
	if uint(d.Offset) < uint(len(d.Data)) && d.Data[d.Offset] == number<<3|wireType {
		d.Offset++
		return true
	}
	return false
}

// ReadUintField reads the varint field with number if it is the next one, and otherwise returns 0.
func (d *Decoder) ReadUintField(number byte) uint64 {
	if !d.ReadTag(number, VarintType) {
		return 0
	}
	start := d.Offset
	value := d.ReadUint()
	if d.Offset-start > binary.MaxVarintLen64 {
		d.MarkMalformed()
	}
	return value
}

// ReadStringField is ReadUintField for a string.
func (d *Decoder) ReadStringField(number byte) string {
	if !d.ReadTag(number, BytesType) {
		return ""
	}
	return d.ReadString()
}

// IsAtEnd reports whether every byte has been read, and no field was cut off.
func (d *Decoder) IsAtEnd() bool { return d.Offset == len(d.Data) }
