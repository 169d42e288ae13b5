version: v2
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: .
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-grpc]
    out: .
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+unmarshal_unsafe+size]
  # Into internal/server/web, so that importing api doesn't bring in grpc-gateway.
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-grpc-gateway]
    out: internal/server/web
    opt: [paths=source_relative, standalone=true, grpc_api_configuration=api/http.yaml]
