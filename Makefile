# `make demo` and `make test` need only Debian and Rust. They install whatever else they need.

NODES   ?= 4
PORT    ?= 5433
RIDERS  ?= 200000
SEEDS   ?= 0..2000
SEED    ?= 1
FIRST   ?= 0
COUNT   ?= 200000
SPREAD  ?= quick
DEMO    := data/demo
BINARY  := target/release/shardline
DEMO_BINARY := target/demo/shardline
CHECKER := target/release/shardline-checker
SIMULATOR := cargo run --profile simulation --package shardline-scale-simulator --
CORES   := $(shell nproc)
# Naming one package would change the dependencies' features, and so compile everything again.
TESTS   := --workspace --locked
SIDE_BY_SIDE := --no-print-directory --keep-going --output-sync=recurse

.PHONY: build build-quick build-demo package image demo stop test prepare-tests build-tests nextest clients applications drivers previous-release \
    test-checker test-s3 test-deploy test-applications test-upgrade test-known-issues test-replay test-drivers test-training test-faults test-promises \
    soak soak-cold simulate simulate-scale simulate-faults simulate-seeds fuzz build-checker build-bill count test-count lint packages

# The fastest binary, for releases and benchmarks. It is compiled twice, the second time with a profile.
build: packages
	scripts/build

# One optimised build, for the tests.
build-quick: packages
	cargo build --release --locked

# The same without link-time optimisation, which takes half of that build's time.
build-demo: packages
	cargo build --profile demo --locked

# A Debian package in dist/, which is then tried in a scratch root.
package: build
	@scripts/install-packages debian
	package=$$(packaging/build $(BINARY) dist) && packaging/test "$$package"

# An OCI image in dist/.
image: build
	@scripts/install-packages image
	packaging/image $(BINARY) dist

# Starts a fresh cluster, runs Kestrel's payments on it, and leaves it running to be explored.
demo: build-demo stop
	rm -rf $(DEMO)
	$(DEMO_BINARY) cluster start --dir $(DEMO) --nodes $(NODES) --base-port $(PORT)
	$(DEMO_BINARY) bench 127.0.0.1:$(PORT)-$$(($(PORT) + $(NODES) - 1)) --riders $(RIDERS) --seconds 10
	@echo
	@echo "The cluster is still running."
	@echo "  SQL:      psql -h 127.0.0.1 -p $(PORT) -U shardline shardline"
	@echo "  Console:  http://127.0.0.1:$$(($(PORT) + 4000))/"
	@echo "  Stop it:  make stop"

stop: build-demo
	@if [ -d $(DEMO) ]; then $(DEMO_BINARY) cluster stop --dir $(DEMO); fi

test: timed-prepare-tests
	scripts/nextest run $(TESTS) $(ARGS)

prepare-tests: packages
	@$(MAKE) $(SIDE_BY_SIDE) --jobs timed-build-tests timed-lint timed-nextest timed-clients

# This also runs the examples in comments, which nextest cannot.
build-tests: packages
	cargo test $(TESTS) --quiet --no-run
	cargo test $(TESTS) --quiet --doc

nextest: packages
	scripts/nextest --version

clients:
	examples/clients/install

# The black-box checker on the optimised build: every fault once, and each kind of work briefly.
# It judges waits, so each run has eight cores: five for its nodes, and the rest for its clients.
CHECKS := every-fault growth rights ledger feed splits shares archive two-disks delay cold
test-checker: build-checker
	rm -rf target/tmp/check-*
	@$(MAKE) $(SIDE_BY_SIDE) --jobs=$$(($(CORES) < 8 ? 1 : $(CORES) / 8)) $(CHECKS:%=timed-check-%)

check-every-fault:
	$(CHECKER) local --dir target/tmp/$@
check-growth:
	$(CHECKER) local --dir target/tmp/$@ --seconds 30 --founders 1 \
	    --hot --beside beacons,bulk,schema,savepoints,sequences \
	    --faults kill,wake-alone,first-disk-in-outage,kill-all -- --checkpoint-bytes 256KiB
check-rights:
	$(CHECKER) local --dir target/tmp/$@ --seconds 25 \
	    --beside copy,cancel,constraints,rights,reports,sequences,transfers \
	    --faults kill-unheard,wake-alone,old-disk,kill-all
check-delay:
	$(CHECKER) local --dir target/tmp/$@ --seconds 20 --rate 500 --delay 400 \
	    --beside functions,transfers --faults kill,pause,kill-all --expect-events halves_paired
check-ledger:
	$(CHECKER) local --dir target/tmp/$@ --seconds 25 --rate 500 --read-only \
	    --beside ledger,doors,readers,migrations,advisory-locks --faults kill,add,kill-unheard,wake-alone \
	    --expect-events commit_by_last_agent,loan_shared,commit_in_group
check-feed:
	$(CHECKER) local --dir target/tmp/$@ --seconds 25 --rate 500 \
	    --beside functions,pages,triggers,designs,expiry,backfill,feed \
	    --faults kill,wake-alone,add,kill-all
check-splits:
	$(CHECKER) local --dir target/tmp/$@ --seconds 30 --rate 500 --read-only \
	    --partitions 2 --beside feed,ledger,backfill,copy,pages,advisory-locks,sequences \
	    --faults storm,add-and-kill,kill-all --expect-events split_finished -- --split-size 2MB
check-shares:
	$(CHECKER) local --dir target/tmp/$@ --seconds 25 --rate 2000 --hot --read-only \
	    --beside feed,functions,transfers --faults kill,pause,kill-all \
	    --expect-events run_in_share -- --share-threshold 4
