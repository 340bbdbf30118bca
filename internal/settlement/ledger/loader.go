package ledger

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/revocations"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// Loader builds a ledger's state from its parts: the header, the accounts in opening
// order, the open obligations in sequence order, and then the submissions and the journal.
type Loader struct {
	target, loaded   *Ledger
	closePayments    *pb.ClosePayments
	intradayPayments *pb.IntradayPayments
	debts            *debts.Loader
	cashLegs         *pb.CashLegState
}

// NewLoader returns a loader whose FinishLoading replaces the state of target.
func NewLoader(target *Ledger, header *pb.LedgerSnapshotHeader) (*Loader, error) {
	l, status := newEmpty(target.config), header.Status
	if status.GetLedger() != l.config.ID {
		return nil, fmt.Errorf("ledger=%d, expected %d", status.GetLedger(), l.config.ID)
	}
	l.timeMS, l.cursor, l.paused = status.TimeMs, status.Cursor, status.Paused
	l.version = uint8(header.FormatVersion)
	if l.version >= machine.VersionLargePairLegs {
		l.debts.RaiseWindowLimit()
	}
	if l.version >= machine.VersionUrgentFirst {
		l.debts.RankUrgent()
	}
	l.deferred.AttachRows(target.deferred.GetRows())
	l.deferred.LoadRanking(header.FirstUnranked)
	if err := l.deferred.LoadDayCounts(header.DeferredDayCounts, header.DeferredRecordBytes); err != nil {
		return nil, err
	}
	l.revocations = revocations.LoadTable(status.RevokedTokens, l.version)
	l.queueSequence, l.paymentsSuspended = header.QueueSequence, status.PaymentsSuspended
	l.awaitsCompletion, l.retiredAtMS = status.AwaitsCompletion, status.RetiredAtMs
	l.completionEndedAtMS, l.firstQualifiedIDCursor = header.CompletionEndedAtMs, header.FirstQualifiedIdCursor
	l.waitingLegs.addPairs(header.WaitingLegs)
	// A cluster that is restored from a backup stays paused until an operator resumes it.
	if header.ClusterId == l.config.ClusterID {
		l.resumeAtMS, l.inheritance.announcedLedgerCount = header.ResumeAtMs, header.AnnouncedLedgerCount
		l.backupResumeAtMS = header.BackupResumeAtMs
	} else {
		markRestoredDays(header.Days)
	}
	l.inheritance.hasBegun, l.inheritance.hasFinished = header.HasBegunInheritance, header.HasFinishedInheritance
	l.retention = retention{firstTimeoutsMS: header.RetainedFirstTimeoutsMs, maxLeadMS: header.MaxLeadMs}
	l.days, l.approvalThreshold = header.Days, status.ApprovalThreshold
	for _, withdrawal := range header.PendingWithdrawals {
		l.withdrawals.addWithdrawal(withdrawal)
	}
	l.backing = header.Backing
	for _, payout := range header.Payouts {
		l.payouts.storePayout(payout)
	}
	for _, stored := range header.PendingApprovals {
		l.addApproval(stored)
	}
	for _, change := range header.LaterChanges {
		l.laterChanges[dayAccount{change.Date, change.Account}] = change.Amount
	}

	l.totals.legCounts[pb.LegClaimed] = status.ClaimedLegCount
	l.totals.legCounts[pb.LegRefunded] = status.RefundedLegCount
	l.totals.intradayPaymentCount, l.totals.missedDeadlineCount = status.IntradayPaymentCount, status.MissedDeadlineCount
	for _, source := range header.Peers {
		if err := swap.ValidateLedger(source.Ledger, wire.MaxLedgers); err != nil {
			return nil, err
		}
		reveals, err := wire.DecodeReveals(nil, source.Reveals)
		if err != nil {
			return nil, fmt.Errorf("decode the reveals for ledger=%d: %w", source.Ledger, err)
		}
		l.peers[source.Ledger] = peer{watermarkMS: source.WatermarkMs, lossMS: source.LossMs, reveals: reveals}
	}
	return &Loader{
		target: target, loaded: l, closePayments: header.ClosePayments, intradayPayments: header.IntradayPayments,
		cashLegs: header.CashLegs,
		debts:    l.debts.NewLoader(&l.accounts, status.PostedObligationCount, status.DischargedObligationCount),
	}, nil
}

// LoadAccount adds the next account.
func (d *Loader) LoadAccount(source *pb.Account) error {
	l := d.loaded
	if err := swap.ValidateID("participant", source.GetParticipant()); err != nil {
		return err
	}
	if l.accounts.FindNumber(source.Participant) != compact.None {
		return fmt.Errorf("participant=%q has two accounts", source.Participant)
	}
	l.accounts.LoadAccount(source)
	return nil
}

// LoadObligation adds the next open obligation, which has no attributes and no hold.
// lastPaymentCursor is 0 if the journal has no payment of it.
func (d *Loader) LoadObligation(message *pb.Obligation, lastPaymentCursor uint64) error {
	return d.debts.LoadObligation(message, lastPaymentCursor)
}

// LoadOpenSubmission adds a submission that has an open leg.
func (d *Loader) LoadOpenSubmission(record *pb.SubmissionRecord) error {
	d.debts.StoreObligations()
	l := d.loaded
	loaded, err := l.addSubmissionRecord(record)
	if err != nil {
		return fmt.Errorf("submission_id=%q: %w", record.SubmissionId, err)
	}
	loaded.Owner.IsChanged = true
	for state := range l.swaps.ListSwaps(loaded) {
		for target := range l.swaps.ListLegs(state) {
			if !swap.IsOpen(target.GetState()) {
				continue
			}
			loaded.Owner.OpenLegCount++
			l.totals.legCounts[target.State]++
			if target.AwaitedLedgers != 0 {
				l.totals.overdueLegCount++
			}
			if target.GetState() == pb.LegQueued {
				l.enqueueLeg(state, target)
			}
		}
		l.updateTimer(state)
	}
	return nil
}

