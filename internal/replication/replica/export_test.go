package replica

import (
	"bytes"
	"testing"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
)

func TestExportStartsWithManifestAlone(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	g.addKey("saved")
	var messages [][]byte
	collect := chunks.Writer(func(data []byte) error {
		messages = append(messages, bytes.Clone(data))
		return nil
	})
	requireNoError(t, g.newClient(Caller{Role: machine.RoleAdmin}).ExportSnapshot(t.Context(), collect))
	first := bytes.NewReader(messages[0])
	_, err := storage.ReadExportedPosition(first)
	if err != nil || first.Len() > 0 || len(messages) < 2 {
		t.Errorf("the first of %d messages has %d bytes after its manifest, and error=%v; expected the manifest alone",
			len(messages), first.Len(), err)
	}
}
