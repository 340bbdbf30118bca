# A start time skipped its first events

**Found by** an independent test of streams and SDKs.

**Symptom.** A debt that was posted just after `start_time_ms` was never delivered. With a gateway paused for 1 s during the dial, 30 to 40 were missing.

**Cause.** The gateway took the tip for any start of the last 250 ms. It also subtracts `start_age_ms` from the request's arrival time, so the request's delay moved the start later.

**Fix.** The gateway always searches, and sends its response headers before it does. Each SDK adds a margin to the age, and discards a stream whose headers took longer than the margin.
The headers follow the arrival, so an accepted stream starts no later than requested. The margin is 50 ms, and is multiplied by 4 at each repetition.

**Rejected options.** A fixed margin either fails under a longer delay or always repeats seconds of the past. An absolute time depends on the client's clock.

**Cost.** Each start waits for one log entry and a search. A slow link takes a few more requests. Events from up to one margin before the start can be delivered.

**Test.** `TestRecentStartSkipsNoEvent`, `TestGoFollowerRepeatsADelayedStart`, and the packages' rule "stored position".
The last two bound each SDK's first margin to 100 ms. The relay's and the gateway's tests leave 5 s between the earlier events and the start, because a slow request widens the margin, so they bound the gateway's search only to 5 s.
