# Everything is built in the release profile, so that the tests run the code as it is shipped.

.PHONY: up test promises lint build tools test-tools

up: build
	target/release/abreast up

build: tools
	cargo build --release --locked

test: test-tools
	cargo test --release --locked --workspace
	python3 tests/promises/promise_check.py --self-test
	tests/bugs/run target/release/abreast

# Real nodes under load and faults, judged by the promises of tests/promises/PROMISES.md.
SEED ?= 1
promises: build test-tools
	python3 tests/promises/promise_check.py target/release/abreast --seed $(SEED)
	PYTHONPATH=clients/python target/test-clients/venv/bin/python tests/promises/spot_checks.py target/release/abreast

lint: tools
	cargo fmt --all --check
	cargo clippy --release --locked --workspace --all-targets -- -D warnings

# To compile the C libraries and etcd's client, and redis-cli to try the cluster with.
tools:
	@command -v cargo >/dev/null || { echo "Install Rust first: https://rustup.rs" >&2; exit 1; }
	@scripts/install-packages.sh build-essential protobuf-compiler redis-tools

# The tests run against a real etcd, compare replies with a real Redis, and open the dashboard.
# Debian starts a service for each of the first two. The tests start their own, and need neither.
test-tools: tools
	@scripts/install-packages.sh etcd-server redis-server chromium iproute2 openssl
	-@scripts/install-packages.sh haproxy # Without it, one bug's script gives no verdict.
	@scripts/install-test-clients.sh
