package migration

import (
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	oldpb "github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// convertLedger loads state into target.
func convertLedger(
	state *oldpb.LedgerSnapshot, target *ledger.Ledger, past machine.HistoryReader, history machine.History,
) error {
	header, err := convertLedgerHeader(state.Header)
	if err != nil {
		return err
	}
	loader, err := ledger.NewLoader(target, header)
	if err != nil {
		return err
	}
	events, err := convertEvents(state, past, history)
	if err != nil {
		return err
	}
	loader.LoadJournal(events.writer)
	accounts := make([]*oldpb.Account, len(state.Accounts))
	for number, source := range state.Accounts {
		accounts[number] = source.Account
	}
	if err := loadMessages(accounts, loader.LoadAccount); err != nil {
		return err
	}
	loadObligation := func(open *pb.Obligation) error {
		return loader.LoadObligation(open, events.paymentCursors[obligationKey{debtor: open.Debtor, id: open.Id}])
	}
	if err := loadMessages(state.Obligations, loadObligation); err != nil {
		return err
	}
	if err := loadMessages(state.Submissions, loader.LoadOpenSubmission); err != nil {
		return err
	}
	if err := convertLedgerIDs(past, history, loader); err != nil {
		return err
	}
	return loader.FinishLoading()
}

func convertLedgerHeader(old *oldpb.LedgerSnapshotHeader) (*pb.LedgerSnapshotHeader, error) {
	header := &pb.LedgerSnapshotHeader{
		Status: &pb.LedgerStatus{}, QueueSequence: old.QueueSequence,
		ResumeAtMs: old.ResumeAtMs, ClusterId: old.ClusterId,
	}
	for number, source := range old.Peers {
		if source.WatermarkMs == 0 && len(source.Reveals) == 0 {
			continue
		}
		reveals := make([]wire.Reveal, len(source.Reveals))
		for index, reveal := range source.Reveals {
			hashlock := sha256.Sum256(reveal.Secret)
			reveals[index] = wire.Reveal{
				Secret: wire.Hash(reveal.Secret), TimeMS: reveal.TimeMs,
				HashlockPrefix: wire.GetHashlockPrefix(&hashlock),
			}
		}
		header.Peers = append(header.Peers,
			&pb.PeerSnapshot{
				Ledger: uint32(number), WatermarkMs: source.WatermarkMs, Reveals: wire.EncodeReveals(reveals...),
			})
	}
	return header, header.Status.UnmarshalVT(oldpb.Encode(old.Status))
}

// loadMessages passes each of messages to load as the present message, whose fields have the same numbers.
func loadMessages[Old proto.Message, T any, Message interface {
	*T
	UnmarshalVT([]byte) error
}](messages []Old, load func(Message) error) error {
	for _, old := range messages {
		message := Message(new(T))
		if err := message.UnmarshalVT(oldpb.Encode(old)); err != nil {
			return fmt.Errorf("convert %T: %w", old, err)
		}
		if err := load(message); err != nil {
			return err
		}
	}
	return nil
}
