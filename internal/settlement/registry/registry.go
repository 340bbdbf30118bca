// Package registry implements the network-wide state that no single ledger
// owns: the names of the members, the tokens in use, and operators' actions on both. It performs no I/O.
// Host replicates it in the group of coordinator shard 1.
//
// Invariants: a cached name stays valid until the removal sequence rises; and
// only import_members adds a look-alike of a member.
package registry

import (
	"fmt"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

const (
	// MaxMembers equals a ledger's limit of accounts, which therefore cannot be reached first.
	MaxMembers = 5_000_000
	// pageSize bounds a page of members to 1.3 MB.
	pageSize = 10_000
	// Format 2 has neither removed members nor confusable keys.
	oldestSnapshotFormatVersion, snapshotFormatVersion = 2, 3
)

// state is the registry's replicated state.
type state struct {
	members           memberTable
	importedClusterID string
	tokens            tokenTable
	// lookalikeRulesVersion is the field of pb.RegistrySnapshot.
	lookalikeRulesVersion uint32
}

func (s *state) applyCommand(
	request machine.Request, entry *machine.Entry, history machine.History,
) *pb.RegistryResult {
	command := &pb.RegistryCommand{}
	if err := decodeRequest(request, command); err != nil {
		return &pb.RegistryResult{Error: err}
	}
	if entry.Version >= machine.VersionFinishedCalls && isCallFinished(history, command.CallKey) {
		return &pb.RegistryResult{IsCallFinished: true}
	}
	if err := s.checkLookalikeRules(command, entry); err != nil {
		return &pb.RegistryResult{Error: err}
	}
	result := &pb.RegistryResult{}
	// Only a gateway of version 4 sends the fields that this reads.
	recorder := changeRecorder{history: history, template: command.Action}
	switch kind := command.Kind.(type) {
	case *pb.RegistryCommand_RegisterMembers:
		for _, member := range kind.RegisterMembers.GetNames() {
			s.registerMember(recorder, member, entry, result)
		}
	case *pb.RegistryCommand_ImportMembers:
		for _, member := range kind.ImportMembers.GetNames() {
			s.members.importMember(member)
		}
	case *pb.RegistryCommand_RemoveMember:
		if entry.Version >= machine.VersionOrderedRemovals && s.isRemovalOutdated(history, command) {
			return &pb.RegistryResult{Error: pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"participant=%q has been removed and added again during this call", kind.RemoveMember)}
		}
		result.Matches = []string{s.removeMember(recorder, command, entry)}
	case *pb.RegistryCommand_ConfirmRemoval:
		if entry.Version < machine.VersionOrderedRemovals {
			return &pb.RegistryResult{Error: newInvalidArgumentError("confirm_removal needs version 5 on every member")}
		}
		confirmRemoval(history, kind.ConfirmRemoval, command.GetKnownRemovalSequence(), entry)
	case *pb.RegistryCommand_FinishCall:
		if entry.Version < machine.VersionFinishedCalls {
			return &pb.RegistryResult{Error: newInvalidArgumentError("finish_call needs version 5 on every member")}
		}
		history.Put([]byte(finishedCallKeyPrefix+kind.FinishCall), []byte{1})
	case *pb.RegistryCommand_RecordTokens:
		if err := s.tokens.checkIssueByMember(kind.RecordTokens); err != nil && entry.Version >= machine.VersionTokenLimits {
			return &pb.RegistryResult{Error: err}
		}
		if entry.Version >= machine.VersionActors {
			s.recordIssues(recorder, kind.RecordTokens.GetTokens())
		}
		timeMS := entry.TimeMS
		if sentAtMS := kind.RecordTokens.GetSentAtMs(); sentAtMS != 0 && entry.Version >= machine.VersionTokenSendTime {
			timeMS = min(timeMS, sentAtMS)
		}
		s.tokens.prepareRecords(kind.RecordTokens.GetTokens(), entry, timeMS)
		s.tokens.recordTokens(kind.RecordTokens.GetTokens(), timeMS)
	case *pb.RegistryCommand_RecordActions:
		if entry.Version < machine.VersionActors {
			return &pb.RegistryResult{Error: newInvalidArgumentError("record_actions needs version 3 on every member")}
		}
		recordActions(history, kind.RecordActions)
	case *pb.RegistryCommand_RecordActionBatches:
		for _, batch := range kind.RecordActionBatches.GetBatches() {
			recordActions(history, batch)
		}
	case *pb.RegistryCommand_FinishImport:
		s.importedClusterID = kind.FinishImport
	default:
		return &pb.RegistryResult{Error: newInvalidArgumentError("RegistryCommand has no known kind")}
	}
	return s.addTotals(result)
}

