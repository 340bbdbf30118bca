package registry

import (
	"cmp"
	"encoding/binary"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// requestKeyPrefix starts the history key of a pb.MemberName.request_key. Its value is the time of the addition.
	requestKeyPrefix = "\x00request"
	// requestKeyLifetimeMS lets the deposit that added a name reach its ledger, which then refuses the ID's reuse.
	requestKeyLifetimeMS = 60_000
	// From machine.VersionOrderedRemovals on, removalKeyPrefix and a name are the history key of the sequence of its last removal.
	removalKeyPrefix = "\x00removal"
	// From machine.VersionFinishedCalls on, finishedCallKeyPrefix and the argument of finish_call are a history key.
	finishedCallKeyPrefix = "\x00finished"
	// removalSequencesPerMS exceeds the removals and returns of members that the registry can apply in a millisecond.
	removalSequencesPerMS = 1 << 16
	// defaultLookalikeRulesVersion is that of a command without pb.RegistryCommand.lookalike_rules_version.
	defaultLookalikeRulesVersion = 6
)

func isCallFinished(history machine.History, callKey string) bool {
	return callKey != "" && history.Get([]byte(finishedCallKeyPrefix+callKey)) != nil
}

// registerMember adds the answer for member to result.
func (s *state) registerMember(
	recorder changeRecorder, member *pb.MemberName, entry *machine.Entry, result *pb.RegistryResult,
) {
	match := s.members.findMember(member, entry.Version)
	wasRemoved := s.members.removed[s.members.names.FindString(member.Name)]
	knowsRemoval := member.KnownRemovalSequence != nil && entry.Version >= machine.VersionOrderedRemovals
	isPending := wasRemoved && entry.Version >= machine.VersionOrderedRemovals &&
		getPendingRemoval(recorder.history, member.Name, entry.TimeMS) != 0
	if isPending {
		// Any look-alike was a member together with the name.
		match = ""
	}
	switch {
	case match != "":
	case !isPending && entry.Version >= machine.VersionWildcardLookalikes &&
		s.members.wildcardIndex.ExceedsLimit(listKeys(member)):
		// findMember may have missed a look-alike, so the name is refused with an empty match.
	case !isPending && s.hasReservedKey(recorder.history, member, entry):
		result.ContendedNames = append(result.ContendedNames, member.Name)
	case wasRemoved && knowsRemoval && *member.KnownRemovalSequence < getLastRemoval(recorder.history, member.Name):
		result.ContendedNames = append(result.ContendedNames, member.Name)
	case wasRemoved && member.KeepsRemoval && !knowsRemoval:
		result.RemovedNames = append(result.RemovedNames, member.Name)
	case member.RequestKey != "" && !claimRequestKey(recorder.history, member.RequestKey, entry.TimeMS):
		result.ContendedNames = append(result.ContendedNames, member.Name)
	default:
		if isPending {
			match = s.members.addMember(member)
		} else {
			match = s.members.registerMember(member, entry.Version)
		}
		if match != "" && (wasRemoved || member.ListsAddition) {
			recorder.recordMemberChange(pb.ActionKind_ACTION_KIND_ADD_MEMBER, member.Name)
		}
		// The name keeps its index, so the gateways would not read it otherwise.
		if match != "" && wasRemoved && entry.Version >= machine.VersionReturnedLookalikes {
			s.members.removalSequence = s.getNextRemovalSequence(entry)
		}
	}
	result.Matches = append(result.Matches, match)
}

// claimRequestKey fails if requestKey has just added another name.
func claimRequestKey(history machine.History, requestKey string, timeMS int64) bool {
	key := []byte(requestKeyPrefix + requestKey)
	if value := history.Get(key); value != nil && timeMS < int64(binary.BigEndian.Uint64(value))+requestKeyLifetimeMS {
		return false
	}
	history.Put(key, binary.BigEndian.AppendUint64(nil, uint64(timeMS)))
	return true
}

// getNextRemovalSequence follows the time, because the ledgers keep the sequences of a part of the log that the registry
// may lose.
func (s *state) getNextRemovalSequence(entry *machine.Entry) uint64 {
	if entry.Version < machine.VersionTimedRemovalSequences {
		return s.members.removalSequence + 1
	}
	return max(s.members.removalSequence+1, uint64(entry.TimeMS)*removalSequencesPerMS)
}

func (s *state) removeMember(recorder changeRecorder, command *pb.RegistryCommand, entry *machine.Entry) (match string) {
	name, sequence := command.GetRemoveMember(), s.getNextRemovalSequence(entry)
	// A gateway that sends no sequence sends no confirmation.
	isOrdered, isConfirmed := entry.Version >= machine.VersionOrderedRemovals, command.KnownRemovalSequence != nil
	match, wasMember := s.members.removeMember(name)
	if wasMember {
		s.members.removalSequence = sequence
		recorder.recordMemberChange(pb.ActionKind_ACTION_KIND_REMOVE_MEMBER, name)
		if isOrdered && isConfirmed {
			s.beginPendingRemoval(recorder.history, name, entry.TimeMS)
		}
	}
	if match != "" && isOrdered {
		// A repeated removal has its own sequence, which the first one's compensation does not know.
		s.members.removalSequence = sequence
		recorder.history.Put([]byte(removalKeyPrefix+name), binary.BigEndian.AppendUint64(nil, sequence))
		if entry.Version >= machine.VersionUnfinishedRemovals && isConfirmed {
			putRemoval(recorder.history, unfinishedKeyPrefix+name, entry.TimeMS+pendingRemovalTimeoutMS, sequence)
		}
	}
	return match
}

// checkLookalikeRules refuses an addition whose keys could miss a member that later rules recognise as its look-alike.
// A gateway with later rules sends a command before it reads the members to update their keys, so it misses none.
func (s *state) checkLookalikeRules(command *pb.RegistryCommand, entry *machine.Entry) *pb.Error {
	if entry.Version < machine.VersionLookalikeRules {
		return nil
	}
	rulesVersion := cmp.Or(command.LookalikeRulesVersion, defaultLookalikeRulesVersion)
	if command.GetRegisterMembers() != nil && rulesVersion < s.lookalikeRulesVersion {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the gateway has lookalike_rules_version=%d, expected %d: only an upgraded gateway can add a member",
			rulesVersion, s.lookalikeRulesVersion)
	}
	s.lookalikeRulesVersion = max(s.lookalikeRulesVersion, rulesVersion)
	return nil
}

// isRemovalOutdated reports whether the member has been removed and added again since command was built.
func (s *state) isRemovalOutdated(history machine.History, command *pb.RegistryCommand) bool {
	name := command.GetRemoveMember()
	return command.KnownRemovalSequence != nil && *command.KnownRemovalSequence < getLastRemoval(history, name) &&
		!s.members.removed[s.members.names.FindString(name)]
}

// getLastRemoval returns 0 once the removal has expired from history, by when no command can still precede it.
func getLastRemoval(history machine.History, name string) uint64 {
	if value := history.Get([]byte(removalKeyPrefix + name)); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}
