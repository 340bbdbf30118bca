package ledger

import (
	"errors"
	"fmt"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// loadedObligation is an obligation whose text is not stored yet.
type loadedObligation struct {
	obligation
	id         string
	attributes []byte
	// addObligations sets the remaining fields.
	debtorName, creditorName string
	idHash                   uint64
}

// LoadObligation adds the next open obligation, which has no attributes and no hold.
// lastPaymentCursor is 0 if the journal has no payment of it.
func (d *Loader) LoadObligation(message *pb.Obligation, lastPaymentCursor uint64) error {
	loaded := loadedObligation{id: message.Id, obligation: obligation{
		debtor: d.loaded.accounts.findNumber(message.Debtor), creditor: d.loaded.accounts.findNumber(message.Creditor),
		amount: message.Amount, pending: message.Pending, settled: message.Settled, cancelled: message.Cancelled,
		postedAmount: message.PostedAmount, postedAtMS: message.PostedAtMs, sequence: message.Sequence,
		lastPaymentCursor: lastPaymentCursor,
	}}
	if message.CancelRequested {
		loaded.flags = flagCancelRequested
	}
	return d.addObligations([]loadedObligation{loaded})
}

func (d *Loader) addObligations(obligations []loadedObligation) error {
	l := d.loaded
	for index := range obligations {
		if err := d.checkNextObligation(&obligations[index]); err != nil {
			return err
		}
	}
	startGroup := func(first, end int) {
		for index := first; index < end; index++ {
			loaded := &obligations[index]
			loaded.idHash = compact.HashString(loaded.id)
			parties := [sideCount]int32{loaded.debtor, loaded.creditor}
			l.prefetching.debts.startNewDebt(l.debts.getPartition(loaded.debtor), parties, loaded.id, loaded.idHash)
		}
	}
	for index := range obligations {
		loaded := &obligations[index]
		loaded.debtorName, loaded.creditorName = l.accounts.getName(loaded.debtor), l.accounts.getName(loaded.creditor)
		l.prefetcher.PrefetchString(loaded.debtorName)
		l.prefetcher.PrefetchString(loaded.creditorName)
	}
	l.runPrefetched(len(obligations), startGroup, func(index int) {
		loaded := &obligations[index]
		key := machine.NewIDKey(idObligation, loaded.debtorName, loaded.id)
		posted := wire.DecodePostedAttributes(loaded.attributes)
		loaded.debtDigest = computeDebtDigest(loaded.creditorName, loaded.postedAmount, posted)
		debts := l.getDebts(loaded.debtor)
		debts.storeObligation(debts.obligations.records.Add(loaded.obligation), &key, loaded.id, loaded.idHash, loaded.attributes)
	})
	return nil
}

func (d *Loader) checkNextObligation(loaded *loadedObligation) error {
	switch accountCount := uint32(d.loaded.accounts.getCount()); {
	case max(uint32(loaded.debtor), uint32(loaded.creditor)) >= accountCount || loaded.debtor == loaded.creditor:
		return fmt.Errorf("obligation id=%q has debtor=%d and creditor=%d, expected two of %d accounts",
			loaded.id, loaded.debtor, loaded.creditor, accountCount)
	case loaded.id == "" || len(loaded.id) > swap.MaxIDBytes || loaded.sequence <= d.lastSequence:
		return fmt.Errorf("obligation id=%.32q has sequence=%d, expected 1 to %d bytes and more than %d",
			loaded.id, loaded.sequence, swap.MaxIDBytes, d.lastSequence)
	}
	d.lastSequence = loaded.sequence
	return nil
}

// loadObligations adds a block that appendObligation has encoded.
func (d *Loader) loadObligations(block []byte) error {
	d.decoded = d.decoded[:0]
	fields := flat.Decoder{Data: block}
	for previous := (obligation{}); fields.HasMore(); {
		flags := fields.ReadUint()
		loaded := obligation{
			flags:    obligationFlags(flags >> 1),
			sequence: previous.sequence + fields.ReadUint(), postedAtMS: previous.postedAtMS + fields.ReadInt(),
			debtor: int32(fields.ReadInt()), creditor: int32(fields.ReadInt()), postedAmount: fields.ReadInt(),
		}
		idLength, attributesLength := uint8(fields.ReadUint()), min(fields.ReadUint(), compact.MaxTextBytes/2)
		loaded.amount = loaded.postedAmount
		if flags&1 == 0 {
			loaded.amount, loaded.pending, loaded.settled = fields.ReadInt(), fields.ReadInt(), fields.ReadInt()
			loaded.cancelled, loaded.lastPaymentCursor = fields.ReadInt(), fields.ReadUint()
		}
		id, attributes := compact.AliasString(fields.ReadFixed(uint64(idLength))), fields.ReadFixed(attributesLength)
		if fields.IsMalformed() {
			return errors.New("a block ends within an obligation")
		}
		d.decoded = append(d.decoded, loadedObligation{obligation: loaded, id: id, attributes: attributes})
		previous = loaded
	}
	return d.addObligations(d.decoded)
}
