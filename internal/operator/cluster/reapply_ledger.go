package cluster

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// reapplyBatchSize keeps a batch of the largest writes far below replica.MaxPayloadBytes.
const reapplyBatchSize = 2000

var reapplyActor = wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, auth.AdminID.String(), "")

// ledgerReapplication repeats the lost writes of one ledger.
//
// A ledger's rejection uses up the write's ID. So the writes first run on a copy of the
// ledger, and those that it rejects are not sent: a later run can still apply them.
type ledgerReapplication struct {
	config     ledger.Config
	group      *replica.Client
	directory  string
	writeCount int
	// decimalPlaces is that of the ledger's amounts in legs.csv.
	decimalPlaces int
	// legsSHA256 is lossReport.LegsSHA256.
	legsSHA256 string
	// resumeCommand is nil unless the ledger's payments are still suspended.
	resumeCommand *pb.LedgerCommand
	// isNew is indexed by line number less one, and is true for each write that the copy has applied.
	isNew []bool
	// holdChanges has the results of planHolds and planFundsHolds.
	holdChanges []*pb.LedgerCommand
	// paymentReleases is the result of buildPaymentReleases.
	paymentReleases map[int]*pb.LedgerCommand
	// firstWrites and lastWrites are the commands of planExtraWrites. The simulation keeps those that are new.
	firstWrites, lastWrites []*pb.LedgerCommand
	// corrections are the commands of planInheritance. They precede firstWrites.
	corrections []*pb.LedgerCommand
	// sharedChanges is the result of planSharedChanges. The simulation prepends those that are new to lastWrites.
	sharedChanges []loggedChange
	// controlHistory and newValues cache readControlHistory and findNewValues.
	controlHistory *controlHistory
	newValues      map[controlKey][]controlValue
	// suspensions are those in the file of an added ledger.
	suspensions []*pb.ConfigureAccountCommand
	// isInherited is keyed by line number, and has the values of pb.Reapplication.is_inherited.
	isInherited map[int]bool
	// clusterLedgerCount is the number of ledgers that the restored cluster has now.
	clusterLedgerCount int
	// isAdded is true for a ledger that the backup lacks.
	isAdded bool
	// isPaused is this ledger's state before the run, and isAnyPaused that of the backup's ledgers.
	isPaused, isAnyPaused bool
	// removedNames are the members that the run removes, and removalErrors the reasons why this ledger refuses that.
	removedNames  []string
	removalErrors map[string]*pb.Error
	result        ReapplyResult
}

func (r *ledgerReapplication) getPath() string { return getLostWritesPath(r.directory, r.config.ID) }

// simulateWrites runs the writes on a copy of the ledger's present state.
func (r *ledgerReapplication) simulateWrites(ctx context.Context) error {
	extraCount := len(r.corrections) + len(r.firstWrites) + len(r.sharedChanges) + len(r.lastWrites)
	if r.writeCount+extraCount+len(r.removedNames) == 0 {
		return nil
	}
	status, err := getLedgerStatus(ctx, r.group)
	if err != nil {
		return err
	}
	r.isPaused = status.Paused
	if status.PaymentsSuspended && r.writeCount > 0 {
		resume := &pb.SetPausedCommand{RequestId: "reapply-" + rand.Text(), Paused: true, ResumePayments: true}
		r.resumeCommand = &pb.LedgerCommand{Kind: &pb.LedgerCommand_SetPaused{SetPaused: resume}}
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(r.group.ExportSnapshot(ctx, writer)) }()
	state, groupName := ledger.New(r.config), config.NodeID{Role: config.RoleLedger, Group: r.config.ID}.GetGroupName()
	return withSnapshotCopy(reader, groupName, r.directory, state, func(copied snapshotCopy) error {
		if err := checkReapplicationVersion(groupName, copied.position.Version); err != nil {
			return err
		}
		execute := func(command *pb.LedgerCommand) (*pb.LedgerResult, error) {
			return copied.executeCommand(state, command)
		}
		if r.resumeCommand != nil {
			if _, err := execute(r.resumeCommand); err != nil {
				return err
			}
		}
		executeQuery := func(query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
			return copied.executeQuery(state, query)
		}
		return r.classifyRun(ctx, ledgerCopy{execute: execute, executeQuery: executeQuery})
	})
}

