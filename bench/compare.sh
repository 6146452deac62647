#!/usr/bin/env bash
# Prints one line for each of the main figures of a build, at a fixed audience, so that two builds can be timed
# in turn. Usage: bench/compare.sh BUILD_FOLDER SEED [site|core|idle ...]
# VIEWERS is the audience of `core`, which should be near the limit of this machine.
set -euo pipefail

build=$1 seed=$2
shift 2
steady=$(dirname "$0")/../scenarios/steady.toml
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

summary='"\(.peak_viewers) viewers: headline \(.worst_window_p99_ms) ms, median \(.wait_ms.p50),"
  + " join p99 \(.join_ms.p99), server \(.server_cpu_s | round) s and \(.server_rss_mib | round) MiB,"
  + " generator \(.generator.cpu_s | round) s, composites \(.composites_per_combination), plain \(.plain_answers),"
  + " refused \(.joins_refused), moves \(.moves), other \(.other_answers), violations \([.violations[]] | add),"
  + " p99 by segment \(.by_segment.wait_p99_ms)"'

rehearse() {
  "$build/touchline" rehearse "$steady" --sites 1 --machines 25 --seed "$seed" --report "$scratch/report.json" \
    "$@" >"$scratch/log" 2>&1 || tail -n 3 "$scratch/log"
  jq -r "$summary" "$scratch/report.json"
}

for figure in "$@"; do
  printf '%s, ' "$figure"
  case $figure in
    site) rehearse --duration 26 ;;
    idle) rehearse --duration 12 --density 0.001 --capacity 1500 ;;
    core)
      "$build/touchline_bench" --only touchline --trials 0 --viewers "${VIEWERS:-72000}" --seconds 12 \
        --seed "$seed" --out "$scratch/bench.json" >"$scratch/log"
      jq -r ".trials[0].report | $summary" "$scratch/bench.json"
      ;;
    *) echo "$figure is not one of site, core and idle" >&2 && exit 2 ;;
  esac
done
