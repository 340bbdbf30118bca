package ledger

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// formatVersion covers the snapshot and the history keys and values.
	formatVersion = 1

	// Field numbers of LedgerSnapshot.
	fieldSnapshotHeader      = 1
	fieldSnapshotAccounts    = 2
	fieldSnapshotObligations = 3
	fieldSnapshotSubmissions = 4
)

// Snapshot encodes the in-memory state as a pb.LedgerSnapshot. Equal states
// have equal snapshots.
func (l *Ledger) Snapshot() func(io.Writer) error {
	header := &pb.LedgerSnapshotHeader{
		FormatVersion: formatVersion,
		Status:        l.GetStatus(),
		EventTimeMs:   l.output.eventTimeMS,
		QueueSequence: l.queueSequence,
		ResumeAtMs:    l.resumeAtMS,
		ClusterId:     l.config.ClusterID,
	}
	header.RetainedFirstTimeoutsMs, header.MaxLeadMs = l.retention.firstTimeoutsMS, l.retention.maxLeadMS
	// A map has no fixed encoding order, so watermarks are stored with the peers.
	header.Status.WatermarksMs = nil
	for _, source := range l.peers {
		header.Peers = append(header.Peers, &pb.PeerSnapshot{WatermarkMs: source.watermarkMS, Reveals: encodeReveals(source.reveals)})
	}
	open := l.captureOpenState()
	var submissions []*pb.SubmissionRecord
	for _, id := range slices.Sorted(maps.Keys(l.submissions)) {
		submissions = append(submissions, l.submissions[id].buildRecord())
	}
	return func(writer io.Writer) error {
		defer open.releaseViews()
		write := func(chunk []byte) error { _, err := writer.Write(chunk); return err }
		encoded, _ := pb.AppendField(nil, fieldSnapshotHeader, header)
		if err := write(encoded); err != nil {
			return err
		}
		message := &pb.AccountSnapshot{Account: &pb.Account{}}
		describeAccount := func(source *account) pb.SizedMarshaler {
			source.fillMessage(message.Account, open.ledger)
			message.Activity, message.OpenedAccountCount = source.activity, source.openedAccountCount
			return message
		}
		if err := open.encodeElements(fieldSnapshotAccounts, fieldSnapshotObligations, describeAccount, write); err != nil {
			return err
		}
		encoded = nil
		for _, record := range submissions {
			encoded, _ = pb.AppendField(encoded, fieldSnapshotSubmissions, record)
		}
		return write(encoded)
	}
}

// Restore replaces the state with a snapshot. After an error the state is unchanged.
func (l *Ledger) Restore(reader io.Reader) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return fmt.Errorf("read ledger snapshot: %w", err)
	}
	restored := newEmpty(l.config)
	hasHeader := false
	// The fields are decoded one at a time, so that the lists are never in memory as messages.
	err = pb.VisitFields(encoded, func(field protowire.Number, value []byte) error {
		switch {
		case field == fieldSnapshotHeader && !hasHeader:
			hasHeader = true
			return restored.restoreHeader(value)
		case field == fieldSnapshotAccounts && hasHeader:
			return restored.restoreAccount(value)
		case field == fieldSnapshotObligations && hasHeader:
			return restored.restoreObligation(value)
		case field == fieldSnapshotSubmissions && hasHeader:
			return restored.restoreSubmission(value)
		}
		return fmt.Errorf("unexpected field=%d", field)
	})
	if err != nil {
		return fmt.Errorf("decode ledger snapshot: %w", err)
	}
	if total := restored.totals.balance + restored.totals.escrow; total != swap.Supply {
		return fmt.Errorf("ledger snapshot has balances plus escrows=%d, expected %d", total, swap.Supply)
	}
	for index := range restored.accounts.records.GetLength() {
		if payer := restored.getAccount(index); payer.queue != nil {
			slices.SortFunc(payer.queue.legs, func(left, right *leg) int { return cmp.Compare(left.queueSequence, right.queueSequence) })
		}
	}
	*l = *restored
	return nil
}

