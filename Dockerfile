# docs/deploying.md says how to build and run this.
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH VERSION=dev
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -o /out/tideline \
      -ldflags "-s -w -X github.com/tidewater-freight/tideline/internal/cli.release=$VERSION" ./cmd/tideline && mkdir /out/state

FROM scratch
COPY --from=build /out/tideline /usr/bin/tideline
COPY --from=build --chown=65532:65532 /out/state /var/lib/tideline
USER 65532:65532
ENV PATH=/usr/bin TIDELINE_CONFIG=/etc/tideline/tideline.toml
VOLUME /var/lib/tideline
EXPOSE 7300 7400
ENTRYPOINT ["tideline"]
CMD ["serve"]