// checkReapplicationVersion refuses a ledger that would ignore pb.Reapplication.
func checkReapplicationVersion(groupName string, version uint8) error {
	if version >= machine.VersionReapplication {
		return nil
	}
	return fmt.Errorf("%s has version=%d, expected at least %d: not all of its members have run this release; "+
		`install this binary on every machine, start any node that is down, run "cervane cluster restart", `+
		"and repeat this command", groupName, version, machine.VersionReapplication)
}

// classifyRun applies every command of the run to state, in order, and then checks the removals of members.
func (r *ledgerReapplication) classifyRun(ctx context.Context, state ledgerCopy) error {
	if err := r.classifyCorrections(state); err != nil {
		return err
	}
	resumptions, err := r.listResumptions(state)
	if err == nil {
		r.firstWrites, err = selectNewWrites(append(r.firstWrites, resumptions...), state.execute)
	}
	if err == nil {
		err = r.classifyWrites(ctx, state)
	}
	var sharedWrites []*pb.LedgerCommand
	if err == nil {
		sharedWrites, err = r.classifySharedChanges(state)
	}
	if err == nil {
		r.lastWrites, err = selectNewWrites(r.lastWrites, state.execute)
		r.lastWrites = append(sharedWrites, r.lastWrites...)
	}
	r.removalErrors = map[string]*pb.Error{}
	for _, name := range r.removedNames {
		r.removalErrors[name] = swap.CheckUnused(name, fmt.Sprint("ledger=", r.config.ID), state.executeQuery)
	}
	return err
}

// classifyWrites also rejects what follows a rejected write of the same obligation. Otherwise a
// cancellation would write off the part that a rejected payment should have settled.
func (r *ledgerReapplication) classifyWrites(ctx context.Context, state ledgerCopy) error {
	rejectedLines, restrictions := map[obligationKey]int{}, map[obligationKey]restriction{}
	debits := newDebitIndex()
	isSuperseded, err := r.findSupersededLines(state)
	if err != nil {
		return err
	}
	err = r.readWrites(func(lineNumber int, command *pb.LedgerCommand) (err error) {
		key, result := getObligationKey(command), &pb.LedgerResult{}
		if isSuperseded[lineNumber] {
			result.Duplicate = true
		} else if earlierLine := rejectedLines[key]; earlierLine != 0 {
			result.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"it follows line %d, a rejected write of the same obligation", earlierLine)
		} else if result, err = state.execute(command); err != nil {
			return err
		} else if result.Error != nil && key != (obligationKey{}) {
			rejectedLines[key] = lineNumber
		}
		isNew := result.Error == nil && !result.Duplicate
		r.isNew = append(r.isNew, isNew)
		r.result.addWrite(r.getPath(), lineNumber, command, result)
		debits.addWrite(lineNumber, command, result)
		if requestID := getRestrictionID(command); requestID != "" {
			restrictions[key] = restriction{requestID, lineNumber, rejectedLines[key]}
		}
		return ctx.Err()
	})
	if err == nil {
		r.holdChanges, err = r.planHolds(state, restrictions)
	}
	if err != nil {
		return err
	}
	fundsHolds, err := r.planFundsHolds(ctx, state, debits, restrictions)
	r.holdChanges = append(r.holdChanges, fundsHolds...)
	r.paymentReleases = debits.buildPaymentReleases()
	return err
}

// getObligationKey returns the zero value unless command names an obligation.
func getObligationKey(command *pb.LedgerCommand) obligationKey {
	_, body := getCommandKind(command)
	if named, isNamed := body.(interface {
		GetDebtor() string
		GetId() string
	}); isNamed {
		return obligationKey{named.GetDebtor(), named.GetId()}
	}
	return obligationKey{}
}

// getCommandKind returns the name and the value of the field that is set in command.
func getCommandKind(command *pb.LedgerCommand) (name string, body any) {
	message := command.ProtoReflect()
	field := message.WhichOneof(message.Descriptor().Oneofs().ByName("kind"))
	return string(field.Name()), message.Get(field).Message().Interface()
}

