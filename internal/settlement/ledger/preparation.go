package ledger

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Preparation is the part of a command's work that needs no state but the names of the accounts: decoding,
// validation and hashing. Its results do not depend on when or on which goroutine it runs, except that
// an account that was opened meanwhile has the number compact.None, which execution looks up again.

// chunkSize is the number of commands that are prepared together. The prefetch pipeline fills once for each
// chunk. It is a multiple of commandsPerCleanup.
const chunkSize = 256

var unresolvedParties = [debts.SideCount]int32{compact.None, compact.None}

// preparedCommand is a swap command. A Claim has the hashlock of its secret in its terms.
type preparedCommand struct {
	wire.Command
	// The remaining fields belong to a Reserve. err is the result of its validation.
	err     *pb.Error
	parties [debts.SideCount]int32
	// allocations is empty for a pair leg.
	allocations []debts.NamedAllocation
	// idHash is the hash of the submission ID.
	idHash uint64
	// repeatsTerms is true if the preceding command of the chunk is a valid Reserve with the same terms.
	repeatsTerms bool
	isCashLeg    bool
}

// preparedWrite is a gateway's write. Unless it is a post, only Write is set.
type preparedWrite struct {
	debts.PreparedPost
	// err is the result of validatePost.
	err *pb.Error
	// isNotDeferred is true only if no deferred obligation has the post's ID.
	isNotDeferred bool
}

// chunkPosition orders the chunks of an entry.
type chunkPosition struct{ requestIndex, chunkIndex int }

// chunkReader is the start of a chunk in a batch of commands or of writes.
type chunkReader struct {
	position     chunkPosition
	isWriteBatch bool
	commands     wire.CommandReader
	writes       wire.WriteReader
	// isFinished is true after the last item, and after a malformed one.
	isFinished bool
}

// newChunkReader returns a finished reader unless payload is a batch of commands or of writes.
func newChunkReader(requestIndex int, payload []byte) chunkReader {
	reader := chunkReader{position: chunkPosition{requestIndex: requestIndex}, isWriteBatch: wire.IsWriteBatch(payload)}
	switch {
	case reader.isWriteBatch:
		reader.writes = wire.NewWriteReader(payload)
	case wire.IsCommandBatch(payload):
		reader.commands = wire.NewCommandReader(payload)
	default:
		reader.isFinished = true
	}
	return reader
}

// preparedChunk holds up to chunkSize consecutive commands or writes of one request. Their strings alias its payload.
type preparedChunk struct {
	position chunkPosition
	// next is the start of the following chunk.
	next     chunkReader
	commands []preparedCommand
	// allocations holds those of commands.
	allocations []debts.NamedAllocation
	writes      []preparedWrite
	// probes is set only in an entry with workers.
	probes chunkProbes
}

// preparer prepares chunks on one goroutine.
type preparer struct {
	ledgerID uint32
	// version is that of the current entry.
	version    uint8
	accounts   *accounts.Names
	prefetcher compact.Prefetcher
	// names lists the parties of the current chunk, and numbers their accounts.
	names   []string
	numbers [debts.SideCount * chunkSize]int32
	// rows is nil unless the entry has started with deferred obligations. rowKeys and mayBeUsed serve screenDeferredPosts.
	rows      machine.RowStore
	rowKeys   [chunkSize]machine.RowKey
	mayBeUsed [chunkSize]bool
}

// prepareChunk overwrites chunk with the items at reader, which it advances.
func (p *preparer) prepareChunk(reader *chunkReader, chunk *preparedChunk) {
	chunk.position, chunk.commands, chunk.writes = reader.position, chunk.commands[:0], chunk.writes[:0]
	p.names = p.names[:0]
	if reader.isWriteBatch {
		p.prepareWrites(&reader.writes, chunk)
		p.screenDeferredPosts(chunk.writes)
	} else {
		p.prepareCommands(&reader.commands, chunk)
	}
	reader.position.chunkIndex++
	reader.isFinished = len(chunk.commands)+len(chunk.writes) < chunkSize
	chunk.next = *reader
}

