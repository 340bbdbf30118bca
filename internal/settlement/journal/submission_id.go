package journal

import "strconv"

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

func (s SubmissionID) appendText(buffer []byte) []byte {
	buffer = append(buffer, s.Prefix...)
	if s.Number < 0 {
		return buffer
	}
	return strconv.AppendInt(buffer, s.Number, 10)
}
