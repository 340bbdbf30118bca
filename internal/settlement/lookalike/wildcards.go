package lookalike

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/base/compact"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// wildcard stands for i or l in a look-alike key. No valid name contains it.
const wildcard = '\x01'

const (
	// maxBucketKeyCount bounds the keys that one look-up compares in a bucket.
	maxBucketKeyCount = 32
	// maxDigestLetterCount bounds a result of DigestKeepingWildcards to 57 bytes.
	maxDigestLetterCount = 32
)

// WildcardIndex finds the look-alike keys that are equal for some reading of their wildcards. It compares only bytes,
// so a state machine may use it. Its results are part of the registry's replicated rules. The zero value is empty.
type WildcardIndex struct {
	keys   compact.StringList
	chains map[wildcardBucket]keyChain
	// previousNumbers links each key to the one before it in its bucket.
	previousNumbers []int32
}

type keyChain struct{ lastNumber, keyCount int32 }

type wildcardBucket struct {
	// hash is that of the key with a wildcard for every i and l.
	hash        uint64
	hasWildcard bool
}

func matchesWildcard(symbol byte) bool { return symbol == 'i' || symbol == 'l' || symbol == wildcard }

// findWildcardBucket fails for a key that can match none with wildcards, which has over maxAmbiguousLetters of them.
func findWildcardBucket(key string) (bucket wildcardBucket, isFound bool) {
	masked, letterCount := []byte(key), 0
	for index, symbol := range masked {
		if matchesWildcard(symbol) {
			masked[index] = wildcard
			letterCount++
		}
	}
	return wildcardBucket{xxhash.Sum64(masked), strings.ContainsRune(key, wildcard)}, letterCount > maxAmbiguousLetters
}

func hasCommonReading(left, right string) bool {
	return slices.EqualFunc([]byte(left), []byte(right), func(left, right byte) bool {
		return left == right || left == wildcard && matchesWildcard(right) || right == wildcard && matchesWildcard(left)
	})
}

// DigestKeepingWildcards returns a short key that has a common reading with that of each key that key has one with.
// It fails if key can match none with wildcards. After the first maxDigestLetterCount of them, it equates i and l.
func DigestKeepingWildcards(key string) (digest string, canMatch bool) {
	masked, letters := []byte(key), []byte(nil)
	for index, symbol := range masked {
		if matchesWildcard(symbol) {
			masked[index], letters = wildcard, append(letters, symbol)
		}
	}
	hash := sha256.Sum256(masked)
	return fmt.Sprintf("\x02%x%s", hash[:12], letters[:min(len(letters), maxDigestLetterCount)]),
		len(letters) > maxAmbiguousLetters
}

// AddKey adds a result of GetKeys.
func (w *WildcardIndex) AddKey(key string) {
	bucket, isFound := findWildcardBucket(key)
	if !isFound {
		return
	}
	if w.chains == nil {
		w.chains = map[wildcardBucket]keyChain{}
	}
	chain := w.chains[bucket]
	w.previousNumbers = append(w.previousNumbers, chain.lastNumber)
	w.chains[bucket] = keyChain{w.keys.AppendString(key), chain.keyCount + 1}
}

// ExceedsLimit reports whether ExpandKeys skips a bucket for one of keys. A new name with such keys must be refused.
func (w *WildcardIndex) ExceedsLimit(keys []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool {
		bucket, isFound := findWildcardBucket(key)
		return isFound && (w.chains[wildcardBucket{bucket.hash, true}].keyCount > maxBucketKeyCount ||
			bucket.hasWildcard && w.chains[wildcardBucket{bucket.hash, false}].keyCount > maxBucketKeyCount)
	})
}

// NewWildcardLimitError is the error for a new name for which WildcardIndex.ExceedsLimit is true.
func NewWildcardLimitError(field, name string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		"%s=%+q differs only in I, l and their look-alikes from over %d readings of other names; use another name",
		field, name, maxBucketKeyCount)
}

// ExpandKeys returns keys, and then, in ascending order, the added keys that match one of them through a wildcard.
// It skips the buckets with over maxBucketKeyCount keys.
func (w *WildcardIndex) ExpandKeys(keys []string) []string {
	var matches []string
	for _, key := range keys {
		bucket, isFound := findWildcardBucket(key)
		if isFound {
			matches = w.appendMatches(matches, key, wildcardBucket{bucket.hash, true})
		}
		if isFound && bucket.hasWildcard {
			matches = w.appendMatches(matches, key, wildcardBucket{bucket.hash, false})
		}
	}
	// The order of AddKey differs after a snapshot.
	slices.Sort(matches)
	return append(slices.Clip(keys), matches...)
}

func (w *WildcardIndex) appendMatches(matches []string, key string, bucket wildcardBucket) []string {
	chain := w.chains[bucket]
	if chain.keyCount > maxBucketKeyCount {
		return matches
	}
	number := chain.lastNumber
	for range chain.keyCount {
		if hasCommonReading(key, w.keys.GetView(number)) {
			matches = append(matches, w.keys.GetString(number))
		}
		number = w.previousNumbers[number]
	}
	return matches
}
