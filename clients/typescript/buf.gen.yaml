version: v2
clean: true
inputs:
  - directory: api
    paths: [api/tideline.proto]
  - directory: clients/proto
plugins:
  - local: protoc-gen-ts_proto
    out: clients/typescript/src/generated
    opt:
      - outputServices=generic-definitions
      - env=node
      - forceLong=bigint
      - stringEnums=true
      - enumsAsLiterals=true
      - outputJsonMethods=false
      - useExactTypes=false
      - importSuffix=.js
