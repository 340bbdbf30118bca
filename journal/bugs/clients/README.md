# bugs/clients

- [Commands and pipelines misreported or never ended](commands.md)
- [A daily follower expired at an added ledger](daily-follower-keeps-start-time.md)
- [With `FromTip`, three followers of the Go SDK skipped events](followers-skip-to-first-batch.md)
- [Flat events lacked a cancellation or a reference](incomplete-flat-events.md)
- [A slow consumer never got past a large log entry](large-entry.md)
- [The relay misjudged pipes, Kafka and URLs](relay-destinations.md)
- [The relay joined an event to a partial line](relay-partial-line.md)
- [`--from-now` skipped the events during the relay's first calls](relay-starts-after-first-calls.md)
- [Two members' events had one ID](shared-event-ids.md)
- [A start from the tip skipped what followed an outage](start-during-outage.md)
- [A start time skipped events while the group's time ran fast](start-skips-events-of-a-fast-clock.md) (known issue)
- [A start time skipped expired events after `history_retention` was raised](start-skips-expired-events.md) (known issue)
- [A start time skipped its first events](start-time-skips-first-events.md)
- [A start time within `history_retention` got `CURSOR_EXPIRED`](start-within-retention-refused.md) (known issue)
- [Python and TypeScript had weaker copies of the Go SDK's rules](thin-sdks.md)
- [A consumer missed that a delivered event had been undone](undone-started-entry.md)
