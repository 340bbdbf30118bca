package registry

import (
	"bufio"
	"fmt"
	"io"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// HostShard is the coordinator shard whose group replicates the registry.
	HostShard = 1
	// marker is the first byte of the registry's requests and of its section of a
	// snapshot. No protobuf message begins with it, because 0 is no field number.
	marker = 0
	// sectionHeaderSize covers the marker and the section's length.
	sectionHeaderSize = 1 + 4
)

// EncodeRequest returns the payload of a RegistryCommand or RegistryQuery.
func EncodeRequest(request pb.SizedMarshaler) []byte {
	payload, _ := pb.AppendMessage([]byte{marker}, request)
	return payload
}

func isRegistryRequest(request machine.Request) bool {
	return len(request.Payload) > 0 && request.Payload[0] == marker
}

// Host is a state machine that runs the registry beside another machine, which
// sees every entry but none of the registry's requests. No request, snapshot
// or history key of that machine may begin with a zero byte.
type Host struct {
	primary  machine.StateMachine
	registry *state
}

// NewHost returns primary with an empty registry.
func NewHost(primary machine.StateMachine) *Host {
	return &Host{primary: primary, registry: &state{}}
}

// Apply implements machine.StateMachine.
func (h *Host) Apply(entry *machine.Entry, history machine.History) [][]byte {
	h.registry.tokens.advanceTime(entry)
	if !slices.ContainsFunc(entry.Requests, isRegistryRequest) {
		return h.primary.Apply(entry, history)
	}
	primaryEntry := *entry
	primaryEntry.Requests = slices.DeleteFunc(slices.Clone(entry.Requests), isRegistryRequest)
	responses := h.primary.Apply(&primaryEntry, history)
	for index, request := range entry.Requests {
		if !isRegistryRequest(request) {
			continue
		}
		result := h.registry.applyCommand(request, entry, history)
		h.registry.digestResult(result, entry, history)
		if entry.NeedsResponses {
			responses = slices.Insert(responses, index, pb.Encode(result))
		}
	}
	return responses
}

// Query implements machine.StateMachine.
func (h *Host) Query(request machine.Request) machine.Continuation {
	if !isRegistryRequest(request) {
		return h.primary.Query(request)
	}
	return h.registry.prepareQuery(request)
}

// Snapshot implements machine.StateMachine. The registry's section precedes the primary machine's snapshot.
func (h *Host) Snapshot() func(writer io.Writer) error {
	encodeRegistry, writePrimary := h.registry.captureSnapshot(), h.primary.Snapshot()
	return func(writer io.Writer) error {
		if err := writeSection(writer, encodeRegistry(), maxPartBytes); err != nil {
			return err
		}
		return writePrimary(writer)
	}
}

// Restore implements machine.StateMachine. A snapshot of the primary machine alone has an empty registry.
func (h *Host) Restore(reader io.Reader) error {
	buffered, restored := bufio.NewReader(reader), &state{}
	// A read error recurs when the primary machine reads.
	if header, _ := buffered.Peek(sectionHeaderSize); len(header) == sectionHeaderSize && header[0] == marker {
		section, err := readSection(buffered, maxPartBytes)
		if err != nil {
			return fmt.Errorf("read registry snapshot: %w", err)
		}
		restored, err = decodeSnapshot(section)
		if err != nil {
			return err
		}
	}
	h.registry = restored
	return h.primary.Restore(buffered)
}
