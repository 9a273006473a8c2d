# From the repository's root: docker build -f deploy/Dockerfile -t abreast .
FROM rust:1-bookworm AS build
WORKDIR /src
COPY . .
RUN rustup component add llvm-tools && make deb

FROM debian:bookworm-slim
COPY --from=build /src/target/deb/ /tmp/deb/
# The user has a fixed number, so that volumes keep their owner from one image to the next.
RUN useradd --uid 7000 --user-group --shell /usr/sbin/nologin abreast \
    && install -d -m 700 -o abreast -g abreast /var/lib/abreast \
    && apt-get update \
    && apt-get install -y --no-install-recommends /tmp/deb/*.deb redis-tools \
    && rm -r /tmp/deb /var/lib/apt/lists/*
USER 7000:7000
# The data has a folder inside the volume, whose root may hold lost+found.
ENV ABREAST_DIR=/var/lib/abreast/data \
    ABREAST_LISTEN=0.0.0.0:7000 \
    ABREAST_PEER_LISTEN=0.0.0.0:7100 \
    ABREAST_HTTP_LISTEN=0.0.0.0:7300
VOLUME /var/lib/abreast
EXPOSE 7000 7100 7300
ENTRYPOINT ["abreast"]
CMD ["node"]
