# Encoders without reflection. journal/decisions/generated-encoders.md says which files need them.
version: v2
managed:
  enabled: true
  override:
    - file_option: go_package_prefix
      value: github.com/cervane/cervane/proto
plugins:
  - local: protoc-gen-go-vtproto
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+size]
