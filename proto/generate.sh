#!/usr/bin/env bash
# Regenerates the Go code in this directory from the .proto files.
set -euo pipefail
cd "$(dirname "$0")"

export GOBIN="${CERVANE_TOOLS_DIRECTORY:-$PWD/../bin}"
export PATH="$GOBIN:$PATH"

install_tool() {
  local name=${1%@*}
  [ -x "$GOBIN/${name##*/}" ] || go install "$1"
}
install_tool github.com/bufbuild/buf/cmd/buf@v1.75.0
install_tool google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
install_tool github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
install_tool google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
install_tool connectrpc.com/connect/cmd/protoc-gen-connect-go@v1.21.1

# Both templates write NAME_vtproto.pb.go.
buf generate --template buf.gen.reuse.yaml --path cervane/v1/types.proto --path cervane/v1/events.proto \
  --path cervane/v1/replica.proto --path cervane/v1/trades.proto
for name in types events replica trades; do
  mv "cervane/v1/${name}_vtproto.pb.go" "cervane/v1/${name}_reuse.pb.go"
done
buf generate
# Services that are called a few times a second use the standard encoders.
buf generate --template buf.gen.vtproto.yaml --exclude-path cervane/v1/admin.proto --exclude-path cervane/v1/backup.proto \
  --exclude-path cervane/v1/machines.proto --exclude-path cervane/v1/day_store.proto --exclude-path cervane/v1/revocations.proto
# The public API is served with Connect, and the services between nodes with gRPC.
buf generate --template buf.gen.grpc.yaml --exclude-path cervane/v1/api.proto
if [ -f cervane/v1/api.proto ]; then
  buf generate --template buf.gen.connect.yaml --path cervane/v1/api.proto
fi
go run ./fieldnumbers cervane/v1/field/field.pb.go
