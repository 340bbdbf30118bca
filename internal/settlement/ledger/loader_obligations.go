package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxUnstoredCount obligations are stored together, each partition's on its own goroutine.
const maxUnstoredCount = 1 << 15

// loadedObligation is an obligation whose text is not stored yet.
type loadedObligation struct {
	obligation
	id         string
	attributes []byte
	// storeLoaded sets the remaining fields.
	debtorName, creditorName string
	idHash                   uint64
	key                      machine.IDKey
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
	return d.addObligation(&loaded)
}

func (d *Loader) addObligation(loaded *loadedObligation) error {
	if err := d.checkNextObligation(loaded); err != nil {
		return err
	}
	list := &d.unstored[getPartitionNumber(loaded.debtor)]
	*list = append(*list, *loaded)
	d.unstoredCount++
	if d.unstoredCount == maxUnstoredCount {
		d.storeObligations()
	}
	return nil
}

// storeObligations precedes any use of the loaded ledger's debts.
func (d *Loader) storeObligations() {
	var storing sync.WaitGroup
	for number, list := range d.unstored {
		if len(list) > 0 {
			storing.Go(func() {
				for chunk := range slices.Chunk(list, chunkSize) {
					d.loaded.debts.partitions[number].storeLoaded(chunk, &d.loaded.accounts)
				}
			})
		}
		d.unstored[number] = list[:0]
	}
	storing.Wait()
	d.unstoredCount = 0
}

func (d *debtPartition) storeLoaded(obligations []loadedObligation, accounts *accountTable) {
	for index := range obligations {
		loaded := &obligations[index]
		loaded.debtorName, loaded.creditorName = accounts.getName(loaded.debtor), accounts.getName(loaded.creditor)
		d.taskPrefetcher.PrefetchString(loaded.debtorName)
		d.taskPrefetcher.PrefetchString(loaded.creditorName)
		d.taskPrefetcher.PrefetchString(loaded.id)
	}
	d.taskPrefetcher.Flush()
	for index := range obligations {
		loaded := &obligations[index]
		loaded.key = machine.NewIDKey(idObligation, loaded.debtorName, loaded.id)
		posted := wire.DecodePostedAttributes(loaded.attributes)
		loaded.debtDigest = computeDebtDigest(loaded.creditorName, loaded.postedAmount, posted)
		loaded.idHash = compact.HashString(loaded.id)
	}
	startGroup := func(first, end int) {
		for index := first; index < end; index++ {
			loaded := &obligations[index]
			d.taskPipeline.startNewDebt(d, [sideCount]int32{loaded.debtor, loaded.creditor}, loaded.id, loaded.idHash)
		}
	}
	d.runPrefetched(len(obligations), startGroup, func(position int) {
		loaded := &obligations[position]
		index := d.obligations.records.Add(loaded.obligation)
		d.storeObligation(index, &loaded.key, loaded.id, loaded.idHash, loaded.attributes)
	})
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

// loadObligations adds a block that appendObligation has encoded, and which must not change until FinishLoading.
func (d *Loader) loadObligations(block []byte) error {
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
		if err := d.addObligation(&loadedObligation{obligation: loaded, id: id, attributes: attributes}); err != nil {
			return err
		}
		previous = loaded
	}
	return nil
}
