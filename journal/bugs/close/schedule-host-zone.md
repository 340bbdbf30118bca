# A schedule in a zone of one host never closed

## Found

An independent test set `--time-zone localtime`, and hid the host's zone files. No day closed, and nothing was logged.

## Cause

Go also reads the host's database, which has more names than the embedded one. The closer dropped the later error.

## Fix

A new schedule needs a name that starts with a capital, as every IANA name does. A stored one that a gateway cannot read
is logged and counted, and the close after 8 days applies.

## Cost

None.

## Tests

`TestScheduleRefusesZoneOfHost` and `TestUnreadableScheduleIsAnErrorAndBoundsTheOpenDay`.
