# Defaults that did not match their sources

| Problem | Decision | Rejected |
|---|---|---|
| `--set currency=JPY` gave two decimals, for good. | An override that changes a currency also sets its decimals: those of another ledger in that currency, or ISO 4217's. The value is written out, so stored clusters and older binaries read the same. | A default in `GetLedger` would turn the stored amounts of an existing JPY ledger into a hundred times their value. The digits of `x/text/currency` are CLDR's, which give IQD and IDR none. |
| `DayNotClosed` fired during a healthy weekly schedule. | It fires if the closed date has not changed for 174 h, between a weekly close (168 h) and the automatic one (192 h). | A weekly schedule lets the date's age reach 8.5 days, so no threshold on the age precedes the automatic close. |
| A failed first close raised no alert. | `CloseFailed` fires while a gateway's count of failures is positive. Only a restart repeats the step, and it also resets the count. | `increase()` would resolve while the close is still stuck. |
| `After=time-sync.target` waits for nothing by default. | The installation steps enable the NTP client's own wait service. | `Wants=systemd-time-wait-sync.service` in the unit blocks every node for ever on a machine that gets its time in another way. |
| A proxy's rate limit read as `BATCH_TOO_LARGE`, which is not retried. | A bare `resource_exhausted` is `UNAVAILABLE`, unless its message is that of Connect or gRPC for an oversized message. | `RATE_LIMITED` would say that a write did not apply, which a proxy's status cannot prove. |
| `cluster init` kept the simulated commit delays without saying so. | Its output, help and manual name them. | The delays stand in for real chains, so they stay the default. |