func (s *state) prepareQuery(request machine.Request) machine.Continuation {
	query, result := &pb.RegistryQuery{}, &pb.RegistryResult{}
	result.Error = decodeRequest(request, query)
	if result.Error == nil {
		result = s.executeQuery(query)
	}
	timeMS := s.tokens.entryTimeMS
	return func(history machine.HistoryReader) (_ []byte, err error) {
		if result.Error == nil && query.GetActions() != nil {
			err = listActions(history, query.GetActions(), result)
		}
		if err == nil && result.Error == nil && query.CallKey != "" {
			var value []byte
			value, err = history.Get([]byte(finishedCallKeyPrefix + query.CallKey))
			result.IsCallFinished = value != nil
		}
		if err == nil && result.Error == nil && query.UnfinishedRemovalName != "" {
			var value []byte
			value, err = history.Get([]byte(unfinishedKeyPrefix + query.UnfinishedRemovalName))
			result.UnfinishedRemovalSequence = decodeRemovalSequence(value, timeMS)
		}
		return pb.Encode(result), err
	}
}

func (s *state) executeQuery(query *pb.RegistryQuery) *pb.RegistryResult {
	result := s.addTotals(&pb.RegistryResult{})
	switch kind := query.Kind.(type) {
	case *pb.RegistryQuery_Actions:
		// The results are in the history.
	case *pb.RegistryQuery_MembersFromIndex:
		for index := kind.MembersFromIndex; index < result.MemberCount && len(result.Members) < pageSize; index++ {
			result.Members = append(result.Members, s.members.getName(int32(index)))
		}
	case *pb.RegistryQuery_Tokens:
		result.Tokens = s.tokens.findTokens(kind.Tokens)
	case *pb.RegistryQuery_FindMembers:
		for _, member := range kind.FindMembers.GetNames() {
			result.Matches = append(result.Matches, s.members.findMember(member, machine.NewestVersion))
			if s.members.removed[s.members.names.FindString(member.Name)] {
				result.RemovedNames = append(result.RemovedNames, member.Name)
			}
		}
	default:
		result.Error = newInvalidArgumentError("RegistryQuery has no known kind")
	}
	return result
}

func decodeRequest(request machine.Request, message interface{ UnmarshalVT([]byte) error }) *pb.Error {
	if request.Caller != machine.RoleGateway && request.Caller != machine.RoleAdmin {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "role=%d may not use the registry",
			request.Caller)
	}
	if err := message.UnmarshalVT(request.Payload[1:]); err != nil {
		return newInvalidArgumentError("decode %T: %v", message, err)
	}
	return nil
}

func newInvalidArgumentError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, format, arguments...)
}

func (s *state) addTotals(result *pb.RegistryResult) *pb.RegistryResult {
	result.MemberCount, result.RemovedCount = uint32(s.members.names.GetCount()), uint32(len(s.members.removed))
	result.RemovalSequence, result.ImportedClusterId = s.members.removalSequence, s.importedClusterID
	return result
}

// captureSnapshot returns a function that may run concurrently with later commands.
func (s *state) captureSnapshot() (encode func() []byte) {
	members := s.members.captureMembers()
	header := &pb.RegistrySnapshot{FormatVersion: snapshotFormatVersion, ImportedClusterId: s.importedClusterID}
	header.RemovalSequence, header.LookalikeRulesVersion = s.members.removalSequence, s.lookalikeRulesVersion
	header.Tokens, header.TokensPurgedAtMs = s.tokens.listRecords(), s.tokens.purgedAtMS
	header.EntryTimeMs, header.SkippedMs = s.tokens.entryTimeMS, s.tokens.skippedMS
	return func() []byte {
		encoded := pb.Encode(header)
		for member := range members {
			encoded, _ = pb.AppendField(encoded, field.RegistrySnapshotMembers, member)
		}
		return encoded
	}
}

func decodeSnapshot(encoded []byte) (*state, error) {
	snapshot := &pb.RegistrySnapshot{}
	if err := snapshot.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode registry snapshot: %w", err)
	}
	if snapshot.FormatVersion < oldestSnapshotFormatVersion || snapshot.FormatVersion > snapshotFormatVersion {
		return nil, fmt.Errorf("registry snapshot has format_version=%d, expected %d to %d",
			snapshot.FormatVersion, oldestSnapshotFormatVersion, snapshotFormatVersion)
	}
	restored := &state{importedClusterID: snapshot.ImportedClusterId, lookalikeRulesVersion: snapshot.LookalikeRulesVersion}
	restored.tokens.recordTokens(snapshot.Tokens, 0)
	restored.tokens.purgedAtMS = snapshot.TokensPurgedAtMs
	restored.tokens.entryTimeMS, restored.tokens.skippedMS = snapshot.EntryTimeMs, snapshot.SkippedMs
	restored.members.removalSequence = snapshot.RemovalSequence
	for _, member := range snapshot.Members {
		restored.members.importMember(member)
	}
	return restored, nil
}
