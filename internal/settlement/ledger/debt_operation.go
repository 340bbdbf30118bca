package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// With workers, the applying goroutine decides each command and moves its funds, and defers what the command does to
// debts. Each partition executes its operations in log order, so the result is that of executing them at once.

// debtOperation is a post if it has a write. Otherwise it moves the allocations of a leg, which it first chooses if
// the leg has no parts.
type debtOperation struct {
	write *preparedWrite
	// value is the sequence of a post, or the amount of a leg that has no parts.
	value uint64
	pair  int32
	// The leg's parts are debtBatch.parts[partsStart:partsEnd].
	partsStart, partsEnd int32
	move                 allocationMove
}

// debtBatch holds what the records of one block do to one partition.
type debtBatch struct {
	// operations have not been executed yet.
	operations []debtOperation
	parts      allocationParts
	output     debtOutput
	_          compact.CacheLinePad
}

// debtOutput has the results of operations, each list in their order.
type debtOutput struct {
	// changes, moves and allocations are for the journal. Each move has the next allocationCount allocations.
	changes     []journal.ObligationChange
	moves       []moveResult
	allocations []journal.Allocation
	// text holds their strings if copiesStrings. Otherwise those alias the partition's texts.
	text          []byte
	copiesStrings bool

	// The remaining fields are for the applying goroutine. grantTexts has the text of each of grants.
	closedIDs  []closedID
	grants     []grantResult
	grantTexts []byte
}

type moveResult struct {
	nettableChange  int64
	allocationCount int
}

type grantResult struct{ textLength, allocationCount int32 }

// closedID is a used ID that history lacks.
type closedID struct {
	key        machine.IDKey
	debtDigest uint64
	state      pb.ObligationState
	detail     uint32
}

func (b *debtBatch) addOperation(pairIndex int32, parts allocationParts, move allocationMove) *debtOperation {
	added := extendList(&b.operations)
	added.write, added.pair, added.move, added.partsStart = nil, pairIndex, move, int32(len(b.parts))
	b.parts = append(b.parts, parts...)
	added.partsEnd = int32(len(b.parts))
	return added
}

// executeBatch runs the operations of batch for the entry with timeMS and cursor, and removes them from it.
func (d *debtPartition) executeBatch(batch *debtBatch, timeMS int64, cursor uint64) {
	operations, parts := batch.operations, batch.parts
	d.output = &batch.output
	startGroup := func(first, end int) { d.taskPipeline.startOperations(d, batch, first, end) }
	d.runPrefetched(len(operations), startGroup, func(index int) {
		switch operation := &operations[index]; {
		case operation.write != nil:
			d.addPosted(operation.write, operation.value, timeMS)
		case operation.partsStart < operation.partsEnd:
			d.moveParts(operation.pair, parts[operation.partsStart:operation.partsEnd], operation.move, cursor)
		default:
			d.grantOldest(operation.pair, int64(operation.value))
		}
	})
	batch.operations, batch.parts = operations[:0], parts[:0]
}

// grantOldest reserves amount of a pair's oldest obligations, and adds the leg's allocations to the output.
func (d *debtPartition) grantOldest(pairIndex int32, amount int64) {
	d.allocateOldestFirst(pairIndex, amount)
	chosen := &d.allocating
	granted := extendList(&d.output.grants)
	granted.textLength, granted.allocationCount = int32(chosen.textLength), int32(len(chosen.parts))
	d.moveParts(pairIndex, chosen.encodeText(extendListBy(&d.output.grantTexts, chosen.textLength)), moveReserve, 0)
}

// addChange adds the record of a change of source.
func (d *debtPartition) addChange(source *obligation, change obligationChange) {
	record := extendList(&d.output.changes)
	record.Debtor, record.Creditor, record.Action = uint32(source.debtor), uint32(source.creditor), change.action
	record.NettableChange, record.Operator, record.Paid = change.nettableChange, change.operator, change.paid
	d.fillJournalObligation(&record.Obligation, source, true)
}

// fillJournalObligation is obligation.fillRecord for a target that is part of the output.
func (d *debtPartition) fillJournalObligation(target *journal.Obligation, source *obligation, isComplete bool) {
	source.fillRecord(target, d.obligations.texts.Get(source.text), isComplete)
	if output := d.output; output.copiesStrings {
		target.ID = copyString(&output.text, target.ID)
		if isComplete && len(target.Reference)+len(target.CounterpartyID) > 0 {
			target.Reference = copyString(&output.text, target.Reference)
			target.CounterpartyID = copyString(&output.text, target.CounterpartyID)
		}
	}
}

// copyString returns a copy of value, which it appends to buffer.
func copyString(buffer *[]byte, value string) string {
	*buffer = append(*buffer, value...)
	return compact.AliasString((*buffer)[len(*buffer)-len(value):])
}

// archiveClosedIDs moves the content of list to history. The journal has each obligation's final state.
func (l *Ledger) archiveClosedIDs(list *[]closedID) {
	for index := range *list {
		closed := &(*list)[index]
		record := buildClosedRecord(closed.debtDigest, closed.state, l.cursor)
		if l.version >= machine.VersionKeyedLookups {
			record.Detail = closed.detail
		}
		l.history.PutID(closed.key, record)
	}
	*list = (*list)[:0]
}
