package sim

import (
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/logarchive"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	copyPollInterval = 200 * time.Millisecond
	// reattachmentTimeout follows the last fault, and covers the longest back-off.
	reattachmentTimeout = 20 * time.Second
)

// archiveProcess is the simulated counterpart of logarchive.Service: the production Archive and store.
type archiveProcess struct {
	*process
	disk *vfs.MemFS
	// extraSyncLatency is that of a slow disk.
	extraSyncLatency time.Duration
	// killCount is the number of faults that keep the process down.
	killCount int

	// These fields are nil while the process is down.
	store   *archivestore.Store
	archive *logarchive.Archive
}

// addArchive precedes the groups.
func (w *world) addArchive() {
	w.archive = &archiveProcess{process: w.newProcess("archive"), disk: vfs.NewCrashableMem()}
	w.archive.startIncarnation()
}

func (a *archiveProcess) startIncarnation() {
	w := a.world
	store, err := archivestore.Open(archivestore.Options{
		FS: a.disk, Directory: dataDirectory, ClusterID: "simulation", SegmentBytes: 64 << 10, SnapshotLogBytes: w.snapshotBytes,
		Now: func() time.Time { return time.Unix(0, int64(w.getWallTime())) },
	})
	w.requireNoError(err)
	a.isUp, a.store, a.archive = true, store, logarchive.New(store, 1, w.random.Uint64())
}

// handleRequest responds after a synchronization, which a crash may precede.
func (a *archiveProcess) handleRequest(g *group, request *pb.ArchiveRequest, respond func(*pb.ArchiveResponse)) {
	w := a.world
	response, err := a.archive.HandleRequest(w.now, g.name, request)
	w.requireNoError(err)
	if request.ChainStart.GetReplaced() != nil && response.IsAppended {
		w.statistics["archive: chains replaced"]++
	}
	a.checkAttachedGroups()
	a.runAfter(w.drawLatency(100*time.Microsecond, w.maxWriteLatency)+a.extraSyncLatency, func() {
		w.requireNoError(a.store.Sync())
		respond(response)
	})
}

// checkAttachedGroups requires what makes the present position of the archive a consistent cut.
func (a *archiveProcess) checkAttachedGroups() {
	for _, g := range a.world.groups {
		state := a.store.GetGroup(g.name)
		if !state.IsAttached {
			continue
		}
		a.world.statistics["archive: checks of an attached group"]++
		if state.Tail.Index < g.reference.logIndex {
			a.world.failRun("archive", "%s is attached with last_index=%d, although a member has applied index=%d",
				g.name, state.Tail.Index, g.reference.logIndex)
		}
	}
}

func (w *world) findDetachedGroup() string {
	for _, g := range w.listLiveGroups() {
		if !g.isAttached() {
			return g.name + " has not attached to the log archive"
		}
	}
	return ""
}

// callArchive runs serve in the archive, and its continuation in the same incarnation of m.
func (m *member) callArchive(serve func(reply func(continuation func()))) {
	w, sender := m.world, m.incarnationState
	w.sendMessage(m.process, w.archive.process, func() {
		serve(func(continuation func()) {
			w.sendMessage(w.archive.process, m.process, func() {
				if m.incarnationState == sender {
					continuation()
				}
			})
		})
	})
}

func (m *member) dispatchArchiveOutput(output core.Output) {
	for _, request := range output.ArchiveRequests {
		m.callArchive(func(reply func(func())) {
			m.world.archive.handleRequest(m.group, request, func(response *pb.ArchiveResponse) {
				reply(func() { m.driveCore(func(now core.Instant) { m.core.ReceiveArchiveResponse(now, response) }) })
			})
		})
	}
	if index := output.MinSnapshotIndex; index != 0 {
		m.runAfter(0, func() {
			if m.store.GetSnapshotMetadata().GetIndex() < index && m.applier.CanSnapshot() && !m.isSnapshotting {
				m.world.statistics["archive: snapshots required"]++
				m.takeSnapshot()
			}
		})
	}
	if output.NeedsArchiveSnapshot {
		m.runAfter(0, m.sendSnapshotToArchive)
	}
}

func (m *member) sendSnapshotToArchive() {
	w := m.world
	var stream bytes.Buffer
	if m.checkStorage(m.store.ExportSnapshot(&stream)) {
		return
	}
	m.callArchive(func(func(func())) {
		if err := w.archive.store.SaveSnapshot(m.group.name, bytes.NewReader(stream.Bytes())); !errors.Is(err, archivestore.ErrOutsideChain) {
			w.requireNoError(err)
			w.statistics["archive: snapshots saved"]++
		}
	})
	m.runAfter(w.drawDuration(0, 300*time.Millisecond), func() {
		m.driveCore(func(now core.Instant) { m.core.FinishArchiveSnapshot(now, 0) })
	})
}

// pollArchiveCopy is the counterpart of replica.Node.runRebuild. It returns false once the member has caught up.
func (m *member) pollArchiveCopy() bool {
	if last, isNeeded := m.core.GetArchiveQuery(); isNeeded {
		m.callArchive(func(reply func(func())) {
			var parts []*pb.ArchiveCopyPart
			m.world.requireNoError(m.world.archive.archive.SendCopy(m.group.name, last, func(part *pb.ArchiveCopyPart) error {
				parts = append(parts, &pb.ArchiveCopyPart{Header: part.Header, SnapshotData: bytes.Clone(part.SnapshotData), Entries: part.Entries})
				return nil
			}))
			reply(func() { m.loadArchiveCopy(parts) })
		})
	}
	return !m.isCaughtUp
}

func (m *member) loadArchiveCopy(parts []*pb.ArchiveCopyPart) {
	w := m.world
	if len(parts) == 0 || !m.core.AcceptsArchiveCopy(parts[0].Header) {
		return
	}
	m.stopIncarnation(false)
	options := m.getStorageOptions()
	options.Schedule, options.Synchronous = nil, true
	store, err := storage.OpenReplacement(options)
	w.requireNoError(err)
	header := parts[0].Header
	// The simulated witnesses lose nothing, so they prove each copy.
	header.IsProven = true
	w.requireNoError(errors.Join(core.LoadArchiveCopy(store, header, func() (*pb.ArchiveCopyPart, error) {
		if parts = parts[1:]; len(parts) == 0 {
			return nil, io.EOF
		}
		return parts[0], nil
	}), store.RecordArchiveCopy(header), store.Close(), storage.InstallReplacement(options)))
	w.logger.Info("rebuild", "process", m.name, "header", header)
	w.statistics["archive: members rebuilt"]++
	if header.SnapshotIndex != 0 {
		w.statistics["archive: members rebuilt from a snapshot"]++
	}
	m.killCount++
	w.scheduleEvent(restartDelay, m.endDowntime)
}
