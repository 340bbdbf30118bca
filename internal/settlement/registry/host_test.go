package registry_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/machine/snapshottest"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// echoMachine answers each request with its payload. Its state is the concatenation of the payloads.
type echoMachine struct{ state []byte }

func (m *echoMachine) Apply(entry *machine.Entry, _ machine.History) (responses [][]byte) {
	for _, request := range entry.Requests {
		m.state = append(m.state, request.Payload...)
		if entry.NeedsResponses {
			responses = append(responses, request.Payload)
		}
	}
	return responses
}

func (m *echoMachine) Query(request machine.Request) machine.Continuation {
	return func(machine.HistoryReader) ([]byte, error) { return request.Payload, nil }
}

func (m *echoMachine) Snapshot() func(io.Writer) error {
	state := m.state
	return func(writer io.Writer) error {
		_, err := writer.Write(state)
		return err
	}
}

func (m *echoMachine) Restore(reader io.Reader) (err error) {
	m.state, err = io.ReadAll(reader)
	return err
}

func newNames(names ...string) *pb.MemberNames {
	members := &pb.MemberNames{}
	for _, name := range names {
		members.Names = append(members.Names, &pb.MemberName{Name: name, LookalikeKey: strings.ToLower(name)})
	}
	return members
}

func newRequest(message pb.SizedMarshaler) machine.Request {
	return machine.Request{Caller: machine.RoleGateway, Payload: registry.EncodeRequest(message)}
}

func newRegistration(names ...string) machine.Request {
	return newRequest(
		&pb.RegistryCommand{Kind: &pb.RegistryCommand_RegisterMembers{RegisterMembers: newNames(names...)}},
	)
}

func applyRequests(host *registry.Host, requests ...machine.Request) [][]byte {
	entry := &machine.Entry{Version: machine.NewestVersion, Requests: requests, NeedsResponses: true}
	return memory.NewHistory().Apply(host, entry)
}

func decodeResult(t *testing.T, encoded []byte) *pb.RegistryResult {
	t.Helper()
	result := &pb.RegistryResult{}
	if err := result.UnmarshalVT(encoded); err != nil {
		t.Fatal(err)
	}
	return result
}

func executeQuery(t *testing.T, host *registry.Host, query *pb.RegistryQuery) *pb.RegistryResult {
	t.Helper()
	encoded, err := host.Query(newRequest(query))(nil)
	if err != nil {
		t.Fatal(err)
	}
	return decodeResult(t, encoded)
}

func findMembers(t *testing.T, host *registry.Host, names ...string) *pb.RegistryResult {
	t.Helper()
	return executeQuery(t, host, &pb.RegistryQuery{
		Kind: &pb.RegistryQuery_FindMembers{FindMembers: newNames(names...)},
	})
}

func expectMatches(t *testing.T, result *pb.RegistryResult, expected ...string) {
	t.Helper()
	if !slices.Equal(result.Matches, expected) {
		t.Errorf("result is {%v}, expected matches=%q", result, expected)
	}
}

func TestHostRoutesRequestsInOrder(t *testing.T) {
	primary := &echoMachine{}
	host := registry.NewHost(primary)
	responses := applyRequests(host,
		newRegistration("Acme", "bob", "acme"), machine.Request{Payload: []byte("x")},
		newRegistration("BOB", "Acme"), machine.Request{Payload: []byte("y")})
	expectMatches(t, decodeResult(t, responses[0]), "Acme", "bob", "Acme")
	expectMatches(t, decodeResult(t, responses[2]), "bob", "Acme")
	if string(responses[1]) != "x" || string(responses[3]) != "y" || string(primary.state) != "xy" {
		t.Errorf("responses=%q and primary state=%q, expected x and y", responses, primary.state)
	}
	host.Apply(&machine.Entry{
		Version: machine.NewestVersion, Requests: []machine.Request{newRegistration("carol")},
	}, memory.NewHistory())
	expectMatches(t, findMembers(t, host, "carol", "dave"), "carol", "")
}

func TestRegistryRefusesOtherRoles(t *testing.T) {
	host, request := registry.NewHost(&echoMachine{}), newRegistration("acme")
	request.Caller = machine.RoleFinder
	result := decodeResult(t, applyRequests(host, request)[0])
	if result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		t.Errorf("result is {%v}, expected PERMISSION_DENIED", result)
	}
	expectMatches(t, findMembers(t, host, "acme"), "")
}

