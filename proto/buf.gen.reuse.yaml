# Decoders that reuse a message and copy no string, for submissions and for readers of the event streams.
version: v2
managed:
  enabled: true
  override:
    - file_option: go_package_prefix
      value: github.com/cervane/cervane/proto
plugins:
  - local: protoc-gen-go-vtproto
    out: .
    opt:
      - paths=source_relative
      - features=unmarshal_unsafe+pool
      - pool=github.com/cervane/cervane/proto/cervane/v1.Allocation
      - pool=github.com/cervane/cervane/proto/cervane/v1.Cycle
      - pool=github.com/cervane/cervane/proto/cervane/v1.CycleSubmission
      - pool=github.com/cervane/cervane/proto/cervane/v1.Leg
      - pool=github.com/cervane/cervane/proto/cervane/v1.LegEvent
      - pool=github.com/cervane/cervane/proto/cervane/v1.ObligationProgress
      - pool=github.com/cervane/cervane/proto/cervane/v1.SwapTerms
