#!/bin/sh
# One payment with psql. Usage: pay.sh HOST:PORT,HOST:PORT REQUEST_ID
for attempt in $(seq 20); do
    answer=$(echo "SELECT pay_once(:'request', 1, 2, 2.50)" | psql -XAt "postgresql://shardline@$1/shardline" \
        -v request="$2" -v ON_ERROR_STOP=1 -v VERBOSITY=verbose 2>&1)
    case "$?: $answer" in
        0:*) echo "$answer"; exit 0 ;;
        # 40001, 57P01, 57P03: not paid. 08007, or a lost connection: perhaps paid, so keep the same id.
        *" 40001: "* | *" 57P01: "* | *" 08007: "* | 2:*) sleep 0.5 ;;
        *) break ;;
    esac
done
echo "$answer" >&2
exit 1
