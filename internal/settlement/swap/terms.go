// Package swap defines the rules of a cyclic hash-time-locked swap that
// ledgers, coordinators and gateways must agree on: limits, the timeout
// schedule, the order of the legs and the outcome. It performs no I/O.
package swap

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// MinHops is the number of legs in the shortest cycle.
	MinHops = 2
	// MaxHops is the number of legs in the longest cycle.
	MaxHops = 8
	// MaxAllocations is the maximum number of obligations that a submitted leg names.
	MaxAllocations = 64
	// MaxPairAllocations is the maximum number of obligations that a ledger chooses for a pair leg. Their IDs and
	// references have at most MaxPairTextBytes, unless there are at most MaxAllocations. So the largest message or
	// record of a pair leg is about as large as that of a submitted leg. See journal/decisions/pair-window.md.
	MaxPairAllocations = 250
	MaxPairTextBytes   = 8000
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

// GetClaimTimeoutMS is GetLegTimeoutMS for a leg that may be set off. The guard holds such a leg past its own
// timeout, and it is claimed with the leg that funds it, so it has that leg's. In a cycle on one ledger it has the first.
func GetClaimTimeoutMS(terms *pb.SwapTerms, legIndex int, isSetOff bool) int64 {
	if !isSetOff || !terms.RefundGuard {
		return GetLegTimeoutMS(terms, legIndex)
	}
	if slices.Min(terms.Ledgers) == slices.Max(terms.Ledgers) {
		return terms.FirstTimeoutMs
	}
	for legIndex > 0 && terms.Ledgers[legIndex-1] == terms.Ledgers[legIndex] {
		legIndex--
	}
	return GetLegTimeoutMS(terms, legIndex)
}

// GetFinalTimeoutMS returns the latest timeout of the cycle, that of leg 0.
func GetFinalTimeoutMS(terms *pb.SwapTerms) int64 {
	return GetLegTimeoutMS(terms, 0)
}

// GetShard returns the coordinator shard, from 1 to shardCount, that owns submissionID.
func GetShard(submissionID string, shardCount int) int {
	return int(xxhash.Sum64String(submissionID)%uint64(shardCount)) + 1
}

// PlanRotation returns the index in ledgers of the leg that becomes leg 0, and sets bit i of
// setOffLegs if leg i can then be set off. The reveal commits on the last leg's ledger before any other
// claim is sent, so that leg is put on the ledger with the lowest delay. delaysMS is indexed by ledger.
//
// A set-off leg must not time out after the leg that funds it, so the rotation
// never splits consecutive legs of one ledger, unless the cycle has only one.
func PlanRotation(ledgers []uint8, delaysMS []int64) (firstIndex int, setOffLegs uint8) {
	legCount, lastIndex := len(ledgers), -1
	var followers uint
	for index, next := legCount-1, 0; index >= 0; index, next = index-1, index {
		if ledgers[index] == ledgers[next] {
			followers |= 1 << next
		} else if lastIndex < 0 || delaysMS[ledgers[index]] < delaysMS[ledgers[lastIndex]] {
			lastIndex, firstIndex = index, next
		}
	}
	return firstIndex, uint8((followers | followers<<legCount) >> firstIndex & (1<<legCount - 1))
}

// ArrangeLegs rotates legs in place as PlanRotation says, sets each leg's SetOff field and returns legs.
func ArrangeLegs(legs []*pb.Leg, getDelayMS func(ledger uint32) int64, setOff bool) []*pb.Leg {
	ledgers, delaysMS := make([]uint8, len(legs)), make([]int64, math.MaxUint8+1)
	for index, leg := range legs {
		ledgers[index], delaysMS[uint8(leg.Ledger)] = uint8(leg.Ledger), getDelayMS(leg.Ledger)
	}
	firstIndex, setOffLegs := PlanRotation(ledgers, delaysMS)
	copy(legs, slices.Concat(legs[firstIndex:], legs[:firstIndex]))
	for index, leg := range legs {
		leg.SetOff = setOff && setOffLegs&(1<<index) != 0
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

// ParseCycleID returns the hashlock that cycleID stands for.
func ParseCycleID(cycleID string) ([]byte, *pb.Error) {
	hashlock, err := hex.DecodeString(cycleID)
	if err != nil || len(hashlock) != SecretSize {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"cycle_id=%.80q, expected %d hexadecimal digits", cycleID, 2*SecretSize)
	}
	return hashlock, nil
}

// IsFinderID reports whether submissionID is that of a found cycle.
func IsFinderID(submissionID string) bool { return strings.HasPrefix(submissionID, FinderPrefix) }
