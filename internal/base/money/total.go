package money

import (
	"encoding/binary"
	"math/big"
	"math/bits"

	"github.com/cervane/cervane/internal/base/flat"
)

// Total is an exact sum of minor units. It has 128 bits, because the sum of a
// day's valid amounts can overflow int64. The zero value is an empty sum.
type Total struct {
	high int64
	low  uint64
}

// Add adds minorUnits, which may be negative.
func (t *Total) Add(minorUnits int64) {
	var carry uint64
	t.low, carry = bits.Add64(t.low, uint64(minorUnits), 0)
	t.high += minorUnits>>63 + int64(carry)
}

// AddTotal adds another sum.
func (t *Total) AddTotal(other Total) {
	var carry uint64
	t.low, carry = bits.Add64(t.low, other.low, 0)
	t.high += other.high + int64(carry)
}

// AppendVarints appends the encoding that ReadTotal reads.
func (t Total) AppendVarints(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(t.high)), t.low)
}

// ReadTotal is the inverse of AppendVarints.
func ReadTotal(fields *flat.Decoder) Total {
	return Total{high: fields.ReadInt(), low: fields.ReadUint()}
}

// GetCapped returns a sum that is not negative, or limit if that is lower.
func (t Total) GetCapped(limit int64) int64 {
	if t.high > 0 {
		return limit
	}
	return int64(min(t.low, uint64(limit)))
}

// Format returns the sum with exactly decimalPlaces decimals.
func (t Total) Format(decimalPlaces int) string {
	return FormatInteger(t.ToBigInt().String(), decimalPlaces)
}

// FormatInteger is Format for minor units of any size, given as a decimal integer that is not empty.
func FormatInteger(minorUnits string, decimalPlaces int) string {
	return string(appendScaled(nil, []byte(minorUnits), decimalPlaces))
}

// ToBigInt returns the sum in minor units.
func (t Total) ToBigInt() *big.Int {
	sum := new(big.Int).Lsh(big.NewInt(t.high), 64)
	return sum.Add(sum, new(big.Int).SetUint64(t.low))
}

// ToFloat returns the nearest float64 to the sum in minor units, for ratios.
func (t Total) ToFloat() float64 {
	value, _ := t.ToBigInt().Float64()
	return value
}
