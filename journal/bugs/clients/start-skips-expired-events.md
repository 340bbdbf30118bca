# A start time skipped expired events after `history_retention` was raised

**Found by** an independent test of the clients and connectors.

**Symptom.** A follower with `start_time_ms` got one of three deposits, and no error.

**Cause.** The gateway compared the start's age with the present setting, and its search took every expired record for one from before the start.

**Fix.** If the search meets expired records and no retained one from before the start, the gateway asks the group for its horizon. A later horizon than the start gives `CURSOR_EXPIRED`.
An error for every such search would refuse each start on an idle group. The comparison with the setting stays, because a ledger of release 0.5.0 reports no horizon.

**Cost.** One status query for such a start. Like the setting, the horizon also refuses a start after which no event has expired.

**Test.** `events_expired_start.txtar`.
