# Build from the repository root: docker build --file deploy/Dockerfile --tag pagevec:0.4.0 .
# This file has not been built; see docs/operations.md.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY scripts/build-production.sh scripts/
RUN rustup component add llvm-tools && scripts/build-production.sh

# The image has glibc, libgcc and CA certificates, and no shell.
FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /source/target/production/pagevec /usr/local/bin/pagevec
USER 65532:65532
ENV PAGEVEC_LISTEN=0.0.0.0:7700 \
    PAGEVEC_RPC_LISTEN=0.0.0.0:7701 \
    PAGEVEC_LOG_FORMAT=json
EXPOSE 7700 7701
ENTRYPOINT ["/usr/local/bin/pagevec"]
CMD ["serve"]
