version: v2
managed:
  enabled: true
  override:
    - file_option: go_package_prefix
      value: github.com/cervane/cervane/proto
plugins:
  - local: protoc-gen-go
    out: .
    opt: paths=source_relative