// LoadEndedSubmission keeps a submission that is in history from being taken for a new one.
func (d *Loader) LoadEndedSubmission(record *pb.SubmissionRecord) {
	for _, ended := range record.Swaps {
		if terms := ended.Terms; terms.GetLeaseUntilMs() > d.loaded.timeMS {
			d.loaded.tombstones.AddEnded(record.SubmissionId, terms.FirstTimeoutMs, terms.LeaseUntilMs)
		}
	}
}

// LoadJournal sets the journal, which has the names of the loaded accounts.
func (d *Loader) LoadJournal(writer *journal.Writer) { d.loaded.journal = writer }

// FinishLoading checks the loaded state, and replaces that of the target with it.
func (d *Loader) FinishLoading() error {
	d.debts.StoreObligations()
	l := d.loaded
	if total := l.accounts.GetTotals().Balance + l.accounts.GetTotals().Escrowed; total != swap.Supply {
		return fmt.Errorf("ledger state has balances plus escrows=%d, expected %d", total, swap.Supply)
	}
	if names := l.journal.GetNames(); int(names.GetCount()) != l.accounts.GetCount() {
		return fmt.Errorf("the journal has account_count=%d, expected %d", names.GetCount(), l.accounts.GetCount())
	}
	getSequence := func(queued queuedLeg) uint64 {
		_, source := l.getQueuedLeg(queued)
		return source.QueueSequence
	}
	for _, queue := range l.queues {
		slices.SortFunc(
			queue.legs,
			func(left, right queuedLeg) int { return cmp.Compare(getSequence(left), getSequence(right)) },
		)
	}
	l.loadClosePayments(d.closePayments)
	l.loadIntradayPayments(d.intradayPayments)
	l.loadCashLegs(d.cashLegs)
	l.debts.ResetEntryCounts()
	*d.target = *l
	return nil
}

// Restore replaces the state with a snapshot. It never holds two states, or the whole snapshot, in memory. After an error
// that follows a valid header, the ledger must not be used.
func (l *Ledger) Restore(reader io.Reader) error {
	var loader *Loader
	err := visitSnapshotFields(bufio.NewReader(reader), func(number protowire.Number, value []byte) error {
		if number != field.LedgerSnapshotHeader || loader != nil {
			return loader.loadField(number, value)
		}
		return loadEncoded(value, func(header *pb.LedgerSnapshotHeader) (err error) {
			if header.FormatVersion < machine.OldestVersion || header.FormatVersion > machine.NewestVersion {
				return fmt.Errorf("format_version=%d, expected %d to %d",
					header.FormatVersion, machine.OldestVersion, machine.NewestVersion)
			}
			if loader, err = NewLoader(l, header); err == nil {
				l.discardState()
			}
			return err
		})
	})
	if err != nil || loader == nil {
		return fmt.Errorf("decode ledger snapshot: %w", cmp.Or(err, io.ErrUnexpectedEOF))
	}
	return loader.FinishLoading()
}

// discardState frees the memory of the state. It keeps the watermarks, for which the replica is a witness.
func (l *Ledger) discardState() {
	// minCollectedCount records are worth a collection. The collector's target would let the new state grow beside them.
	const minCollectedCount = 10_000
	recordCount, peers := l.CountRecords(), l.peers
	*l = *newEmpty(l.config)
	if l.peers = peers; recordCount >= minCollectedCount {
		runtime.GC()
	}
}

// visitSnapshotFields is pb.VisitFields for a stream whose every field has a length. visit may keep value.
func visitSnapshotFields(reader *bufio.Reader, visit func(number protowire.Number, value []byte) error) error {
	for {
		tag, err := binary.ReadUvarint(reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		length, lengthError := binary.ReadUvarint(reader)
		if err := cmp.Or(err, lengthError); err != nil {
			return err
		}
		number, wireType := protowire.DecodeTag(tag)
		if wireType != protowire.BytesType || length > math.MaxInt32 {
			return fmt.Errorf("field=%d has wire_type=%d and length=%d, expected bytes of at most 2 GiB", number, wireType, length)
		}
		value := make([]byte, length)
		if _, err := io.ReadFull(reader, value); err != nil {
			return fmt.Errorf("read field=%d: %w", number, err)
		}
		if err := visit(number, value); err != nil {
			return err
		}
	}
}

func (d *Loader) loadField(number protowire.Number, value []byte) error {
	switch {
	case d == nil:
	case number == field.LedgerSnapshotAccounts:
		return loadEncoded(value, d.LoadAccount)
	case number == field.LedgerSnapshotDeferred:
		return d.loaded.deferred.LoadState(value, d.loaded.accounts.GetCount())
	case number == field.LedgerSnapshotObligationBlocks:
		return d.debts.LoadObligations(value)
	case number == field.LedgerSnapshotSubmissions:
		return loadEncoded(value, d.LoadOpenSubmission)
	case number == field.LedgerSnapshotTombstoneBuckets:
		return loadEncoded(value, d.loaded.tombstones.LoadBucket)
	case number == field.LedgerSnapshotJournal:
		writer, err := journal.RestoreWriter(d.loaded.config.ID, value)
		d.LoadJournal(writer)
		return err
	}
	return fmt.Errorf("unexpected field=%d", number)
}

func loadEncoded[T any, Message interface {
	*T
	UnmarshalVT([]byte) error
}](encoded []byte, load func(Message) error) error {
	message := Message(new(T))
	if err := message.UnmarshalVT(encoded); err != nil {
		return err
	}
	return load(message)
}
