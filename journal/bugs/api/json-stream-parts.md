# JSON streams sent messages above 4 MiB, and took gigabytes of a gateway

**Found by** an independent test of the API, which tried the fixes of the streams' parts and of a member's memory.

**Symptom.** One batch of 10,000 posts became a JSON message of 6 MB. A member's 112 such streams took 3.2 GB, and delayed others by 9 s.

**Cause.** Parts were cut by their binary size. JSON is several times larger, and encoding it holds several copies.

**Fix.** For JSON, the gateway cuts each part again, into 128 KiB of binary size, with the same kind of cursor. The error for an unknown key no longer quotes megabytes.

**What stays.** A cursor counts items in steps of 32, and parts in a batch of over two million. So 32 cycles with hundreds of allocations each, and
the parts of such a batch, are larger in JSON. No JSON client has gRPC's limit.

**Test.** `TestJSONStreamsComeInResumablePartsOf4MiB`.
