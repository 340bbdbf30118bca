# Fewer bytes for a posting

## Problem

All nodes together wrote about 2 KB for each posting, and [the disk](disk-bandwidth.md) sustains 400 to 500 MiB/s. That limited one machine to about
210,000 postings/s.
