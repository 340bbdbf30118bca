package history

import (
	"errors"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Checkpoint is a history at one log index. It shares the history's files.
type Checkpoint struct {
	position position
	tables   []*table
	// streams have no tail.
	streams [machine.StreamCount]stream
	idRuns  []*idRun
	rowRuns []*rowRun
	// rowHorizonMS is the horizon of machine.RowStore.ExpireRows.
	rowHorizonMS int64
}

// BeginCheckpoint captures the history between two entries, without waiting for
// the disk. The caller must call finish, on any goroutine; it then holds one
// reference to each file in the result's ListFiles. The files are not synced.
func (h *History) BeginCheckpoint() (finish func() (*Checkpoint, error)) {
	h.insertPendingIDs()
	checkpoint := &Checkpoint{position: h.entry}
	var writes []*worker
	for streamID := range machine.StreamCount {
		writes = append(writes, h.startRecordWrite(&h.writers[streamID], &h.streams[streamID], recordWrite{
			horizonMS: streamID.GetHorizonMS(h.entry.horizonMS), isFlush: true, captured: &checkpoint.streams[streamID],
		}))
	}
	writes = append(writes, h.startFlush(checkpoint), h.startIDFlush(checkpoint), h.startRowFlush(checkpoint))
	return func() (*Checkpoint, error) {
		for _, write := range writes {
			write.waitUntilDone()
		}
		if err := h.getFailure(); err != nil {
			disk.ReleaseAll(checkpoint.ListFiles())
			return nil, err
		}
		return checkpoint, nil
	}
}

// Restore replaces the contents of the history, between two entries. It takes
// its own references to the files of checkpoint.
func (h *History) Restore(checkpoint *Checkpoint) {
	h.isMergeAborted.Store(true)
	h.workers.waitUntilIdle()
	h.isMergeAborted.Store(false)
	disk.RetainAll(checkpoint.ListFiles())
	h.entry, h.writers = checkpoint.position, [machine.StreamCount]streamWriter{}
	h.kinds = kindSet{}
	for _, source := range checkpoint.tables {
		h.kinds.addSet(&source.kinds)
	}

	h.mutex.Lock()
	replaced := &Checkpoint{tables: h.tables, streams: h.streams, idRuns: h.ids.runs, rowRuns: h.rows.runs}
	h.rows = newRowStore(checkpoint.rowRuns, checkpoint.rowHorizonMS)
	h.ids = idStore{
		memtables: []*idMemtable{{}}, runs: slices.Clone(checkpoint.idRuns),
		runHorizonMS: checkpoint.position.idHorizonMS,
	}
	h.memtables = []*memtable{newMemtable(0)}
	h.tables, h.tableHorizonMS = slices.Clone(checkpoint.tables), checkpoint.position.horizonMS
	for streamID, source := range checkpoint.streams {
		source.segments = slices.Clone(source.segments)
		if len(source.segments) > 0 {
			source.tailBaseCursor = source.segments[len(source.segments)-1].getLastCursor()
		}
		h.streams[streamID] = source
	}
	h.moveToLocked(checkpoint.position)
	h.mutex.Unlock()
	disk.ReleaseAll(replaced.ListFiles())
}

// ListFiles returns the files in the order of ListStoredFiles.
func (c *Checkpoint) ListFiles() (files []*disk.File) {
	for _, listed := range c.tables {
		files = append(files, listed.file)
	}
	for _, source := range c.streams {
		for _, listed := range source.segments {
			files = append(files, listed.file)
		}
	}
	for _, listed := range c.idRuns {
		files = append(files, listed.file)
	}
	for _, listed := range c.rowRuns {
		files = append(files, listed.file)
	}
	return files
}

// ListStoredFiles returns the file descriptions inside stored.
func ListStoredFiles(stored *pb.StoredHistory) (files []*pb.StoredFile) {
	for _, listed := range stored.GetTables() {
		files = append(files, listed.File)
	}
	for _, source := range stored.GetStreams() {
		for _, listed := range source.Segments {
			files = append(files, listed.File)
		}
	}
	for _, listed := range stored.GetIdRuns() {
		files = append(files, listed.File)
	}
	for _, listed := range stored.GetRowRuns() {
		files = append(files, listed.File)
	}
	return files
}

// Describe returns the manifest from which LoadCheckpoint restores c.
func (c *Checkpoint) Describe() *pb.StoredHistory {
	stored := &pb.StoredHistory{
		Index: c.position.index, TimeMs: c.position.timeMS, HorizonMs: c.position.horizonMS,
		Restores: c.position.restores,
	}
	for _, described := range c.tables {
		stored.Tables = append(stored.Tables, described.stored)
	}
	for streamID, source := range c.streams {
		// Members of the previous release accept no further stream, and it is empty until they are upgraded.
		if machine.Stream(streamID) == machine.StreamArchive && len(source.segments) == 0 {
			break
		}
		storedStream := &pb.StoredStream{DeletedCursor: source.deletedCursor}
		for _, described := range source.segments {
			storedStream.Segments = append(storedStream.Segments, &pb.StoredSegment{
				File:        &pb.StoredFile{Number: described.file.Describe().Number, Size: described.size},
				LastCursors: described.lastCursors, Offsets: described.offsets, NewestTimeMs: described.newestTimeMS,
			})
		}
		stored.Streams = append(stored.Streams, storedStream)
	}
	stored.IdHorizonMs = c.position.idHorizonMS
	for _, described := range c.idRuns {
		stored.IdRuns = append(stored.IdRuns, described.stored)
	}
	stored.RowHorizonMs = c.rowHorizonMS
	for _, described := range c.rowRuns {
		stored.RowRuns = append(stored.RowRuns, described.stored)
	}
	return stored
}

// LoadCheckpoint reads the headers and the indexes of files, which are in the
// order of ListStoredFiles. A block is verified when it is read, so the time does
// not depend on the size of the values. It takes no references.
func LoadCheckpoint(stored *pb.StoredHistory, files []*disk.File) (*Checkpoint, error) {
	if count := len(stored.GetStreams()); count < int(machine.StreamArchive) || count > int(machine.StreamCount) {
		return nil, disk.NewDecodingError("history has stream_count=%d, expected %d to %d",
			count, machine.StreamArchive, machine.StreamCount)
	}
	checkpoint := &Checkpoint{position: position{
		index: stored.Index, timeMS: stored.TimeMs, horizonMS: stored.HorizonMs, restores: stored.Restores,
	}}
	for _, storedTable := range stored.Tables {
		loaded, err := loadTable(files[0], storedTable)
		if err != nil {
			return nil, err
		}
		checkpoint.tables, files = append(checkpoint.tables, loaded), files[1:]
	}
	for streamID, storedStream := range stored.Streams {
		target := &checkpoint.streams[streamID]
		target.deletedCursor = storedStream.DeletedCursor
		lastCursor := target.deletedCursor
		for _, storedSegment := range storedStream.Segments {
			loaded, err := loadSegment(files[0], storedSegment, lastCursor)
			if err != nil {
				return nil, err
			}
			target.segments, files, lastCursor = append(target.segments, loaded), files[1:], loaded.getLastCursor()
		}
	}
	checkpoint.position.idHorizonMS = stored.IdHorizonMs
	for fileIndex, storedRun := range stored.IdRuns {
		loaded, err := loadIDRun(files[fileIndex], storedRun)
		if err != nil {
			return nil, err
		}
		checkpoint.idRuns = append(checkpoint.idRuns, loaded)
	}
	checkpoint.rowHorizonMS = stored.RowHorizonMs
	for fileIndex, storedRun := range stored.RowRuns {
		loaded, err := loadRowRun(files[len(stored.IdRuns)+fileIndex], storedRun)
		if err != nil {
			return nil, err
		}
		checkpoint.rowRuns = append(checkpoint.rowRuns, loaded)
	}
	return checkpoint, nil
}

// loadSegment checks a segment whose records must follow previousCursor.
func loadSegment(file *disk.File, stored *pb.StoredSegment, previousCursor uint64) (segment, error) {
	cursors := stored.LastCursors
	if len(cursors) == 0 || len(cursors) != len(stored.Offsets) || cursors[0] <= previousCursor ||
		!slices.IsSorted(cursors) {
		return segment{}, disk.NewDecodingError("%s has an invalid cursor index after cursor=%d",
			file.GetPath(), previousCursor)
	}
	loaded := segment{
		file: file, size: file.GetSize(), lastCursors: cursors, offsets: stored.Offsets,
		newestTimeMS: stored.NewestTimeMs,
	}
	err := disk.ErrUnsupportedVersion
	for loaded.kind < segmentOutcomes && errors.Is(err, disk.ErrUnsupportedVersion) {
		loaded.kind++
		err = file.CheckFormat(loaded.kind.getFormat())
	}
	return loaded, err
}
