# What it takes to build and test the TypeScript and Python packages, and to check api/openapi.json.
channels: [conda-forge]
dependencies:
  - nodejs=22.22.3
  - python=3.12.15
  - grpcio=1.78.1
  - grpcio-tools=1.78.1
  - protobuf=6.33.5
  - types-protobuf=7.34.1.20260518
  - hatchling=1.32.4
  - python-build=1.6.1
  - pip=26.2.1
  - openapi-spec-validator=0.8.4
