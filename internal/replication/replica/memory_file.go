package replica

import (
	"os"
	"path/filepath"

	"github.com/cervane/cervane/internal/replication/replica/core"
)

// MemoryFile keeps a payload on a tmpfs across a crash of the process. It has the layout of a voting record, so that
// members remove it with the abandoned ones. It is not safe for concurrent use.
type MemoryFile struct {
	// Path has the form of a Config.RecordPath. Directory is the data directory to which the payload belongs.
	Path, Directory string
	// records is nil until the first write.
	records *recordFile
}

// ReadPayload returns nil for a file that is absent, damaged, another user's or another directory's.
func (f *MemoryFile) ReadPayload() []byte {
	_, directory, payload := readRecordWithPayload(f.Path)
	if expected, _ := filepath.Abs(f.Directory); directory != expected {
		return nil
	}
	return payload
}

// WritePayload replaces the content with payload, which must not be empty.
func (f *MemoryFile) WritePayload(payload []byte) (err error) {
	if f.records == nil {
		f.records, err = createRecordFile(f.Path, f.Directory, payload, false)
		return err
	}
	f.records.payload = payload
	return f.records.writeRecord(core.VotingRecord{})
}

// RemoveIfWritten deletes the file unless this process has not written it. A file that remains is only outdated.
func (f *MemoryFile) RemoveIfWritten() {
	if f.records != nil {
		_, _ = f.records.closeFile(), os.Remove(f.Path)
		f.records = nil
	}
}