// executeCommand applies command to state, the copy's ledger, in an entry of its own.
func (c *snapshotCopy) executeCommand(state *ledger.Ledger, command *pb.LedgerCommand) (*pb.LedgerResult, error) {
	c.position.Index++
	entry := &machine.Entry{
		Index: c.position.Index, Version: c.position.Version, TimeMS: c.position.TimeMS, NeedsResponses: true,
		Requests: []machine.Request{{Caller: machine.RoleAdmin, Payload: encodeWrites(command)}},
	}
	c.store.History.BeginEntry(entry.Index, entry.TimeMS, 0)
	responses := state.Apply(entry, c.store.History)
	if err := c.store.History.EndEntry(); err != nil {
		return nil, err
	}
	results, err := decodeResults(responses[0], 1)
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// executeQuery reads state, the copy's ledger.
func (c *snapshotCopy) executeQuery(state *ledger.Ledger, query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
	request, result := machine.Request{Caller: machine.RoleAdmin, Payload: pb.Encode(query)}, &pb.LedgerQueryResult{}
	answer, err := state.Query(request)(c.store.History.GetReader())
	if err == nil {
		err = result.UnmarshalVT(answer)
	}
	if err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INTERNAL, "read the copy of a ledger: %v", err)
	}
	return result, result.Error
}

func encodeWrites(commands ...*pb.LedgerCommand) []byte {
	batch := wire.StartWrites(nil, reapplyActor)
	for _, command := range commands {
		batch = wire.AppendLedgerCommand(batch, command)
	}
	return batch
}

// decodeResults returns one result for each write of a batch.
func decodeResults(reply []byte, writeCount int) ([]*pb.LedgerResult, error) {
	var response pb.LedgerResponse
	if err := response.UnmarshalVT(reply); err != nil {
		return nil, err
	}
	if int(response.WriteCount) != writeCount {
		return nil, fmt.Errorf("the ledger executed %d of %d writes: %v", response.WriteCount, writeCount,
			response.Results)
	}
	results := slices.Repeat([]*pb.LedgerResult{{}}, writeCount)
	for position, index := range response.ResultIndexes {
		results[index] = response.Results[position]
	}
	return results, nil
}

// submitWrites sends the writes that the copy has applied, one batch at a time to keep their order.
func (r *ledgerReapplication) submitWrites(ctx context.Context) error {
	if r.resumeCommand != nil {
		if err := r.submitBatch(ctx, []*pb.LedgerCommand{r.resumeCommand}); err != nil {
			return err
		}
	}
	if err := r.submitExtraWrites(ctx, slices.Concat(r.corrections, r.firstWrites)); err != nil {
		return err
	}
	var batch []*pb.LedgerCommand
	err := r.readWrites(func(lineNumber int, command *pb.LedgerCommand) error {
		if release := r.paymentReleases[lineNumber]; release != nil {
			batch = append(batch, release)
		}
		if lineNumber <= len(r.isNew) && r.isNew[lineNumber-1] {
			batch = append(batch, command)
		}
		// A cut-off is the end of a log entry, so the next day's writes need another.
		isFull := len(batch) >= reapplyBatchSize || command.GetDay() != nil
		if len(batch) == 0 || !isFull && lineNumber < r.writeCount {
			return nil
		}
		err := r.submitBatch(ctx, batch)
		batch = batch[:0]
		return err
	})
	if err != nil {
		return err
	}
	return r.submitExtraWrites(ctx, slices.Concat(r.holdChanges, r.lastWrites))
}

func (r *ledgerReapplication) submitBatch(ctx context.Context, commands []*pb.LedgerCommand) error {
	reply, err := r.group.Execute(ctx, encodeWrites(commands...), replica.PriorityHigh)
	if err != nil {
		return err
	}
	results, err := decodeResults(reply, len(commands))
	for index, result := range results {
		if result.Error != nil {
			return fmt.Errorf("the ledger has changed since it was copied, and rejects {%v}: %w", commands[index],
				result.Error)
		}
	}
	return err
}
