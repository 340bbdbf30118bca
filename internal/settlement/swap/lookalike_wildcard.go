package swap

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/base/compact"
)

// wildcard stands for i or l in a look-alike key. No valid name contains it.
const wildcard = '\x01'

// WildcardIndex finds the look-alike keys that are equal for some reading of their wildcards. It compares only bytes,
// so a state machine may use it. Its results are part of the registry's replicated rules. The zero value is empty.
type WildcardIndex struct {
	keys compact.StringList
	// lastNumbers holds the last key of each bucket, and previousNumbers the one before each key, or compact.None.
	lastNumbers     map[wildcardBucket]int32
	previousNumbers []int32
}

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

func (w *WildcardIndex) getLastNumber(bucket wildcardBucket) int32 {
	if number, isFound := w.lastNumbers[bucket]; isFound {
		return number
	}
	return compact.None
}

// AddKey adds a result of GetLookalikeKeys.
func (w *WildcardIndex) AddKey(key string) {
	bucket, isFound := findWildcardBucket(key)
	if !isFound {
		return
	}
	if w.lastNumbers == nil {
		w.lastNumbers = map[wildcardBucket]int32{}
	}
	w.previousNumbers = append(w.previousNumbers, w.getLastNumber(bucket))
	w.lastNumbers[bucket] = w.keys.AppendString(key)
}

// ExpandKeys returns keys, and then, in ascending order, the added keys that match one of them through a wildcard.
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
	for number := w.getLastNumber(bucket); number != compact.None; number = w.previousNumbers[number] {
		if hasCommonReading(key, w.keys.GetView(number)) {
			matches = append(matches, w.keys.GetString(number))
		}
	}
	return matches
}
