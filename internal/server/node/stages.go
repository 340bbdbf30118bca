package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/cervane/cervane/internal/base/stage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// addStages publishes the results of list in the node's metrics and status. The role's start function calls it.
func (e *Environment) addStages(list func() []stage.Load) {
	e.stageSources = append(e.stageSources, list)
}

func (e *Environment) listStages() (loads []*pb.StageLoad) {
	if !e.isStarted.Load() {
		return nil
	}
	for _, list := range e.stageSources {
		for _, load := range list() {
			loads = append(loads, &pb.StageLoad{
				Name: load.Name, BusySeconds: load.BusyTime.Seconds(), StepCount: load.StepCount,
				WrittenBytes: load.WrittenBytes, QueueLength: int64(load.QueueLength),
			})
		}
	}
	return loads
}

// stageCollector exports Environment.listStages.
type stageCollector struct {
	environment *Environment
}

// Describe sends nothing, which registers the collector as unchecked.
func (stageCollector) Describe(chan<- *prometheus.Desc) {}

func (c stageCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, load := range c.environment.listStages() {
		send := func(kind prometheus.ValueType, name, help string, value float64) {
			description := prometheus.NewDesc("cervane_stage_"+name, help, nil, prometheus.Labels{"stage": load.Name})
			metrics <- prometheus.MustNewConstMetric(description, kind, value)
		}
		send(prometheus.CounterValue, "busy_seconds_total",
			"Time that the stage has worked or waited for the disk. A stage with one goroutine is saturated at a rate of 1.", load.BusySeconds)
		send(prometheus.CounterValue, "steps_total", "Batches of work that the stage has finished.", float64(load.StepCount))
		send(prometheus.CounterValue, "written_bytes_total", "Bytes that the stage has written to files.", float64(load.WrittenBytes))
		send(prometheus.GaugeValue, "queue_length", "Unfinished inputs of the stage.", float64(load.QueueLength))
	}
}
