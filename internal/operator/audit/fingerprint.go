package audit

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// fingerprint stands for a tuple of IDs. Tables keyed by fingerprints hold no
// pointers, so the garbage collector never scans the millions of open
// obligations. Among n live keys, a collision has probability n^2 / 2^65.
type fingerprint uint64

func (f fingerprint) addNumber(number uint64) fingerprint {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return fingerprint((bits.RotateLeft64(uint64(f), 31) ^ number) * oddMultiplier)
}

func (f fingerprint) addText(text string) fingerprint {
	return f.addNumber(xxhash.Sum64String(text))
}

func hashText(text string) fingerprint {
	return fingerprint(xxhash.Sum64String(text))
}

func hashBytes(data []byte) fingerprint {
	return fingerprint(xxhash.Sum64(data))
}

func (f fingerprint) addFlag(isSet bool) fingerprint {
	if isSet {
		return f.addNumber(1)
	}
	return f.addNumber(0)
}