func (p *preparer) prepareCommands(reader *wire.CommandReader, chunk *preparedChunk) {
	var validTerms *wire.Terms
	// The commands must not move while their hashlocks are pending.
	chunk.commands, chunk.allocations = slices.Grow(chunk.commands, chunkSize), chunk.allocations[:0]
	for len(chunk.commands) < chunkSize {
		command := compact.ExtendList(&chunk.commands)
		// For an earlier version, a command with a digest is malformed.
		if !reader.ReadCommand(&command.Command) || command.Digest != 0 && p.version < machine.VersionContentKeys {
			chunk.commands = chunk.commands[:len(chunk.commands)-1]
			break
		}
		previousTerms := validTerms
		validTerms = nil
		switch command.Kind {
		case wire.CommandReserve:
			p.prepareReserve(command, previousTerms, &chunk.allocations)
			if command.err == nil {
				validTerms = &command.Terms
			}
		case wire.CommandClaim:
			command.Terms.Hashlock = sha256.Sum256(command.Secret[:])
		default:
		}
	}
	numbers := p.resolveNames()
	for index := range chunk.commands {
		if command := &chunk.commands[index]; command.Kind == wire.CommandReserve {
			command.parties, numbers = [debts.SideCount]int32(numbers), numbers[debts.SideCount:]
		}
	}
}

// prepareReserve takes the terms of the preceding command if that is a valid Reserve, or nil.
func (p *preparer) prepareReserve(
	command *preparedCommand, previousTerms *wire.Terms, allocations *[]debts.NamedAllocation,
) {
	terms := &command.Terms
	command.repeatsTerms = previousTerms != nil && previousTerms.Amount == terms.Amount && *previousTerms == *terms
	command.err, command.allocations = nil, nil
	if !command.repeatsTerms {
		command.err = terms.Validate()
	}
	if command.isCashLeg = command.Allocations.IsCashLeg() && p.version >= machine.VersionCashLegs; command.isCashLeg {
		command.err = cmp.Or(command.err, parseCashLeg(command.Payer, command.Payee, command.Allocations, terms.Amount))
	} else if command.err == nil {
		start := len(*allocations)
		command.err = parseLeg(allocations, command.Payer, command.Payee, command.Allocations, terms.Amount, swap.MaxAllocations)
		command.allocations = (*allocations)[start:]
	}
	if command.err == nil {
		command.err = validatePosition(&command.Command, p.ledgerID)
	}
	command.idHash = compact.HashString(terms.SubmissionID)
	p.names = append(p.names, command.Payer, command.Payee)
}

func (p *preparer) prepareWrites(reader *wire.WriteReader, chunk *preparedChunk) {
	// The writes must not move while their keys are pending.
	chunk.writes = slices.Grow(chunk.writes, chunkSize)
	for len(chunk.writes) < chunkSize {
		write := compact.ExtendList(&chunk.writes)
		if !reader.ReadWrite(&write.Write) {
			chunk.writes = chunk.writes[:len(chunk.writes)-1]
			break
		}
		if write.Command == nil {
			write.preparePost()

			p.names = append(p.names, write.Post.Debtor, write.Post.Creditor)
		}
	}
	numbers := p.resolveNames()
	for index := range chunk.writes {
		if write := &chunk.writes[index]; write.Command == nil {
			write.Parties, numbers = [debts.SideCount]int32(numbers), numbers[debts.SideCount:]
		}
	}
}

// preparePostCommand prepares a post that is in no chunk.
func preparePostCommand(command *pb.PostCommand) *preparedWrite {
	write := &preparedWrite{}
	write.Post = wire.ConvertPost(command)
	write.preparePost()
	return write
}

// preparePost leaves the parties unresolved.
func (w *preparedWrite) preparePost() {
	post := &w.Post
	w.err, w.Parties = validatePost(post), unresolvedParties
	w.Key, w.IDHash = debts.ComputeKey(post.Debtor, post.ID), compact.HashString(post.ID)
	w.DebtDigest = debts.ComputeDigest(post.Creditor, post.Amount, post.Attributes)
}

func (p *preparer) resolveNames() []int32 {
	p.accounts.FindNumbers(&p.prefetcher, p.names, p.numbers[:])
	return p.numbers[:len(p.names)]
}
