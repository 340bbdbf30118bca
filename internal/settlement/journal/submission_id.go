package journal

import (
	"encoding/binary"
	"math/bits"
	"strconv"
)

// maxNumberDigits keeps an ID's number below 2^63.
const maxNumberDigits = 18

// SubmissionID is an ID as a prefix and the decimal number that ends it.
type SubmissionID struct {
	Prefix string
	// Number is -1 if the ID is Prefix alone.
	Number int64
}

// SplitSubmissionID takes the longest number without a leading zero from the end of id.
func SplitSubmissionID(id string) SubmissionID {
	start, number, weight := len(id), int64(0), int64(1)
	if len(id) >= 8 {
		digitCount, value := parseLastDigits(id)
		start, number, weight = start-digitCount, value, 100_000_000
	}
	for ; start > 0 && len(id)-start < maxNumberDigits && id[start-1]-'0' <= 9; start-- {
		number, weight = number+weight*int64(id[start-1]-'0'), weight*10
	}
	if start == len(id) {
		return SubmissionID{Prefix: id, Number: -1}
	}
	for start < len(id)-1 && id[start] == '0' {
		start++
	}
	return SubmissionID{Prefix: id[:start], Number: number}
}

// parseLastDigits returns the length and the value of the run of digits that ends the last 8 bytes of id.
func parseLastDigits(id string) (digitCount int, value int64) {
	word := binary.LittleEndian.Uint64([]byte(id[len(id)-8:])) ^ 0x3030303030303030
	// A byte is now at most 9 exactly if it was a digit.
	nonDigits := (word | (word&0x7f7f7f7f7f7f7f7f + 0x7676767676767676)) & 0x8080808080808080
	digitCount = bits.LeadingZeros64(nonDigits) / 8
	word &^= 1<<(64-8*digitCount) - 1
	// Each step joins neighbors, of which the earlier is the more significant.
	word = (word*10 + word>>8) & 0x00ff00ff00ff00ff
	word = (word*100 + word>>16) & 0x0000ffff0000ffff
	return digitCount, int64(uint32(word*10_000 + word>>32))
}

func (s SubmissionID) appendText(buffer []byte) []byte {
	buffer = append(buffer, s.Prefix...)
	if s.Number < 0 {
		return buffer
	}
	return strconv.AppendInt(buffer, s.Number, 10)
}
