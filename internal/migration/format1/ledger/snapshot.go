package ledger

import (
	"google.golang.org/protobuf/proto"

	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
	codec "github.com/cervane/cervane/proto/cervane/v1"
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

// Export returns the in-memory state. Its obligations are in posting order.
func (l *Ledger) Export() *pb.LedgerSnapshot {
	state := &pb.LedgerSnapshot{Header: &pb.LedgerSnapshotHeader{
		FormatVersion: formatVersion,
		Status: &pb.LedgerStatus{
			Ledger:                    l.config.ID,
			TimeMs:                    l.timeMS,
			Cursor:                    l.cursor,
			Paused:                    l.paused,
			PostedObligationCount:     l.obligations.lastSequence,
			DischargedObligationCount: l.totals.dischargedObligationCount,
			ClaimedLegCount:           l.totals.legCounts[stateClaimed],
			RefundedLegCount:          l.totals.legCounts[stateRefunded],
			RevokedTokens:             l.revokedTokens,
			EventCursor:               l.output.eventCursor,
		},
		EventTimeMs:   l.output.eventTimeMS,
		QueueSequence: l.queueSequence,
		ResumeAtMs:    l.resumeAtMS,
		ClusterId:     l.config.ClusterID,
	}}
	for _, source := range l.peers {
		state.Header.Peers = append(state.Header.Peers,
			&pb.PeerSnapshot{WatermarkMs: source.watermarkMS, Reveals: encodeReveals(source.reveals)})
	}
	for _, source := range l.accounts.ordered {
		state.Accounts = append(state.Accounts,
			&pb.AccountSnapshot{Account: source.fillMessage(&pb.Account{}, l.config.ID), Activity: source.activity})
	}
	for _, source := range l.obligations.open {
		state.Obligations = append(state.Obligations, source.fillMessage(&pb.Obligation{}, l.config.ID))
	}
	slices.SortFunc(state.Obligations, func(left, right *pb.Obligation) int {
		return cmp.Compare(left.Sequence, right.Sequence)
	})
	for _, id := range slices.Sorted(maps.Keys(l.submissions)) {
		state.Submissions = append(state.Submissions, l.submissions[id].buildRecord())
	}
	return state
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
	err = codec.VisitFields(encoded, func(field protowire.Number, value []byte) error {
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
	for _, payer := range restored.accounts.ordered {
		if payer.queue != nil {
			slices.SortFunc(payer.queue.legs, func(left, right *leg) int { return cmp.Compare(left.queueSequence, right.queueSequence) })
		}
	}
	*l = *restored
	return nil
}

func (l *Ledger) restoreHeader(value []byte) error {
	var header pb.LedgerSnapshotHeader
	if err := proto.Unmarshal(value, &header); err != nil {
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
	l.queueSequence = header.QueueSequence
	// A cluster that is restored from a backup stays paused until an operator resumes it.
	if header.ClusterId == l.config.ClusterID {
		l.resumeAtMS = header.ResumeAtMs
	}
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
			target.reveals = append(target.reveals, reveal{secret: [swap.SecretSize]byte(message.Secret), timeMS: message.TimeMs})
		}
	}
	return nil
}

func (l *Ledger) restoreAccount(value []byte) error {
	var message pb.AccountSnapshot
	if err := proto.Unmarshal(value, &message); err != nil {
		return err
	}
	source := message.Account
	target := l.accounts.findOrCreate(source.GetParticipant())
	l.addToBalance(target, source.GetBalance())
	l.addToReserved(target, source.GetReserved())
	l.addToEscrow(target, source.GetEscrowed())
	target.selfLocking, target.suspended, target.escrowCap = source.GetSelfLocking(), source.GetSuspended(), source.GetEscrowCap()
	target.activity, target.openedAccountCount = message.Activity, message.OpenedAccountCount
	for rest := message.Activity; len(rest) > 0; {
		difference, size := binary.Uvarint(rest)
		if size <= 0 {
			return fmt.Errorf("participant=%q has malformed activity", target.name)
		}
		target.activityCursor, rest = target.activityCursor+difference, rest[size:]
	}
	return nil
}

func (l *Ledger) restoreObligation(value []byte) error {
	var message pb.Obligation
	if err := proto.Unmarshal(value, &message); err != nil {
		return err
	}
	l.obligations.addOpen(&obligation{
		id:              message.Id,
		debtor:          l.accounts.findOrCreate(message.Debtor),
		creditor:        l.accounts.findOrCreate(message.Creditor),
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
	if err := proto.Unmarshal(value, &record); err != nil {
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
				target.payer.enqueueLeg(target)
			}
		}
		l.updateTimer(state)
	}
	return nil
}
