package contract

import (
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// DescribeLeg returns a leg together with its cycle ID and timeout.
func DescribeLeg(terms *pb.SwapTerms, leg *pb.Leg, status *pb.LegStatus) *pb.OpenLeg {
	return &pb.OpenLeg{
		Terms:     terms,
		Leg:       leg,
		Status:    status,
		CycleId:   swap.FormatCycleID(terms.Hashlock),
		TimeoutMs: swap.GetClaimTimeoutMS(terms, int(status.LegIndex), leg.GetSetOff()),
	}
}
