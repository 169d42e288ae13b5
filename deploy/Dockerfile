# From the repository's root:  docker build -f deploy/Dockerfile -t tideline .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETOS TARGETARCH
RUN CGO_ENABLED=0 GOOS=$TARGETOS GOARCH=$TARGETARCH go build -trimpath -o /out/tideline ./cmd/tideline \
 && mkdir /out/data

FROM scratch
COPY --from=build /out/tideline /usr/local/bin/tideline
COPY --from=build --chown=65532:65532 /out/data /var/lib/tideline
USER 65532:65532
# A directory inside the volume, whose root may hold a lost+found.
# To run it, set TIDELINE_JOIN to the first nodes' addresses and TIDELINE_ADVERTISE to this one's.
# Then mount a node's certificates and set TIDELINE_CERTS, or set TIDELINE_INSECURE=true.
ENV TIDELINE_DATA=/var/lib/tideline/data TIDELINE_LISTEN=:7400
VOLUME /var/lib/tideline
EXPOSE 7400
ENTRYPOINT ["/usr/local/bin/tideline"]
CMD ["serve"]
