package disk

import (
	"strings"

	"github.com/cervane/cervane/internal/base/stage"
)

// importedStageName stands for the files of Import, whose format the set does not read.
const importedStageName = "imported"

// getMeter returns the meter of the writes and syncs of all files of one format.
func (s *FileSet) getMeter(formatName string) *stage.Meter {
	meter, _ := s.meters.LoadOrStore("file-"+strings.TrimPrefix(formatName, "cervane-"), new(stage.Meter))
	return meter.(*stage.Meter)
}

// ListStages returns one stage for each format that the set has written.
func (s *FileSet) ListStages() (loads []stage.Load) {
	for name, meter := range s.meters.Range {
		loads = append(loads, meter.(*stage.Meter).GetLoad(name.(string), 0))
	}
	return loads
}

// GetWrittenBytes returns the size of all appends since OpenFileSet.
func (s *FileSet) GetWrittenBytes() int64 { return s.writtenBytes.Load() }
