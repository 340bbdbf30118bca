package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxConcurrentPositionReads is half of the searches that a gateway allows a participant at once.
const maxConcurrentPositionReads = 8

// ListCounterpartyPositions returns all positions of participant by ledger and counterparty. It reads the ledgers
// concurrently, so for a firm with thousands of counterparties it is several times as fast as IteratePositions.
func (c *Client) ListCounterpartyPositions(ctx context.Context, participant string) ([]*pb.Position, error) {
	network, err := c.GetNetwork(ctx, &pb.GetNetworkRequest{})
	if err != nil {
		return nil, err
	}
	positions := make([][]*pb.Position, len(network.Ledgers))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentPositionReads)
	for index, ledger := range network.Ledgers {
		reads.Go(func() error {
			request := &pb.ListPositionsRequest{
				Ledger: ledger.Ledger, Participant: participant, ByCounterparty: true, Limit: MaxBatchItems,
			}
			for position, err := range c.IteratePositions(ctx, request) {
				if err != nil {
					return err
				}
				positions[index] = append(positions[index], position)
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(positions...), nil
}
