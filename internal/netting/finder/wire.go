package finder

import (
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// fieldReader iterates over the fields of an encoded protocol buffer message
// without allocating. All readers of one input share its first error.
type fieldReader struct {
	rest []byte
	err  *error
	// The current field. A length-delimited one sets bytes and a varint sets integer.
	number  protowire.Number
	integer int64
	bytes   []byte
}

// readField advances to the next field. It reports false at the end or after an error.
func (r *fieldReader) readField() bool {
	if len(r.rest) == 0 || *r.err != nil {
		return false
	}
	number, wireType, size := protowire.ConsumeTag(r.rest)
	if size >= 0 {
		r.number, r.rest, r.integer, r.bytes = number, r.rest[size:], 0, nil
		switch wireType {
		case protowire.VarintType:
			var value uint64
			value, size = protowire.ConsumeVarint(r.rest)
			r.integer = int64(value)
		case protowire.BytesType:
			r.bytes, size = protowire.ConsumeBytes(r.rest)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, r.rest)
		}
	}
	if size < 0 {
		*r.err = protowire.ParseError(size)
		return false
	}
	r.rest = r.rest[size:]
	return true
}

// getString returns the current field as a string that aliases the input.
func (r *fieldReader) getString() string {
	return unsafe.String(unsafe.SliceData(r.bytes), len(r.bytes))
}

// getMessage returns a reader of the current field's own fields.
func (r *fieldReader) getMessage() fieldReader {
	return fieldReader{rest: r.bytes, err: r.err}
}

// findField returns a reader at the field with number. If it is absent, the reader holds zero values.
func (r *fieldReader) findField(number protowire.Number) fieldReader {
	for fields := r.getMessage(); fields.readField(); {
		if fields.number == number {
			return fields
		}
	}
	return fieldReader{err: r.err}
}
