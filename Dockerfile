# docker build -t tideline .
# docker run -v tideline:/var/lib/tideline -v /etc/tideline:/etc/tideline:ro -p 7300:7300 -p 7400:7400 tideline
#
# /etc/tideline is as in docs/runbooks/set-up.md, and readable by user 65532.
# For BBR, load the module on the host: modprobe tcp_bbr.
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH VERSION=dev
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -o /out/tideline \
      -ldflags "-s -w -X tideline/internal/cli.release=$VERSION" ./cmd/tideline && mkdir /out/state

FROM scratch
COPY --from=build /out/tideline /usr/bin/tideline
COPY --from=build --chown=65532:65532 /out/state /var/lib/tideline
USER 65532:65532
ENV PATH=/usr/bin TIDELINE_CONFIG=/etc/tideline/tideline.toml
VOLUME /var/lib/tideline
EXPOSE 7300 7400
ENTRYPOINT ["tideline"]
CMD ["serve"]
