package debts

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxUnstoredCount obligations are stored together, each partition's on its own goroutine.
const maxUnstoredCount = 1 << 15

// loadedChunkSize obligations are hashed together, so that their cache misses overlap.
const loadedChunkSize = 256

// Loader fills an empty table with obligations in order of sequence.
type Loader struct {
	table        *Table
	accounts     *accounts.Table
	lastSequence uint64
	// unstored has unstoredCount obligations, by partition, that the table still lacks.
	unstored      [PartitionCount][]Stored
	unstoredCount int
}

// NewLoader takes the counts of pb.LedgerStatus. accountTable must get an obligation's parties before it is loaded.
func (t *Table) NewLoader(accountTable *accounts.Table, postedCount, dischargedCount uint64) *Loader {
	t.lastSequence, t.partitions[0].dischargedCount = postedCount, dischargedCount
	return &Loader{table: t, accounts: accountTable}
}

// Stored is an open obligation outside any table. It has no text.
type Stored struct {
	Obligation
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
	loaded := Stored{id: message.Id, Obligation: Obligation{
		debtor: d.accounts.FindNumber(message.Debtor), creditor: d.accounts.FindNumber(message.Creditor),
		amount: message.Amount, pending: message.Pending, settled: message.Settled, cancelled: message.Cancelled,
		postedAmount: message.PostedAmount, postedAtMS: message.PostedAtMs, sequence: message.Sequence,
		lastPaymentCursor: lastPaymentCursor,
	}}
	if message.CancelRequested {
		loaded.flags = FlagCancelRequested
	}
	return d.addObligation(&loaded)
}

func (d *Loader) addObligation(loaded *Stored) error {
	if err := d.checkNextObligation(loaded); err != nil {
		return err
	}
	list := &d.unstored[GetPartitionNumber(loaded.debtor)]
	*list = append(*list, *loaded)
	d.unstoredCount++
	if d.unstoredCount == maxUnstoredCount {
		d.StoreObligations()
	}
	return nil
}

// StoreObligations precedes any use of the table.
func (d *Loader) StoreObligations() {
	var storing sync.WaitGroup
	for number, list := range d.unstored {
		if len(list) > 0 {
			storing.Go(func() {
				for chunk := range slices.Chunk(list, loadedChunkSize) {
					d.table.partitions[number].storeLoaded(chunk, d.accounts, nil)
				}
			})
		}
		d.unstored[number] = list[:0]
	}
	storing.Wait()
	d.unstoredCount = 0
}

// storeLoaded adds a record without an action to output for each of obligations, unless output is nil.
func (d *Partition) storeLoaded(obligations []Stored, accountTable *accounts.Table, output *Output) {
	for index := range obligations {
		loaded := &obligations[index]
		loaded.debtorName, loaded.creditorName = accountTable.GetName(loaded.debtor), accountTable.GetName(loaded.creditor)
		d.taskPrefetcher.PrefetchString(loaded.debtorName)
		d.taskPrefetcher.PrefetchString(loaded.creditorName)
		d.taskPrefetcher.PrefetchString(loaded.id)
	}
	d.taskPrefetcher.Flush()
	for index := range obligations {
		loaded := &obligations[index]
		loaded.key = ComputeKey(loaded.debtorName, loaded.id)
		posted := wire.DecodePostedAttributes(loaded.attributes)
		loaded.debtDigest = ComputeDigest(loaded.creditorName, loaded.postedAmount, posted)
		loaded.idHash = compact.HashString(loaded.id)
	}
	startGroup := func(first, end int) {
		for index := first; index < end; index++ {
			loaded := &obligations[index]
			d.taskPipeline.StartNewDebt(d, [SideCount]int32{loaded.debtor, loaded.creditor}, loaded.id, loaded.idHash)
		}
	}
	d.runPrefetched(len(obligations), startGroup, func(position int) {
		loaded := &obligations[position]
		index := d.obligations.records.Add(loaded.Obligation)
		nettableChange := d.storeObligation(index, &loaded.key, loaded.id, loaded.idHash, loaded.attributes)
		if output != nil {
			d.output = output
			d.addChange(d.obligations.records.Get(index), &Change{}, nettableChange)
		}
	})
}

func (d *Loader) checkNextObligation(loaded *Stored) error {
	switch accountCount := uint32(d.accounts.GetCount()); {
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

// LoadObligations adds a block that appendObligation has encoded, and which must not change until StoreObligations.
func (d *Loader) LoadObligations(block []byte) error {
	fields := flat.Decoder{Data: block}
	for previous := (Obligation{}); fields.HasMore(); {
		loaded := readObligation(&fields, &previous)
		if fields.IsMalformed() {
			return errors.New("a block ends within an obligation")
		}
		if err := d.addObligation(&loaded); err != nil {
			return err
		}
		previous = loaded.Obligation
	}
	return nil
}

// readObligation is the inverse of appendObligation. The result aliases fields.
func readObligation(fields *flat.Decoder, previous *Obligation) Stored {
	flags := fields.ReadUint()
	loaded := Obligation{
		flags:    Flags(flags>>1) & conditionFlags,
		sequence: previous.sequence + fields.ReadUint(), postedAtMS: previous.postedAtMS + fields.ReadInt(),
		debtor: int32(fields.ReadInt()), creditor: int32(fields.ReadInt()), postedAmount: fields.ReadInt(),
	}
	idLength, attributesLength := uint8(fields.ReadUint()), min(fields.ReadUint(), compact.MaxTextBytes/2)
	loaded.amount, loaded.idLength = loaded.postedAmount, idLength
	if flags&1 == 0 {
		loaded.amount, loaded.pending, loaded.settled = fields.ReadInt(), fields.ReadInt(), fields.ReadInt()
		loaded.cancelled, loaded.lastPaymentCursor = fields.ReadInt(), fields.ReadUint()
	}
	id, attributes := compact.AliasString(fields.ReadFixed(uint64(idLength))), fields.ReadFixed(attributesLength)
	return Stored{Obligation: loaded, id: id, attributes: attributes}
}

// appendObligation encodes source as uvarints, some of them relative to the previous
// obligation of the block, and then its text without the key.
func appendObligation(block []byte, source, previous *Obligation, text []byte) []byte {
	isAsPosted := source.amount == source.postedAmount && source.pending|source.settled|source.cancelled == 0 &&
		source.lastPaymentCursor == 0
	flags := uint64(source.flags&conditionFlags) << 1
	if isAsPosted {
		flags |= 1
	}
	for _, value := range [...]uint64{
		flags, source.sequence - previous.sequence, uint64(source.postedAtMS - previous.postedAtMS),
		uint64(source.debtor), uint64(source.creditor), uint64(source.postedAmount),
		uint64(source.idLength), uint64(len(text) - idOffset - int(source.idLength)),
	} {
		block = binary.AppendUvarint(block, value)
	}
	if !isAsPosted {
		for _, value := range [...]int64{
			source.amount, source.pending, source.settled, source.cancelled, int64(source.lastPaymentCursor),
		} {
			block = binary.AppendUvarint(block, uint64(value))
		}
	}
	return append(block, text[idOffset:]...)
}

// EncodeBlocks calls write with the obligations in blocks of about blockBytes, each of which is valid during its call.
func (v *View) EncodeBlocks(blockBytes int, write func(block []byte)) {
	var block []byte
	var previous Obligation
	for source := range v.ListFrom(0, Filter{}) {
		block, previous = appendObligation(block, source, &previous, v.GetText(source)), *source
		if len(block) >= blockBytes {
			write(block)
			block, previous = block[:0], Obligation{}
		}
	}
	write(block)
}
