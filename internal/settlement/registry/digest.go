package registry

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// digestKey is the history key of the last command's effect, which nothing reads.
const digestKey = "\x00digest"

// digestResult writes a hash of result and of the number of tokens, because a member's digest covers only its history.
func (s *state) digestResult(result *pb.RegistryResult, entry *machine.Entry, history machine.History) {
	// The text of an error may differ between releases.
	if entry.Version < machine.VersionDigestedRegistry || result.Error != nil {
		return
	}
	value := binary.BigEndian.AppendUint64(nil, xxhash.Sum64(pb.Encode(result)))
	history.Put([]byte(digestKey), binary.BigEndian.AppendUint64(value, uint64(s.tokens.countRecords())))
}
