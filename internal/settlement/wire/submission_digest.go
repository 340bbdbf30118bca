package wire

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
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

// ComputeMarkerDigest returns pb.AbandonCommand.digest, which covers what a shard compares. It is stored, and is not 0.
func (s *Submission) ComputeMarkerDigest() uint64 {
	return BuildMarkerDigest(s.ComputeDigest(), s.NoWait)
}

// BuildMarkerDigest is ComputeMarkerDigest for a result of ComputeDigest.
func BuildMarkerDigest(digest uint64, noWait bool) uint64 {
	if noWait {
		return ^digest | 1
	}
	return digest | 1
}

// BuildLostCycleDigest returns the digest for which a shard reserves the ID of a cycle that it has lost, once it
// has withdrawn the submission with markerDigest. The result is even, so it equals no marker digest.
func BuildLostCycleDigest(markerDigest uint64) uint64 { return ^markerDigest }

// GetWithdrawnDigest returns the argument of BuildLostCycleDigest if digest is its result, and otherwise 0.
func GetWithdrawnDigest(digest uint64) uint64 {
	if digest == 0 || digest&1 != 0 {
		return 0
	}
	return ^digest
}
