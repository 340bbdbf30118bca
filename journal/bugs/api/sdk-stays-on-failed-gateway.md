# The SDK stayed on a gateway that could not serve, and left one that could

**Found by** two independent tests of the SDK, and by a review of its libraries.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Calls failed and streams were silent on a gateway that was cut off from the cluster | Only a transport error advanced the address | So does `UNAVAILABLE`, 2 s of nothing else on a pipeline, and 12 s of silence on a followed stream | `TestClientLeavesAGatewayThatCannotServe` |
| One gateway's wrong certificate ended calls, streams and the agent | That error was always final | It is final only if every gateway has one | The same |
| Calls with a deadline under 1 s stayed on a frozen gateway | The failure was found after the request had gone | The dialer and the connection advance the address | `TestShortCallsLeaveAFrozenGateway` |
| An uplink of 2 Mbit/s was taken for a dead gateway | The gateway allowed frames of 1 MiB, and sends nothing until one is complete | Frames of 16 KiB | `TestGatewayAcceptsOnlySmallFrames` |
| Three stalled pipelines blocked locks and claims | They used up their connection's flow-control window | Each pipeline has its own connection | `TestPipelineHasItsOwnConnection` |

**Cost.** While a ledger is down, clients that use it move between the gateways, and a pipeline that moves resends its items.