check-archive:
	$(CHECKER) local --dir target/tmp/$@ --seconds 25 --rate 500 --partitions 2 \
	    --beside ledger,transfers,functions,sequences,copy,feed,switches --faults kill,add,pause,remove,drain-and-restart \
	    --wrong-clock --restores 6 --standby --expect-events split_finished -- --split-size 2MB
check-cold:
	$(CHECKER) local --dir target/tmp/$@ --seconds 20 --rate 200 --partitions 4 \
	    --beside ledger,transfers,constraints,pages,feed --faults kill,pause,empty-disk,kill-all \
	    --restores 2 --expect-events cold_rows_merged,cold_row_warmed,file_fetched -- --cold-rows tiny
check-two-disks:
	$(CHECKER) two-disks --dir target/tmp/$@ --circumstances whole,after-failover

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
	$(CHECKER) local --dir target/tmp/checker --seed $(SEED) --seconds 200 --rate 500 --wrong-clock --restores 20 --may-refuse \
	    --beside ledger,transfers,schema,functions,sequences,copy,constraints,jobs,feed -- --share-threshold 4
	$(CHECKER) local --dir target/tmp/checker --seed $(SEED) --seconds 40 --rate 500 --nodes 3 \
	    --beside bulk,ledger,transfers,sequences --faults kill,pause,kill-all \
	    --restores 2 --standby --standby-faults --carry-on -- --share-threshold 4

# A verdict on each promise, with a network namespace for each node. Needs root. ARGS=-h lists the plans.
test-promises: build-checker
	@scripts/install-packages faults
	tests/faults/run --seed $(SEED) $(ARGS)

# Payments, bulk writes, reports and kills for 30 minutes, within limits of memory and disk. Needs root.
soak: build-quick
	tests/soak $(ARGS)

# The same length, with a history that grows to ten times the memory, and is then restored from its archive.
soak-cold: build-quick
	tests/soak-cold $(ARGS)

# Frameworks, migration tools, ledgers and queues that were written for PostgreSQL, each on a cluster.
test-applications: applications
	scripts/nextest run $(TESTS) --test cluster --run-ignored only -E 'test(/^applications::/)' $(ARGS)

applications:
	crates/server/tests/applications/install

# The files of packaging/ in the programs that they are for, and the console in a browser.
test-deploy: build-quick
	@scripts/install-packages deploy
	SHARDLINE=$(BINARY) /usr/bin/python3 -B -m unittest discover --start-directory tests/deploy $(ARGS)

# The continuous archive, in a real S3-compatible server.
test-s3: packages
	minio=$$(scripts/minio) && MINIO=$$minio \
	    scripts/nextest run $(TESTS) --test cluster --run-ignored only -E 'test(/^archive::s3::/)' $(ARGS)

# Builds the last three releases from their commits, rolls a loaded cluster to this one and back, and opens older ones.
test-upgrade: packages
	previous=$$(scripts/previous-release build) && older=$$(scripts/previous-release build 5) && \
	    oldest=$$(scripts/previous-release build 4) && { [ -z "$$oldest" ] || \
	    PREVIOUS_RELEASE=$$previous OLDER_RELEASE=$$older OLDEST_RELEASE=$$oldest \
	    scripts/nextest run $(TESTS) --test upgrade --run-ignored only; }

previous-release: packages
	scripts/previous-release build
	scripts/previous-release build 5
	scripts/previous-release build 4

# A case for each known issue, which is expected to fail. Needs root.
test-known-issues: build-quick previous-release
	tests/known-issues/run -j $$(($(CORES) < 16 ? 4 : 8)) $(ARGS)

# Random transactions on busy rows, under faults, replayed on PostgreSQL. Needs root. ARGS=-h has longer runs.
test-replay: build-quick
	SHARDLINE=$(BINARY) tests/replay/run --seed $(SEED) $(ARGS)

# What five drivers' pools are told through terminations and restarts, against the rows.
test-drivers: build-quick drivers
	SHARDLINE=$(BINARY) tests/drivers/run

drivers:
	tests/drivers/install

# Runs the workloads that `make build` takes its profile from, without its two builds.
test-training: build-quick
	scripts/build --rehearse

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

# Seeds of every range and combination. Give FIRST a number that no run has used, to get new ones.
# SPREAD=even has more of the costly ones, such as splits and cold rows.
simulate-seeds: packages
	cargo run --profile simulation --package shardline-simulator -- \
	    run --spread $(SPREAD) --first $(FIRST) --seeds $(COUNT) --max-failures 1000 $(ARGS)

# A debug build, since that also checks arithmetic for overflow.
fuzz: packages
	SEEDS=$(SEEDS) cargo test $(TESTS) --test cluster fuzz:: -- --nocapture

build-checker: build-quick
	cargo build --release --locked --package shardline-checker

# With the server, so that the dependencies have the same features and are not compiled again.
build-bill: build-quick
	@scripts/install-packages count
	cargo build --release --locked --package shardline --package shardline-bill

# What one payment costs: instructions, allocations, messages, hops and bytes. ARGS=--help has more.
count: build-bill
	target/release/shardline-bill --profiles target/bill $(ARGS)

test-count: build-bill
	target/release/shardline-bill --profiles target/bill --check

lint: packages
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked --profile lint -- -D warnings
	scripts/lint-python

packages:
	@scripts/install-packages

# `make timed-TARGET` also says how long it took. The CPU time leaves out nodes, which are daemons.
timed-%:
	@bash -c 'TIMEFORMAT="== $*: %0R s (CPU: %0U s user, %0S s system)"; time $(MAKE) --no-print-directory $*'
