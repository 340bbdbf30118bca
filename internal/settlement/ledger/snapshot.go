package ledger

import (
	"bufio"
	"io"
	"maps"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// snapshotBlockBytes is the size from which a block of obligations is written.
const snapshotBlockBytes = 64 << 10

// snapshotWriter writes the fields of a pb.LedgerSnapshot. Its bufio.Writer keeps the first error.
type snapshotWriter struct {
	*bufio.Writer
	buffer []byte
}

func (w *snapshotWriter) writeMessage(number protowire.Number, message pb.SizedMarshaler) {
	w.buffer, _ = pb.AppendField(w.buffer[:0], number, message)
	_, _ = w.Write(w.buffer)
}

func (w *snapshotWriter) writeBytes(number protowire.Number, value []byte) {
	w.buffer = protowire.AppendVarint(protowire.AppendTag(w.buffer[:0], number, protowire.BytesType), uint64(len(value)))
	_, _ = w.Write(w.buffer)
	_, _ = w.Write(value)
}

// Snapshot captures the in-memory state without copying its records. The result
// encodes it as a pb.LedgerSnapshot. Equal states have equal snapshots.
func (l *Ledger) Snapshot() func(io.Writer) error {
	header, peers, open := l.buildSnapshotHeader(), l.peers, l.captureOpenState()
	view, encodeJournal := l.swaps.CaptureView(l.config.ID, open.accounts), l.journal.CaptureState()
	laterChanges, encodeCashLegs := maps.Clone(l.laterChanges), l.captureCashLegs()
	buckets, encodeDeferred := l.tombstones.EncodeBuckets(), l.deferred.CaptureState()
	return func(output io.Writer) error {
		for ledger, source := range peers {
			if source.watermarkMS != 0 || source.lossMS != 0 || len(source.reveals) > 0 {
				header.Peers = append(header.Peers, &pb.PeerSnapshot{
					Ledger: uint32(ledger), WatermarkMs: source.watermarkMS, LossMs: source.lossMS,
					Reveals: wire.EncodeReveals(source.reveals...),
				})
			}
		}
		header.LaterChanges, header.CashLegs = encodeLaterChanges(laterChanges), encodeCashLegs()
		writer := snapshotWriter{Writer: bufio.NewWriterSize(output, snapshotBlockBytes)}
		writer.writeMessage(field.LedgerSnapshotHeader, header)
		message := &pb.Account{}
		for number, source := range open.accounts.ListAccounts() {
			open.accounts.FillMessage(message, 0, number, source)
			writer.writeMessage(field.LedgerSnapshotAccounts, message)
		}
		// Each view is released as early as possible, because the ledger logs its changes for an open one.
		open.accounts.ReleaseView()
		if encoded := encodeDeferred(); encoded != nil {
			writer.writeBytes(field.LedgerSnapshotDeferred, encoded)
		}
		open.obligations.EncodeBlocks(snapshotBlockBytes, func(block []byte) {
			writer.writeBytes(field.LedgerSnapshotObligationBlocks, block)
		})
		open.obligations.ReleaseViews()
		for _, source := range view.SortSubmissions(func(*swaps.Swap) bool { return true }) {
			writer.writeMessage(field.LedgerSnapshotSubmissions, view.BuildRecord(source))
		}
		view.ReleaseViews()
		for _, bucket := range buckets {
			writer.writeMessage(field.LedgerSnapshotTombstoneBuckets, bucket)
		}
		writer.writeBytes(field.LedgerSnapshotJournal, encodeJournal())
		return writer.Flush()
	}
}

func (l *Ledger) buildSnapshotHeader() *pb.LedgerSnapshotHeader {
	header := &pb.LedgerSnapshotHeader{
		// The format covers history too. Members of the oldest version can read it until a newer entry applies.
		FormatVersion: uint32(max(l.version, machine.OldestVersion)),
		Status:        l.GetStatus(),
		QueueSequence: l.queueSequence,
		ResumeAtMs:    l.resumeAtMS,
		ClusterId:     l.config.ClusterID,

		BackupResumeAtMs:        l.backupResumeAtMS,
		RetainedFirstTimeoutsMs: l.retention.firstTimeoutsMS,
		MaxLeadMs:               l.retention.maxLeadMS,
		Days:                    l.days,
		PendingWithdrawals:      l.withdrawals.ListItems(),
		Backing:                 l.backing,
		Payouts:                 l.payouts.all.ListItems(),
		WaitingLegs:             l.waitingLegs.buildMessage(),
		CompletionEndedAtMs:     l.completionEndedAtMS,
		FirstQualifiedIdCursor:  l.firstQualifiedIDCursor,
		FirstUnranked:           l.deferred.EncodeRanking(),
		DeferredDayCounts:       l.deferred.EncodeDayCounts(),
		DeferredRecordBytes:     l.deferred.GetRecordBytes(),
		PendingApprovals:        l.approvals.ListItems(),
		ClosePayments:           l.encodeClosePayments(),
		IntradayPayments:        l.encodeIntradayPayments(),

		AnnouncedLedgerCount:   l.inheritance.announcedLedgerCount,
		HasBegunInheritance:    l.inheritance.hasBegun,
		HasFinishedInheritance: l.inheritance.hasFinished,
	}
	// A map has no fixed encoding order, so watermarks are stored with the peers.
	header.Status.WatermarksMs = nil
	return header
}
