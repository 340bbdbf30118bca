package wire

import (
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ComputeDigest is equal for every rotation of the legs. It need not resist
// collisions: a match by one would repeat an outcome, and start nothing.
func (s *Submission) ComputeDigest() uint64 {
	legs, firstIndex := s.GetLegs(), 0
	for index := range legs {
		if legs[index].Payer < legs[firstIndex].Payer {
			firstIndex = index
		}
	}
	var buffer [512]byte
	fields := binary.AppendVarint(buffer[:0], s.Amount)
	for offset := range legs {
		leg := &legs[(firstIndex+offset)%len(legs)]
		fields = append(append(append(fields, leg.Ledger), leg.Payer...), 0)
		fields = append(binary.AppendUvarint(fields, uint64(len(leg.Allocations))), leg.Allocations...)
	}
	return xxhash.Sum64(fields)
}

// ComputeMoveDigest covers only the fields of a pb.MoveFundsRequest that the ID omits, and so not the provider that a
// gateway has chosen. isRequestedMove is false for any other submission.
func (s *Submission) ComputeMoveDigest() (digest uint64, isRequestedMove bool) {
	if !strings.HasPrefix(s.ID, swap.MovePrefix) {
		return 0, false
	}
	legs := s.GetLegs()
	for index := range legs {
		if id, _ := legs[index].Allocations.GetFirst(); swap.ParsePurposeID(id).GetPayerRole() == pb.MoveRole_MOVE_ROLE_REQUESTER {
			return xxhash.Sum64(binary.AppendVarint([]byte{legs[index].Ledger, legs[(index+1)%len(legs)].Ledger}, s.Amount)), true
		}
	}
	return 0, false
}

// ComputeMarkerDigest covers what a shard compares. It is stored, and is not 0.
func (s *Submission) ComputeMarkerDigest() uint64 {
	return BuildMarkerDigest(s.ComputeDigest(), s.NoWait)
}

// ComputeRequestDigest returns the digest with which a gateway marks and compares the request of a client. It is
// ComputeMarkerDigest, except that every repetition of a requested move has the same one.
func (s *Submission) ComputeRequestDigest() uint64 {
	if digest, isRequestedMove := s.ComputeMoveDigest(); isRequestedMove {
		return BuildMarkerDigest(digest, false)
	}
	return s.ComputeMarkerDigest()
}

// BuildMarkerDigest is ComputeMarkerDigest for a result of ComputeDigest.
func BuildMarkerDigest(digest uint64, noWait bool) uint64 {
	if noWait {
		return ^digest | 1
	}
	return digest | 1
}

// LostCycleDigest is the digest for which a shard reserves the ID of a submission that it has lost.
const LostCycleDigest uint64 = 2

// IsLostCycleDigest is true for LostCycleDigest, and for the other even values that release 0.4.0 has stored for it.
// Every marker digest is odd.
func IsLostCycleDigest(digest uint64) bool { return digest != 0 && digest&1 == 0 }
