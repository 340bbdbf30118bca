package swap

import (
	"encoding/hex"
	"fmt"
	"strings"

	"golang.org/x/crypto/sha3"
)

// HasValidEIP55Checksum reports whether address, which is "0x" and 40 hexadecimal digits, has the case that EIP-55 gives it.
// Digits of one case have no checksum, and are valid.
func HasValidEIP55Checksum(address string) bool {
	digits := address[min(len(address), len("0x")):]
	lowerDigits := strings.ToLower(digits)
	if digits == lowerDigits || digits == strings.ToUpper(digits) {
		return true
	}
	hash := sha3.NewLegacyKeccak256()
	hash.Write([]byte(lowerDigits))
	nibbles := hex.EncodeToString(hash.Sum(nil))
	for index := range min(len(digits), len(nibbles)) {
		if isUpper := 'A' <= digits[index] && digits[index] <= 'F'; digits[index] > '9' && isUpper != (nibbles[index] >= '8') {
			return false
		}
	}
	return true
}

// DescribeVaultID returns the start of the details of an approval that binds the vault with id.
func DescribeVaultID(id string) string { return fmt.Sprintf("vault=%.128q", id) }
