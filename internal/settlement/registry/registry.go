// Package registry implements the network-wide state that no single ledger
// owns: the names of the members, and the tokens in use. It performs no I/O.
// Host replicates it in the group of coordinator shard 1.
//
// Invariants: a member is never removed or renamed, so a cached name stays
// valid; and only import_members adds a look-alike of a member.
package registry

import (
	"cmp"
	"fmt"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// MaxMembers equals a ledger's limit of accounts, which therefore cannot be reached first.
	MaxMembers = 5_000_000
	// pageSize bounds a page of members to 1.3 MB.
	pageSize              = 10_000
	snapshotFormatVersion = 2
)

// state is the registry's replicated state.
type state struct {
	names, lookalikeKeys compact.StringSet
	// keyNumbers is indexed by member number, and firstMembers by key number.
	keyNumbers, firstMembers []int32
	importedClusterID        string
	tokens                   tokenTable
}

func (s *state) applyCommand(request machine.Request, timeMS int64) *pb.RegistryResult {
	command := &pb.RegistryCommand{}
	if err := decodeRequest(request, command); err != nil {
		return &pb.RegistryResult{Error: err}
	}
	var matches []string
	switch kind := command.Kind.(type) {
	case *pb.RegistryCommand_RegisterMembers:
		for _, member := range kind.RegisterMembers.GetNames() {
			match := s.findMember(member)
			if match == "" && s.names.GetCount() < MaxMembers {
				s.addMember(member)
				match = member.Name
			}
			matches = append(matches, match)
		}
	case *pb.RegistryCommand_ImportMembers:
		for _, member := range kind.ImportMembers.GetNames() {
			s.addMember(member)
		}
	case *pb.RegistryCommand_RecordTokens:
		s.tokens.recordTokens(kind.RecordTokens.GetTokens(), timeMS)
	case *pb.RegistryCommand_FinishImport:
		s.importedClusterID = kind.FinishImport
	default:
		return &pb.RegistryResult{Error: newInvalidArgumentError("RegistryCommand has no known kind")}
	}
	result := s.newResult()
	result.Matches = matches
	return result
}

func (s *state) executeQuery(request machine.Request) *pb.RegistryResult {
	query := &pb.RegistryQuery{}
	if err := decodeRequest(request, query); err != nil {
		return &pb.RegistryResult{Error: err}
	}
	result := s.newResult()
	switch kind := query.Kind.(type) {
	case *pb.RegistryQuery_MembersFromIndex:
		for index := kind.MembersFromIndex; index < result.MemberCount && len(result.Members) < pageSize; index++ {
			result.Members = append(result.Members, s.names.GetString(int32(index)))
		}
	case *pb.RegistryQuery_Tokens:
		result.Tokens = s.tokens.findTokens(kind.Tokens)
	case *pb.RegistryQuery_FindMembers:
		for _, member := range kind.FindMembers.GetNames() {
			result.Matches = append(result.Matches, s.findMember(member))
		}
	default:
		result.Error = newInvalidArgumentError("RegistryQuery has no known kind")
	}
	return result
}

func decodeRequest(request machine.Request, message interface{ UnmarshalVT([]byte) error }) *pb.Error {
	if request.Caller != machine.RoleGateway && request.Caller != machine.RoleAdmin {
		return pb.NewError(
			pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"role=%d may not use the registry",
			request.Caller,
		)
	}
	if err := message.UnmarshalVT(request.Payload[1:]); err != nil {
		return newInvalidArgumentError("decode %T: %v", message, err)
	}
	return nil
}

func newInvalidArgumentError(format string, arguments ...any) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, format, arguments...)
}

func (s *state) newResult() *pb.RegistryResult {
	return &pb.RegistryResult{MemberCount: uint32(s.names.GetCount()), ImportedClusterId: s.importedClusterID}
}

// findMember returns the name itself if it is a member, else the first member with its key, else "".
func (s *state) findMember(member *pb.MemberName) string {
	if s.names.FindString(member.Name) != compact.None {
		return member.Name
	}
	if keyNumber := s.lookalikeKeys.FindString(cmp.Or(member.LookalikeKey, member.Name)); keyNumber != compact.None {
		return s.names.GetString(s.firstMembers[keyNumber])
	}
	return ""
}

func (s *state) addMember(member *pb.MemberName) {
	memberNumber, isAdded := s.names.AddString(member.Name)
	if !isAdded {
		return
	}
	keyNumber, isAdded := s.lookalikeKeys.AddString(cmp.Or(member.LookalikeKey, member.Name))
	if isAdded {
		s.firstMembers = append(s.firstMembers, memberNumber)
	}
	s.keyNumbers = append(s.keyNumbers, keyNumber)
}

// captureSnapshot copies no name, because the lists are append-only. Its
// result may run concurrently with later commands.
func (s *state) captureSnapshot() (encode func() []byte) {
	const membersField = 3
	names, keys, keyNumbers := s.names.StringList, s.lookalikeKeys.StringList, s.keyNumbers
	header := &pb.RegistrySnapshot{FormatVersion: snapshotFormatVersion, ImportedClusterId: s.importedClusterID}
	header.Tokens, header.TokensPurgedAtMs = s.tokens.listRecords(), s.tokens.purgedAtMS
	return func() []byte {
		encoded, member := pb.Encode(header), &pb.MemberName{}
		for memberNumber, keyNumber := range keyNumbers {
			member.Name, member.LookalikeKey = names.GetString(int32(memberNumber)), keys.GetString(keyNumber)
			if member.LookalikeKey == member.Name {
				member.LookalikeKey = ""
			}
			encoded, _ = pb.AppendField(encoded, membersField, member)
		}
		return encoded
	}
}

func decodeSnapshot(encoded []byte) (*state, error) {
	snapshot := &pb.RegistrySnapshot{}
	if err := snapshot.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode registry snapshot: %w", err)
	}
	if snapshot.FormatVersion != snapshotFormatVersion {
		return nil, fmt.Errorf("registry snapshot has format_version=%d, expected %d",
			snapshot.FormatVersion, snapshotFormatVersion)
	}
	restored := &state{importedClusterID: snapshot.ImportedClusterId}
	restored.tokens.recordTokens(snapshot.Tokens, 0)
	restored.tokens.purgedAtMS = snapshot.TokensPurgedAtMs
	for _, member := range snapshot.Members {
		restored.addMember(member)
	}
	return restored, nil
}
