#!/usr/bin/env bash
# Prints the pairs of runs behind the burst's ratios, one line a run. They want 32 cores that do nothing else.
# Usage: bench/burst.sh BUILD_FOLDER SEED [parts|threads|writes|changes|half_hour ...]
#   parts      a full site with whole segments, and with 4 parts
#   threads    18,000 viewers on 8 cores, as 8 processes and as one
#   writes     the same with next to no compositing
#   changes    a full site before and after 80% of its viewers change a preference, as half an hour leaves them
#   half_hour  a full site for 31 minutes, with the usual changes
set -euo pipefail

build=$1 seed=$2
shift 2
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# Usage: rehearse LABEL MACHINES VIEWERS SECONDS [OPTION...]. HAPPENING is added to the scenario.
rehearse() {
  cat >"$scratch/scenario.toml" <<END
name = "burst"
seed = $seed
duration_s = $4
[network]
sites = 1
machines_per_site = $2
capacity = $(($3 * 21 / 20 / $2))
[audience]
viewers = [[0, 0], [8, $3]]
${HAPPENING:-}
END
  printf '%s: ' "$1"
  "$build/touchline" rehearse "$scratch/scenario.toml" --report "$scratch/report.json" "${@:5}" \
    >"$scratch/log" 2>&1 || tail -n 3 "$scratch/log"
  jq -r '"headline \(.worst_window_p99_ms) ms, median \(.wait_ms.p50), server \(.server_cpu_s | round) s,"
    + " violations \([.violations[]] | add)"' "$scratch/report.json"
}

# The median and the worst of the slowest 1%, over the first and the last COUNT segments with a full audience.
first_and_last() {
  jq -r --argjson count "$1" '.by_segment.wait_p99_ms[5:] | [.[:$count], .[-$count:]] | map(sort)
    | "  by segment: first \(.[0][$count / 2 | floor]) (worst \(.[0][-1])),"
    + " last \(.[1][$count / 2 | floor]) (worst \(.[1][-1]))"' "$scratch/report.json"
}

eight_cores=(--server-cpus 0-7 --worker-cpus "8-$(($(nproc) - 1))")
for figure in "$@"; do
  case $figure in
    parts)
      rehearse whole 25 30000 22
      rehearse "4 parts" 25 30000 22 --parts 4
      ;;
    threads | writes)
      cost=$([[ $figure == writes ]] && echo 1 || echo 1000)
      rehearse "8 processes, cost $cost" 8 18000 20 "${eight_cores[@]}" --threads 1 --cost "$cost"
      rehearse "8 threads, cost $cost" 1 18000 20 "${eight_cores[@]}" --threads 8 --cost "$cost"
      ;;
    changes)
      HAPPENING=$'[[happening]]\nat_s = 24\ndo = "goal"\nshare = 0.8' rehearse changes 25 30000 46
      first_and_last 7
      ;;
    half_hour)
      rehearse "half an hour" 25 30000 1880
      first_and_last 30
      ;;
    *) echo "$figure is not one of parts, threads, writes, changes and half_hour" >&2 && exit 2 ;;
  esac
done
