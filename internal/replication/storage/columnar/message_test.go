package columnar

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/storage/columnar/columnartest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func encodeRequests(payloads ...[]byte) []byte {
	entry := &pb.LogEntry{}
	for _, payload := range payloads {
		entry.Requests = append(entry.Requests, &pb.LoggedRequest{Caller: 3, Payload: payload})
	}
	return pb.Encode(entry)
}

func encodeItem(value []byte) []byte {
	return append(append(binary.AppendUvarint([]byte{8}, uint64(len(value))), make([]byte, 16)...), value...)
}

// buildSample returns data in RequestLayout with every kind of batch.
func buildSample(cycleCount int) []byte {
	m := columnartest.BuildMessages(1, cycleCount)
	return encodeRequests(m.Posts, m.Commands, m.Submissions, m.Update, m.Outcomes, []byte("other"))
}

func requireRoundTrip(t *testing.T, data []byte, layout Layout) (block []byte) {
	t.Helper()
	block = AppendMessageBlock(nil, data, layout)
	decoded, err := DecodeMessageBlock([]byte{9}, block, layout)
	if err != nil || !bytes.Equal(decoded[1:], data) || GetMessageSize(block) != len(data) {
		t.Fatalf("data=%.200x was decoded with error=%v as %.200x", data, err, decoded)
	}
	return block
}

// The limits fail if package wire changes a batch without a new layout.
func TestMessagesShrinkToTheirHashesAndAmounts(t *testing.T) {
	t.Parallel()
	const cycleCount = 2000
	m := columnartest.BuildMessages(1, cycleCount)
	for name, testCase := range map[string]struct {
		data             []byte
		layout           Layout
		maxBytesForCycle int
	}{
		"three posts":       {encodeRequests(m.Posts), RequestLayout, 14},
		"reserve and claim": {encodeRequests(m.Commands), RequestLayout, 64 + 9},
		"submission":        {encodeRequests(m.Submissions), RequestLayout, 10},
		"reveal":            {encodeRequests(m.Update), RequestLayout, 9},
		"outcome":           {encodeItem(m.Outcomes), ItemLayout, 32 + 12},
	} {
		if size := len(requireRoundTrip(t, testCase.data, testCase.layout)); size > cycleCount*testCase.maxBytesForCycle {
			t.Errorf("%s: size=%d for each cycle, expected at most %d", name, size/cycleCount, testCase.maxBytesForCycle)
		}
	}
}

func TestChangedMessagesAreKept(t *testing.T) {
	t.Parallel()
	random, sample := rand.New(rand.NewPCG(1, 2)), buildSample(3)
	for size := range len(sample) {
		requireRoundTrip(t, sample[:size], RequestLayout)
		for _, value := range []byte{0, 0x80, 0xff, byte(random.Uint32())} {
			changed := slices.Clone(sample)
			changed[size] = value
			requireRoundTrip(t, changed, RequestLayout)
			requireRoundTrip(t, encodeItem(changed[size:]), ItemLayout)
		}
	}
}

// Each byte of these messages becomes a symbol or a number, which fills the stage fastest.
func TestDensestMessagesAreKept(t *testing.T) {
	t.Parallel()
	const size = 5 * stageSize
	for value := range 256 {
		filler := bytes.Repeat([]byte{byte(value)}, size)
		update := append(binary.AppendUvarint([]byte{tagReveals}, size), filler...)
		requireRoundTrip(t, encodeRequests(
			append([]byte{formatCommands, 1}, filler...), append([]byte{formatWrites, 0, 0, 1}, filler...),
			append([]byte{formatOutcomes}, filler...), appendString([]byte{tagDriverUpdate}, update)), RequestLayout)
	}
}

func TestChangedMessageBlockIsRefused(t *testing.T) {
	t.Parallel()
	sample := buildSample(30)
	block := AppendMessageBlock(nil, sample, RequestLayout)
	for offset := range block {
		changed := slices.Clone(block)
		changed[offset] ^= 0x41
		for _, malformed := range [][]byte{changed, block[:offset]} {
			// Some bits of a block have no meaning.
			if decoded, err := DecodeMessageBlock(nil, malformed, RequestLayout); !errors.Is(err, ErrMalformed) && !bytes.Equal(decoded, sample) {
				t.Fatalf("a change at offset=%d gave other data with error=%v, expected ErrMalformed", offset, err)
			}
		}
	}
}

// The stored block's checksum fails if a layout changes.
func TestStoredMessageBlockIsDecoded(t *testing.T) {
	t.Parallel()
	block, err := os.ReadFile("testdata/message-block")
	require.NoError(t, err)
	_, err = DecodeMessageBlock(nil, block, RequestLayout)
	require.NoError(t, err)
}

func FuzzMessageCodec(f *testing.F) {
	f.Add(buildSample(2))
	f.Add(AppendMessageBlock(nil, buildSample(2), RequestLayout))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireRoundTrip(t, data, RequestLayout)
		requireRoundTrip(t, encodeRequests(data), RequestLayout)
		requireRoundTrip(t, data, ItemLayout)
		if GetMessageSize(data) > 1<<20 {
			return
		}
		if _, err := DecodeMessageBlock(nil, data, RequestLayout); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatalf("error = %v, expected ErrMalformed", err)
		}
	})
}
