// Package flat has the primitives that the flat encodings share: bytes of flags, varints, and byte strings
// that follow their size.
package flat

import "unsafe"

// SelectFlag returns flag if isSet, and otherwise 0.
func SelectFlag(isSet bool, flag byte) byte {
	var bit byte
	if isSet {
		bit = 1
	}
	// The compiler emits no branch for this form.
	return -bit & flag
}

// Decoder reads Data from Offset on. Once a field is cut off, each field reads as zero, and IsMalformed is true.
// The byte strings that it returns alias Data.
type Decoder struct {
	Data   []byte
	Offset int
}

// HasMore reports whether a byte is unread.
func (d *Decoder) HasMore() bool { return d.Offset < len(d.Data) }

// IsMalformed reports whether a field was cut off, or MarkMalformed was called.
func (d *Decoder) IsMalformed() bool { return d.Offset > len(d.Data) }

// MarkMalformed ends the decoding.
func (d *Decoder) MarkMalformed() { d.Offset = len(d.Data) + 1 }

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() (value byte) {
	if uint(d.Offset) < uint(len(d.Data)) {
		value = d.Data[d.Offset]
	}
	d.Offset++
	return value
}

// ReadUint reads what binary.AppendUvarint wrote.
func (d *Decoder) ReadUint() (value uint64) {
	for shift, offset := uint(0), d.Offset; uint(offset) < uint(len(d.Data)); shift, offset = shift+7, offset+1 {
		digit := d.Data[offset]
		value |= uint64(digit&0x7f) << (shift & 63)
		if digit < 0x80 {
			d.Offset = offset + 1
			return value
		}
	}
	d.Offset = len(d.Data) + 1
	return 0
}

// ReadInt is ReadUint for a converted int64.
func (d *Decoder) ReadInt() int64 { return int64(d.ReadUint()) }

// ReadSigned reads what binary.AppendVarint wrote.
func (d *Decoder) ReadSigned() int64 {
	value := d.ReadUint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadFixed reads size bytes, or returns nil.
func (d *Decoder) ReadFixed(size uint64) []byte {
	if d.IsMalformed() || size > uint64(len(d.Data)-d.Offset) {
		d.MarkMalformed()
		return nil
	}
	start := d.Offset
	d.Offset += int(size)
	return d.Data[start:d.Offset:d.Offset]
}

// ReadBytes reads a size and that many bytes.
func (d *Decoder) ReadBytes() []byte {
	if start := d.Offset + 1; start <= len(d.Data) {
		if end := start + int(d.Data[start-1]); end-start < 0x80 && end <= len(d.Data) {
			d.Offset = end
			return d.Data[start:end:end]
		}
	}
	return d.ReadFixed(d.ReadUint())
}

// ReadString is ReadBytes for a string.
func (d *Decoder) ReadString() string {
	content := d.ReadBytes()
	return unsafe.String(unsafe.SliceData(content), len(content))
}
