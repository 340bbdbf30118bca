package contract

import "time"

const (
	// ProbePath needs no token. A gateway answers it with status 200 if it is ready, and else with 503.
	ProbePath = "/readyz"
	// ProbeIntervalHeader, in the response to a probe or a stream, is the silence in milliseconds after which the gateway
	// accepts the next probe from a client that awaits no answer.
	ProbeIntervalHeader = "Cervane-Probe-Interval-Ms"
	// StarvedHeader is in the response to a probe while the gateway gets too little CPU time, and the cluster has another.
	StarvedHeader = "Cervane-Starved"
	// Each open stream of the gateway adds ProbeIntervalPerStream to that interval, which bounds idle clients' probes at 250/s.
	ProbeIntervalPerStream = 4 * time.Millisecond
)
