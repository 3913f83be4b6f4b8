# Not yet run by a container engine; docs/deploy.md says what was tried.
# Build from the repository's root:
#   docker build -f deploy/Dockerfile --build-arg COMMIT=$(git rev-parse --short=12 HEAD) -t verdict .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG COMMIT
RUN CGO_ENABLED=0 go build -trimpath -pgo deploy/release/verdict.pgo -o /verdict \
    -ldflags "-X github.com/verdict-project/verdict/internal/process.commit=$COMMIT" ./cmd/verdict

FROM alpine:3
RUN adduser -D -u 7400 verdict && install -d -o verdict /data /config /rollback-counter /state
COPY --from=build /verdict /usr/local/bin/verdict
USER verdict
# Give /rollback-counter a volume too. The default place for the rollback counter, /dev/shm, ends with the
# container, and a node would take every restart for a reboot.
# In /state the node notes that it has run, so that an empty /data cannot pass for a new disk. It does not start
# until /state has a volume. None is declared here, since an anonymous one ends with the container.
ENV XDG_STATE_HOME=/state VERDICT_IN_IMAGE=1
VOLUME /data /rollback-counter
# Mount the directory of --tls, not its files, or renewed ones will not be seen.
EXPOSE 7400 7401
ENTRYPOINT ["verdict"]