func (l *Ledger) restoreHeader(value []byte) error {
	var header pb.LedgerSnapshotHeader
	if err := header.UnmarshalVT(value); err != nil {
		return err
	}
	status := header.Status
	switch {
	case header.FormatVersion != formatVersion:
		return fmt.Errorf("format_version=%d, expected %d", header.FormatVersion, formatVersion)
	case status.GetLedger() != l.config.ID:
		return fmt.Errorf("ledger=%d, expected %d", status.GetLedger(), l.config.ID)
	case len(header.Peers) != len(l.peers):
		return fmt.Errorf("ledger_count=%d, expected %d", len(header.Peers)-1, l.config.LedgerCount)
	}
	l.timeMS, l.cursor, l.paused, l.revokedTokens = status.TimeMs, status.Cursor, status.Paused, status.RevokedTokens
	l.output.eventCursor, l.output.eventTimeMS = status.EventCursor, header.EventTimeMs
	l.queueSequence, l.paymentsSuspended = header.QueueSequence, status.PaymentsSuspended
	// A cluster that is restored from a backup stays paused until an operator resumes it.
	if header.ClusterId == l.config.ClusterID {
		l.resumeAtMS = header.ResumeAtMs
	}
	l.retention = retention{firstTimeoutsMS: header.RetainedFirstTimeoutsMs, maxLeadMS: header.MaxLeadMs}
	l.obligations.lastSequence = status.PostedObligationCount
	l.totals.dischargedObligationCount = status.DischargedObligationCount
	l.totals.legCounts[stateClaimed], l.totals.legCounts[stateRefunded] = status.ClaimedLegCount, status.RefundedLegCount
	for ledger, source := range header.Peers {
		target := &l.peers[ledger]
		target.watermarkMS = source.WatermarkMs
		for _, message := range source.Reveals {
			if len(message.Secret) != swap.SecretSize {
				return fmt.Errorf("reveal for ledger=%d has a secret of %d bytes", ledger, len(message.Secret))
			}
			target.reveals = append(target.reveals, reveal{
				secret: [swap.SecretSize]byte(message.Secret), timeMS: message.TimeMs, isLockReport: message.IsLockReport,
			})
		}
	}
	return nil
}

func (l *Ledger) restoreAccount(value []byte) error {
	var message pb.AccountSnapshot
	if err := message.UnmarshalVT(value); err != nil {
		return err
	}
	source := message.Account
	target := l.accounts.findOrCreate(source.GetParticipant())
	l.addToBalance(target, source.GetBalance())
	l.addToReserved(target, source.GetReserved())
	l.addToEscrow(target, source.GetEscrowed())
	target.selfLocking, target.suspended, target.escrowCap = source.GetSelfLocking(), source.GetSuspended(), source.GetEscrowCap()
	target.lockRecord = source.GetLockRecord()
	target.activity, target.openedAccountCount = message.Activity, message.OpenedAccountCount
	for cursor := range decodeActivity(message.Activity) {
		target.activityCursor = cursor
	}
	return nil
}

func (l *Ledger) restoreObligation(value []byte) error {
	var message pb.Obligation
	if err := message.UnmarshalVT(value); err != nil {
		return err
	}
	l.addOpenObligation(&obligation{
		id:              message.Id,
		debtor:          l.accounts.findOrCreate(message.Debtor).index,
		creditor:        l.accounts.findOrCreate(message.Creditor).index,
		amount:          message.Amount,
		pending:         message.Pending,
		settled:         message.Settled,
		cancelled:       message.Cancelled,
		postedAmount:    message.PostedAmount,
		postedAtMS:      message.PostedAtMs,
		sequence:        message.Sequence,
		cancelRequested: message.CancelRequested,
	})
	return nil
}

func (l *Ledger) restoreSubmission(value []byte) error {
	var record pb.SubmissionRecord
	if err := record.UnmarshalVT(value); err != nil {
		return err
	}
	for _, swapRecord := range record.Swaps {
		if err := l.validateTerms(swapRecord.Terms); err != nil {
			return err
		}
	}
	restored := l.addSubmissionRecord(&record)
	restored.changed = true
	for _, state := range restored.swaps {
		for _, target := range state.legs {
			if !swap.IsOpen(target.state) {
				continue
			}
			if target.message == nil || len(target.message.Allocations) == 0 || !l.resolveLeg(target) {
				return fmt.Errorf("leg_index=%d of submission_id=%q names no open obligation", target.index, restored.id)
			}
			restored.openLegCount++
			l.totals.legCounts[target.state]++
			if len(target.awaitedLedgers) > 0 {
				l.totals.overdueLegCount++
			}
			if target.state == stateQueued {
				l.getAccount(target.payer).enqueueLeg(target)
			}
		}
		l.updateTimer(state)
	}
	return nil
}
