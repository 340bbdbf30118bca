# Recovering from members' overload, and from a gateway's failure

## Problem

With 40,000 members, a burst of 60,000 single posts/s [outlasted its cause](framed-protocol.md#still-open) by over 14 s, and a killed gateway's
streams resumed after 28 to 30 s.
