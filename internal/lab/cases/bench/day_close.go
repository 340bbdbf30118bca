package bench

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/replay"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// dayClose closes today's date during the traffic. Its times count from the start of that.
type dayClose struct {
	startAt, endAt, trafficDuration time.Duration
}

func (c *dayClose) closeDay(ctx context.Context, traffic replay.Traffic) error {
	if err := wait.SleepFor(ctx, time.Until(traffic.StartTime.Add(c.startAt))); err != nil {
		return err
	}
	_, err := traffic.Client.CloseDayAndWait(ctx, &pb.CloseDayRequest{Date: time.Now().UTC().Format(time.DateOnly)})
	if err == nil {
		c.endAt = time.Since(traffic.StartTime)
	}
	return err
}

func (c *dayClose) addFigures(s *session) {
	if c.endAt == 0 {
		return
	}
	s.AddFigure("close of day", (c.endAt - c.startAt).Seconds(), "s")
	s.AddCheck(c.endAt <= c.trafficDuration, "the run's CPU time includes the whole close",
		"the close ended after %s, and the traffic after %s", c.endAt, c.trafficDuration)
}
