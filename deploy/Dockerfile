# Build from the repository's root: docker build --file deploy/Dockerfile --tag quorate .
FROM golang:1.26 AS build
ARG VERSION=dev
WORKDIR /source
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X quorate/internal/platform/version.release=$VERSION" -o /quorate ./cmd/quorate \
    && mkdir -m 0700 /data /temporary

FROM scratch
# An archive in a bucket needs the public CAs.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /quorate /usr/local/bin/quorate
COPY --from=build --chown=65532:65532 /data /var/lib/quorate
# `quorate undo` keeps its plan there.
COPY --from=build --chown=65532:65532 /temporary /tmp
USER 65532:65532
ENV QUORATE_DATA_DIR=/var/lib/quorate QUORATE_STATE_DIR=/var/lib/quorate
VOLUME /var/lib/quorate
EXPOSE 2379 2380
# A container's own /dev/shm is lost at each restart, and the witness with it.
# Bind a directory of the host's /dev/shm over it; see docs/deployment.md.
ENTRYPOINT ["/usr/local/bin/quorate"]
CMD ["serve"]
