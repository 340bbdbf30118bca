# Which messages have generated encoders

## Problem

vtprotobuf had generated encoders for every message: 123,000 lines, most of them for messages that are sent a few times a second or
read once in a migration. Twelve files also spelled out field numbers, so that a renumbered field would have compiled.

## What the encoders gain

A `PostObligationsRequest` with 1,000 obligations, on one core of a busy machine, in three runs:

| ns for each obligation | vtprotobuf | Standard |
|---|---|---|
| Encode | 56; 52; 53 | 205; 186; 196 |
| Decode | 228; 238; 218 | 333; 301; 315 |

The hot path also needs what the standard library lacks: encoding into a caller's buffer without an allocation, and decoding that
reuses a message and copies no string.

## Options

- **By file (chosen).** Format 1, `admin.proto` and `backup.proto` use the standard encoders, which removes 24,500 lines. A new file
  for a rarely called service joins them in `proto/generate.sh`.
- **By message,** with a plugin that filters vtprotobuf's input. A hot message needs encoders for everything that it can contain, and
  `LedgerCommand` and `LedgerQuery` contain most of `ledger.proto`, `days.proto` and `actions.proto`. That leaves mainly the public API's
  rare messages, about 17,000 lines by estimate. It was not built, because of the next point.
- **`api.proto`.** The standard encoders fail on a proto3 string with invalid UTF-8, and vtprotobuf does not check. One such stored
  string would make its whole page of a list unreadable. The three files above turn that check off with edition 2023, which
  vtprotobuf 0.6.0 cannot read and which would be forced on every client's generator.
- **`registry.proto`** is logged, and the bytes of version 6 are frozen. It stays.

Format 1 stores digests of encoded commands, so both encoders must give the same bytes. They did for 180,000 random messages of all its 60
types, with invalid UTF-8 and unknown fields and without the one map, which no digest covers. Each also decoded to an equal message.

## Field numbers

Code that encodes or decodes by hand takes its numbers from the generated package `proto/cervane/v1/field`. Only format 1, which
never changes, keeps its own.