func TestSnapshotHoldsImportedLookalikes(t *testing.T) {
	host := registry.NewHost(&echoMachine{})
	applyRequests(
		host,
		machine.Request{Payload: []byte("primary")},
		newRequest(
			&pb.RegistryCommand{Kind: &pb.RegistryCommand_ImportMembers{ImportMembers: newNames("Acme", "acme")}},
		),
		newRequest(&pb.RegistryCommand{Kind: &pb.RegistryCommand_FinishImport{FinishImport: "cluster"}}),
	)
	writeSnapshot := host.Snapshot()
	applyRequests(host, newRegistration("later"))
	var snapshot bytes.Buffer
	if err := writeSnapshot(&snapshot); err != nil {
		t.Fatal(err)
	}
	primary := &echoMachine{}
	restored := registry.NewHost(primary)
	if err := restored.Restore(&snapshot); err != nil {
		t.Fatal(err)
	}
	result := findMembers(t, restored, "Acme", "acme", "ACME", "later")
	expectMatches(t, result, "Acme", "acme", "Acme", "")
	if result.ImportedClusterId != "cluster" || string(primary.state) != "primary" {
		t.Errorf("imported_cluster_id=%q and primary state=%q, expected both restored",
			result.ImportedClusterId, primary.state)
	}

	primaryOnly := strings.NewReader("primary alone")
	if err := restored.Restore(primaryOnly); err != nil || string(primary.state) != "primary alone" {
		t.Fatalf("Restore = %v with primary state=%q, expected the whole input", err, primary.state)
	}
	expectMatches(t, findMembers(t, restored, "Acme"), "")
}

func TestMembersArePagedInRegistrationOrder(t *testing.T) {
	host := registry.NewHost(&echoMachine{})
	var expected, actual []string
	for index := range 25_000 {
		expected = append(expected, fmt.Sprint("firm-", index))
	}
	applyRequests(host, newRegistration(expected...))
	for range 3 {
		query := &pb.RegistryQuery{Kind: &pb.RegistryQuery_MembersFromIndex{MembersFromIndex: uint32(len(actual))}}
		actual = append(actual, executeQuery(t, host, query).Members...)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("3 pages hold %d members, expected the %d registered ones in order", len(actual), len(expected))
	}
}

func TestDifferenceInTheRegistryChangesTheDigestFromVersion5(t *testing.T) {
	tokens := &pb.TokenRecords{Tokens: []*pb.TokenRecord{{TokenId: "t", ExpiresAtMs: 1}}}
	for name, missed := range map[string]machine.Request{
		"member": newRegistration("alice"),
		"token":  newRequest(&pb.RegistryCommand{Kind: &pb.RegistryCommand_RecordTokens{RecordTokens: tokens}}),
	} {
		for version, isDifferenceExpected := range map[uint8]bool{4: false, 5: true} {
			var digested [][]byte
			for _, requests := range [][]machine.Request{{missed}, nil} {
				host, history := registry.NewHost(&echoMachine{}), memory.NewHistory()
				history.Apply(host, &machine.Entry{
					Version: version, Index: 1, Requests: append(requests, newRegistration("bob")),
				})
				digested = append(digested, history.Get([]byte("\x00digest")))
			}
			if differs := !bytes.Equal(digested[0], digested[1]); differs != isDifferenceExpected {
				t.Errorf("a missed %s in version=%d: differs=%t, expected %t",
					name, version, differs, isDifferenceExpected)
			}
		}
	}
}

// unstoredFields need not survive a snapshot.
var unstoredFields = []string{
	// Indexes that Restore rebuilds.
	"memberTable.firstMembers", "memberTable.wildcardIndex",
}

func TestSnapshotHoldsEveryField(t *testing.T) {
	host := registry.NewHost(&echoMachine{})
	tokens := &pb.TokenRecords{Tokens: []*pb.TokenRecord{{TokenId: "token", Subject: "acme", ExpiresAtMs: 1}}}
	applyRequests(host, newRegistration("acme", "other"),
		newRequest(&pb.RegistryCommand{Kind: &pb.RegistryCommand_RecordTokens{RecordTokens: tokens}}))
	importMembers(host, &pb.MemberNames{Names: []*pb.MemberName{{Name: "acme", ConfusableKeys: []string{"key"}}}})
	removeMember(host, "other")
	newHost := func() snapshottest.Machine { return registry.NewHost(&echoMachine{}) }
	snapshottest.RequireStoredFields(t, host, newHost, unstoredFields...)
}
