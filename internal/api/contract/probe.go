package contract

const (
	// ProbePath needs no token. A gateway answers it with status 200 if it is ready, and else with 503.
	ProbePath = "/readyz"
	// ProbeIntervalHeader, in the response to a probe or a stream, is the silence in milliseconds after which the gateway
	// accepts the next probe from a client that awaits no answer.
	ProbeIntervalHeader = "Cervane-Probe-Interval-Ms"
)
