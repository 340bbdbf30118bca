package registry

import (
	"bufio"
	"bytes"
	"io"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

func TestSectionOfAnySizeIsReadBack(t *testing.T) {
	const partBytes, content, following = 4, "0123456789", "primary"
	for size := range len(content) + 1 {
		var snapshot bytes.Buffer
		require.NoError(t, writeSection(&snapshot, []byte(content[:size]), partBytes))
		snapshot.WriteString(following)
		reader := bufio.NewReader(&snapshot)
		section, err := readSection(reader, partBytes)
		require.NoError(t, err)
		if rest, _ := io.ReadAll(reader); string(section) != content[:size] || string(rest) != following {
			t.Errorf("section=%q and rest=%q, expected %q and %q", section, rest, content[:size], following)
		}
	}
}
