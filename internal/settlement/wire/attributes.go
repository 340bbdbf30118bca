package wire

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// MaxReferenceBytes holds the 140 characters of an ISO 20022 remittance text in any common script.
const MaxReferenceBytes = 512

// Attributes are the optional fields of an obligation, which pb.PostCommand documents.
type Attributes struct {
	Reference, CounterpartyID string
	Extension                 Extension
	DueAtMS                   int64
	ValueDate                 uint32
}

// extensionFlag in the encoded ValueDate announces an Extension after CounterpartyID.
const extensionFlag = 1 << 32

// IsEmpty reports whether no field is set.
func (a *Attributes) IsEmpty() bool {
	return a.ValueDate == 0 && a.DueAtMS == 0 && a.Reference == "" && a.CounterpartyID == "" && a.Extension == ""
}

// AppendFields appends the encoding of a, which is empty if a is.
func (a *Attributes) AppendFields(buffer []byte) []byte {
	if a.IsEmpty() {
		return buffer
	}
	valueDate := int64(a.ValueDate)
	if a.Extension != "" {
		valueDate |= extensionFlag
	}
	buffer = appendInt(appendInt(buffer, valueDate), a.DueAtMS)
	buffer = appendBytes(appendBytes(buffer, a.Reference), a.CounterpartyID)
	if a.Extension != "" {
		buffer = appendBytes(buffer, string(a.Extension))
	}
	return buffer
}

// DecodeAttributes is the inverse of AppendFields. The strings alias encoded. A field that is cut off is zero.
func DecodeAttributes(encoded []byte) Attributes {
	if len(encoded) == 0 {
		return Attributes{}
	}
	d := newFieldDecoder(encoded)
	return d.readAttributes()
}

// AppendAmendedFields is AppendFields for attributes that are not empty, and have replaced those with postedValueDate.
func (a *Attributes) AppendAmendedFields(buffer []byte, postedValueDate uint32) []byte {
	return appendInt(a.AppendFields(buffer), int64(postedValueDate))
}

// DecodePostedAttributes is DecodeAttributes, except that ValueDate and Extension are those of the post.
func DecodePostedAttributes(encoded []byte) Attributes {
	if len(encoded) == 0 {
		return Attributes{}
	}
	d := newFieldDecoder(encoded)
	attributes := d.readAttributes()
	attributes.Extension = attributes.Extension.GetPosted()
	if d.HasMore() {
		attributes.ValueDate = uint32(d.ReadUint())
	}
	return attributes
}

func (d *decoder) readAttributes() Attributes { return ReadAttributes(&d.Decoder) }

// ReadAttributes reads what AppendFields has appended for attributes that are not empty.
func ReadAttributes(d *flat.Decoder) Attributes {
	valueDate := d.ReadUint()
	attributes := Attributes{
		ValueDate: uint32(valueDate), DueAtMS: d.ReadInt(), Reference: d.ReadString(), CounterpartyID: d.ReadString(),
	}
	if valueDate&extensionFlag != 0 {
		attributes.Extension = Extension(d.ReadString())
	}
	return attributes
}

// Validate checks each field that is set.
func (a *Attributes) Validate() *pb.Error {
	const code = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	// No time zone is a whole day from UTC.
	offsetMS := a.DueAtMS - int64(a.ValueDate)*swap.DayMS
	switch {
	case a.ValueDate > swap.MaxDate:
		return pb.NewError(code, "value_date=%d, expected at most %d days from 1970-01-01", a.ValueDate, swap.MaxDate)
	case a.DueAtMS != 0 && (a.ValueDate == 0 || offsetMS <= -swap.DayMS || offsetMS >= 2*swap.DayMS):
		return pb.NewError(code, "due_at_ms=%d is not on value_date=%q in any time zone",
			a.DueAtMS, swap.FormatDate(a.ValueDate))
	}
	if err := ValidateText("reference", a.Reference); err != nil {
		return err
	}
	if a.CounterpartyID != "" {
		if err := swap.ValidateID("counterparty_id", a.CounterpartyID); err != nil {
			return err
		}
	}
	return a.Extension.validatePosted()
}

// ValidateText checks a field of free text, which may be empty.
func ValidateText(field, text string) *pb.Error {
	const code = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	switch {
	case len(text) > MaxReferenceBytes:
		return pb.NewError(code, "%s=%.32q... has %d bytes, expected at most %d", field, text, len(text), MaxReferenceBytes)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
		return pb.NewError(code, "%s=%q, expected UTF-8 without control characters", field, text)
	}
	return nil
}
