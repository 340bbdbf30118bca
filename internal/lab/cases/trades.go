package cases

import (
	"context"

	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/tradeload"
)

// ReplayWithTrades is Replay with a load of trades beside the day's traffic. It sets options.During and options.OnOutcome.
func (r *Runner) ReplayWithTrades(
	ctx context.Context, name string, day *replay.Day, options replay.Options, parameters tradeload.Parameters,
) error {
	load, err := tradeload.NewLoad(parameters, r.Settings.LedgerCount)
	if err != nil {
		return err
	}
	options.During, options.OnOutcome = load.RunTraffic, load.ObserveOutcome
	if _, err := r.Replay(ctx, name, day, options); err != nil {
		return err
	}
	result := load.GetResult()
	if count := len(result.Latencies); count > 0 {
		r.AddFigure("trade latency, p50", float64(result.Latencies[count/2].Milliseconds()), "ms")
		r.AddFigure("trade latency, p99", float64(result.Latencies[count*99/100].Milliseconds()), "ms")
	}
	r.AddCheck(result.SettledCount > 0 && len(result.Latencies) == result.SettledCount,
		"every balance is what both sides of the settled slices imply, and each settled trade has one last swap",
		"%d settled trades with %d last swaps; %d cancelled, %d of them after some slices; %d of %d moves settled",
		result.SettledCount, len(result.Latencies), result.CancelledCount, result.PartialCount, result.SettledMoveCount, result.MoveCount)
	return nil
}
