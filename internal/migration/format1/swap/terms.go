// Package swap holds the limits and the timeout schedule of format 1. Its behaviour never changes.
package swap

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/migration/format1/pb"
)

const (
	// MinHops is the number of legs in the shortest cycle.
	MinHops = 2
	// MaxHops is the number of legs in the longest cycle.
	MaxHops = 8
	// MaxAllocations is the maximum number of obligations that one leg pays.
	MaxAllocations = 64
	// MaxIDBytes is the maximum length of a participant name or a client ID.
	MaxIDBytes = 128
	// MaxAmount is the largest amount, in minor units. The sum of nine such
	// amounts still fits in an int64.
	MaxAmount int64 = 1_000_000_000_000_000_000
	// Supply is the issuer's balance at genesis. Funds only move between
	// accounts and escrows, so no balance can overflow.
	Supply int64 = 1 << 62
	// Issuer is the account that deposits come from and withdrawals go to.
	Issuer = "$issuer"
	// FinderPrefix starts the ID of every submission that a finder makes.
	FinderPrefix = "finder/"
	// ReleaseBoundMS is the ledger time after a cycle's final timeout by which
	// each of its escrows is released or flagged OVERDUE.
	ReleaseBoundMS int64 = 30_000
	// SecretSize is the length in bytes of a secret and of a hashlock.
	SecretSize = sha256.Size
)

// GetLegTimeoutMS returns the ledger time from which a Claim no longer pays
// the leg. A participant's incoming leg times out one stagger after its
// outgoing leg, which leaves it time to use a secret revealed at the last moment.
func GetLegTimeoutMS(terms *pb.SwapTerms, legIndex int) int64 {
	return terms.FirstTimeoutMs + int64(len(terms.Ledgers)-1-legIndex)*terms.StaggerMs
}

// GetFinalTimeoutMS returns the latest timeout of the cycle, that of leg 0.
func GetFinalTimeoutMS(terms *pb.SwapTerms) int64 {
	return GetLegTimeoutMS(terms, 0)
}

// GetShard returns the coordinator shard, from 1 to shardCount, that owns submissionID.
func GetShard(submissionID string, shardCount int) int {
	return int(xxhash.Sum64String(submissionID)%uint64(shardCount)) + 1
}

// ArrangeLegs rotates legs in place, sets each leg's SetOff field and returns
// legs. The reveal commits on the last leg's ledger before any other claim is
// sent, so that leg is put on the ledger with the lowest getDelayMS.
//
// A set-off leg must not time out after the leg that funds it, so the rotation
// never splits consecutive legs of one ledger, unless the cycle has only one.
func ArrangeLegs(legs []*pb.Leg, getDelayMS func(ledger uint32) int64, setOff bool) []*pb.Leg {
	legCount := len(legs)
	lastIndex := -1
	for index := legCount - 1; index >= 0; index-- {
		ledger := legs[index].Ledger
		if ledger == legs[(index+1)%legCount].Ledger {
			continue
		}
		if lastIndex < 0 || getDelayMS(ledger) < getDelayMS(legs[lastIndex].Ledger) {
			lastIndex = index
		}
	}
	slices.Reverse(legs[:lastIndex+1])
	slices.Reverse(legs[lastIndex+1:])
	slices.Reverse(legs)
	for index, leg := range legs {
		leg.SetOff = setOff && leg.Ledger == legs[(index+legCount-1)%legCount].Ledger
	}
	return legs
}

// IsOpen reports whether a leg in state can still change.
func IsOpen(state pb.LegState) bool {
	return state == pb.LegState_LEG_STATE_QUEUED ||
		state == pb.LegState_LEG_STATE_RESERVED ||
		state == pb.LegState_LEG_STATE_LOCKED
}

// FormatCycleID returns the cycle ID of the swap with hashlock.
func FormatCycleID(hashlock []byte) string {
	return hex.EncodeToString(hashlock)
}
