package debts

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A batch defers what commands do to the debts of one partition. The partition executes the operations in order, so the
// result is that of executing them at once.

// debtOperation is a post if it has a write. Otherwise it moves the allocations of a leg, which it first chooses if
// the leg has no parts.
type debtOperation struct {
	write *PreparedPost
	// value is the sequence of a post, or the amount of a leg that has no parts.
	value uint64
	pair  int32
	// The leg's parts are Batch.parts[partsStart:partsEnd].
	partsStart, partsEnd int32
	move                 Move
}

// Batch holds what consecutive commands do to one partition.
type Batch struct {
	// operations have not been executed yet.
	operations []debtOperation
	parts      Parts
	Output     Output
	_          compact.CacheLinePad
}

// Output has the results of operations, each list in their order.
type Output struct {
	// Changes, moves and allocations are for the journal. Each move has the next allocationCount allocations.
	Changes     []journal.ObligationChange
	Moves       []MoveResult
	Allocations []journal.Allocation
	// text holds their strings if CopiesStrings. Otherwise those alias the partition's texts.
	text          []byte
	CopiesStrings bool

	// The remaining fields are for the applying goroutine. GrantTexts has the text of each of grants.
	ClosedIDs  []ClosedID
	Grants     []GrantResult
	GrantTexts []byte
}

// MoveResult describes one call of MoveParts.
type MoveResult struct {
	NettableChange  int64
	AllocationCount int
}

// GrantResult describes the allocations that a batch has chosen for one pair leg.
type GrantResult struct{ TextLength, AllocationCount int32 }

// ClosedID is a used ID that history lacks.
type ClosedID struct {
	Key               machine.IDKey
	DebtDigest        uint64
	State             pb.ObligationState
	Creditor          int32
	IsCancelRequested bool
}

func (b *Batch) addOperation(pairIndex int32, parts Parts, move Move) *debtOperation {
	added := compact.ExtendList(&b.operations)
	added.write, added.pair, added.move, added.partsStart = nil, pairIndex, move, int32(len(b.parts))
	b.parts = append(b.parts, parts...)
	added.partsEnd = int32(len(b.parts))
	return added
}

// AddPost defers AddPosted. post must not change until the batch is executed.
func (b *Batch) AddPost(post *PreparedPost, sequence uint64) {
	operation := b.addOperation(compact.None, nil, MoveNone)
	operation.write, operation.value = post, sequence
}

// AddMove defers MoveParts.
func (b *Batch) AddMove(pairIndex int32, parts Parts, move Move) {
	b.addOperation(pairIndex, parts, move)
}

// AddGrant defers the reservation of amount of a pair's oldest obligations. The output's grants then have its allocations.
func (b *Batch) AddGrant(pairIndex int32, amount int64) {
	b.addOperation(pairIndex, nil, MoveReserve).value = uint64(amount)
}

// HasOperations is false after ExecuteBatch.
func (b *Batch) HasOperations() bool { return len(b.operations) > 0 }

// ClearRecords removes what the output has for the journal.
func (o *Output) ClearRecords() {
	o.Changes, o.Moves, o.Allocations, o.text = o.Changes[:0], o.Moves[:0], o.Allocations[:0], o.text[:0]
}

// ExecuteBatch runs the operations of batch for the entry with timeMS and cursor, and removes them from it.
func (d *Partition) ExecuteBatch(batch *Batch, timeMS int64, cursor uint64) {
	operations, parts := batch.operations, batch.parts
	d.output = &batch.Output
	startGroup := func(first, end int) { d.taskPipeline.startOperations(d, batch, first, end) }
	d.runPrefetched(len(operations), startGroup, func(index int) {
		switch operation := &operations[index]; {
		case operation.write != nil:
			d.AddPosted(operation.write, operation.value, timeMS)
		case operation.partsStart < operation.partsEnd:
			d.MoveParts(operation.pair, parts[operation.partsStart:operation.partsEnd], operation.move, cursor)
		default:
			d.grantOldest(operation.pair, int64(operation.value))
		}
	})
	batch.operations, batch.parts = operations[:0], parts[:0]
}

// grantOldest reserves amount of a pair's oldest obligations, and adds the leg's allocations to the output.
func (d *Partition) grantOldest(pairIndex int32, amount int64) {
	chosen := d.AllocateOldestFirst(pairIndex, amount)
	granted := compact.ExtendList(&d.output.Grants)
	granted.TextLength, granted.AllocationCount = int32(chosen.textLength), int32(len(chosen.parts))
	d.MoveParts(pairIndex, chosen.EncodeText(compact.ExtendListBy(&d.output.GrantTexts, chosen.textLength)), MoveReserve, 0)
}

// addChange adds the record of change, which source has undergone.
func (d *Partition) addChange(source *Obligation, change *Change, nettableChange int64) {
	record := compact.ExtendList(&d.output.Changes)
	record.Debtor, record.Creditor, record.Action = uint32(source.debtor), uint32(source.creditor), change.Action
	record.NettableChange, record.Operator, record.Paid = nettableChange, change.Operator, change.Paid
	d.fillJournalObligation(&record.Obligation, source, true)
}

// fillJournalObligation is obligation.fillRecord for a target that is part of the output.
func (d *Partition) fillJournalObligation(target *journal.Obligation, source *Obligation, isComplete bool) {
	source.fillRecord(target, d.obligations.texts.Get(source.text), isComplete)
	if output := d.output; output.CopiesStrings {
		target.ID = compact.CopyString(&output.text, target.ID)
		if isComplete && len(target.Reference)+len(target.CounterpartyID)+len(target.Extension) > 0 {
			target.Reference = compact.CopyString(&output.text, target.Reference)
			target.CounterpartyID = compact.CopyString(&output.text, target.CounterpartyID)
			target.Extension = wire.Extension(compact.CopyString(&output.text, string(target.Extension)))
		}
	}
}
