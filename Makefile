# `make demo` and `make test` need only Debian and Rust. They install whatever else they need.

NODES   ?= 4
PORT    ?= 5433
RIDERS  ?= 200000
SEEDS   ?= 0..2000
SEED    ?= 1
DEMO    := data/demo
BINARY  := target/release/shardline
CHECKER := target/release/shardline-checker
SIMULATOR := cargo run --profile simulation --package shardline-scale-simulator --

.PHONY: build package demo stop test test-checker test-applications test-upgrade test-known-issues test-faults test-promises simulate simulate-scale simulate-faults fuzz build-checker lint packages

# Makes a faster binary than `cargo build --release`, which works too.
build: packages
	scripts/build

# A Debian package in dist/, which is then tried in a scratch root.
package: build
	@scripts/install-packages debian
	package=$$(packaging/build $(BINARY) dist) && packaging/test "$$package"

# Starts a fresh cluster, runs Kestrel's payments on it, and leaves it running to be explored.
demo: build stop
	rm -rf $(DEMO)
	$(BINARY) cluster start --dir $(DEMO) --nodes $(NODES) --base-port $(PORT)
	$(BINARY) bench 127.0.0.1:$(PORT)-$$(($(PORT) + $(NODES) - 1)) --riders $(RIDERS) --seconds 10
	@echo
	@echo "The cluster is still running."
	@echo "  SQL:      psql -h 127.0.0.1 -p $(PORT) -U shardline shardline"
	@echo "  Console:  http://127.0.0.1:$$(($(PORT) + 4000))/"
	@echo "  Stop it:  make stop"

stop: build
	@if [ -d $(DEMO) ]; then $(BINARY) cluster stop --dir $(DEMO); fi

test: lint
	examples/clients/install
	cargo test --workspace --locked --no-fail-fast

# The black-box checker on the optimised build: every fault once, then each kind of work briefly.
test-checker: build-checker
	rm -rf target/tmp/checker
	$(CHECKER) local --dir target/tmp/checker
	$(CHECKER) local --dir target/tmp/checker --seconds 30 --founders 1 \
	    --hot --beside beacons,bulk,schema,savepoints,sequences \
	    --faults kill,wake-alone,first-disk-in-outage,kill-all -- --checkpoint-bytes 256KiB
	$(CHECKER) local --dir target/tmp/checker --seconds 25 \
	    --beside copy,cancel,constraints,rights,reports,sequences,transfers \
	    --faults kill-unheard,wake-alone,old-disk,kill-all
	$(CHECKER) local --dir target/tmp/checker --seconds 25 --rate 500 --read-only \
	    --beside ledger,bystanders,migrations,advisory-locks --faults kill,add,kill-unheard,wake-alone \
	    --expect-events commit_by_last_agent,loan_shared
	$(CHECKER) local --dir target/tmp/checker --seconds 25 --rate 500 \
	    --beside functions,pages,triggers,designs,expiry,backfill,feed \
	    --faults kill,wake-alone,add,kill-all
	$(CHECKER) local --dir target/tmp/checker --seconds 30 --rate 500 --read-only \
	    --partitions 2 --beside feed,ledger,backfill,copy,pages,advisory-locks,sequences \
	    --faults storm,add-and-kill,kill-all --expect-events split_finished -- --split-size 2MB
	$(CHECKER) local --dir target/tmp/checker --seconds 25 --rate 2000 --hot --read-only \
	    --beside feed,functions,transfers --faults kill,pause,kill-all \
	    --expect-events run_in_share -- --share-threshold 4
	$(CHECKER) two-disks --dir target/tmp/checker --circumstances whole,after-failover

# The longer runs of the checker: every fault under each kind of work. SEED varies the victims.
test-faults: build-checker
	rm -rf target/tmp/checker
	$(CHECKER) two-disks --dir target/tmp/checker --seed $(SEED)
	$(CHECKER) two-disks --dir target/tmp/checker --seed $(SEED) --nodes 5
	$(CHECKER) local --dir target/tmp/checker --seed $(SEED) --seconds 200 --rate 700 --read-only \
	    --beside ledger,bystanders,migrations,advisory-locks,functions \
	    --expect-events commit_by_last_agent,loan_shared,abort_by_divergence
	$(CHECKER) local --dir target/tmp/checker --seed $(SEED) --seconds 200 --rate 2000 \
	    --beside copy,cancel,constraints,rights,reports,sequences,transfers
	$(CHECKER) local --dir target/tmp/checker --seed $(SEED) --seconds 200 --founders 1 \
	    --hot --read-only --beside beacons,bulk,schema,savepoints,ledger -- --checkpoint-bytes 256KiB
	$(CHECKER) local --dir target/tmp/checker --seed $(SEED) --seconds 200 --rate 500 \
	    --beside pages,triggers,designs,expiry,backfill,feed
	$(CHECKER) local --dir target/tmp/checker --seed $(SEED) --seconds 30 --rate 500 --read-only \
	    --partitions 2 --beside feed,ledger,backfill,copy,pages,advisory-locks,sequences \
	    --faults storm,add-and-kill,kill-all --expect-events split_finished -- --split-size 2MB
	$(CHECKER) local --dir target/tmp/checker --seed $(SEED) --seconds 200 --rate 2000 --hot --read-only \
	    --beside feed,functions,transfers --expect-events run_in_share -- --share-threshold 4

# A verdict on each promise, with a network namespace for each node. Needs root. ARGS=-h lists the plans.
test-promises: build-checker
	@scripts/install-packages faults
	tests/faults/run --seed $(SEED) $(ARGS)

# Frameworks, migration tools, ledgers and queues that were written for PostgreSQL, each on a cluster.
test-applications: packages
	crates/server/tests/applications/install
	cargo test --locked --package shardline --test cluster -- --ignored --test-threads 4 applications::$(ARGS)

# Builds the previous release from its commit, and rolls a loaded cluster to this one and back.
test-upgrade: packages
	previous=$$(scripts/previous-release build) && { [ -z "$$previous" ] || \
	    PREVIOUS_RELEASE=$$previous cargo test --locked --package shardline --test upgrade -- --ignored; }

# A case for each of the README's known issues, which is expected to fail. Needs root.
# Several use the previous release, and must not all build it at once.
test-known-issues: build
	scripts/previous-release build >/dev/null
	tests/known-issues/run -j 4 $(ARGS)

# Kestrel on a simulated cluster. ARGS may give its size, a variant or faults; see ARGS=--help.
simulate: packages
	$(SIMULATOR) run $(ARGS)

# Kestrel's peak on 200 nodes, on hosts as noisy as those that were measured.
simulate-scale: packages
	$(SIMULATOR) run --nodes 200 --seconds 24 --warmup 4 --median-steal 15 --max-steal 50 \
	    --progress $(ARGS)

# Kestrel and its hot-row variants through random faults.
simulate-faults: packages
	$(SIMULATOR) seeds $(ARGS)

# A debug build, since that also checks arithmetic for overflow.
fuzz: packages
	SEEDS=$(SEEDS) cargo test --locked --package shardline --test cluster fuzz:: -- --nocapture

build-checker: build
	cargo build --release --locked --package shardline-checker

lint: packages
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

packages:
	@scripts/install-packages
