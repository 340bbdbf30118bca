package client

import (
	"io"
	"slices"
	"strings"
	"testing"
)

func TestEnvelopeReaderJoinsOnlyAPrefixWithItsMessage(t *testing.T) {
	const empty, five, twelve = "\x00\x00\x00\x00\x00", "\x00\x00\x00\x00\x05", "\x00\x00\x00\x00\x0c"
	for _, testCase := range []struct{ writes, expected []string }{
		// The second message ends with bytes that look like a prefix.
		{[]string{five, "first", twelve, "second." + five, empty, five, "third"}, []string{five + "first", twelve + "second.", five, empty, five + "third"}},
		{[]string{five + "first", five, "other"}, []string{five + "first", five, "other"}},
	} {
		var sources []io.Reader
		for _, written := range testCase.writes {
			sources = append(sources, strings.NewReader(written))
		}
		reader, buffer := &envelopeReader{ReadCloser: io.NopCloser(io.MultiReader(sources...))}, make([]byte, 12)
		var reads []string
		for size, err := reader.Read(buffer); err == nil; size, err = reader.Read(buffer) {
			reads = append(reads, string(buffer[:size]))
		}
		if !slices.Equal(reads, testCase.expected) {
			t.Errorf("writes=%q give reads=%q, expected %q", testCase.writes, reads, testCase.expected)
		}
	}
}
