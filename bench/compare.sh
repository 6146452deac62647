#!/usr/bin/env bash
# Prints one line for each of the main figures of a build, at a fixed audience, so that two builds can be timed
# in turn. Usage: bench/compare.sh BUILD_FOLDER SEED [site|core|idle|memory ...]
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

# Usage: rehearse REPORT SCENARIO [OPTION ...]
rehearse() {
  local report=$1
  shift
  "$build/touchline" rehearse "$@" --sites 1 --seed "$seed" --report "$report" >"$scratch/log" 2>&1 ||
    tail -n 3 "$scratch/log"
}

full_site() {
  rehearse "$scratch/report.json" "$steady" --machines 25 "$@"
  jq -r "$summary" "$scratch/report.json"
}

# With few combinations, both audiences keep the same composites, so the difference is the viewers' own.
memory_per_viewer() {
  cat "$steady" <(printf '[match]\nlanguages = 4\nstats = 3\nsponsors = 4\n') >"$scratch/few.toml"
  for density in 2 6; do
    rehearse "$scratch/$density.json" "$scratch/few.toml" --machines 6 --threads 1 --duration 18 --density "$density"
  done
  jq -rs '"\((.[1].server_rss_mib - .[0].server_rss_mib) * 1048576 / (.[1].peak_viewers - .[0].peak_viewers) | round)"
    + " bytes a viewer, from \(.[0].peak_viewers) viewers to \(.[1].peak_viewers), refused \(.[1].joins_refused)"' \
    "$scratch/2.json" "$scratch/6.json"
}

for figure in "$@"; do
  printf '%s, ' "$figure"
  case $figure in
    site) full_site --duration 26 ;;
    idle) full_site --duration 12 --density 0.001 --capacity 1500 ;;
    memory) memory_per_viewer ;;
    core)
      "$build/touchline_bench" --only touchline --trials 0 --viewers "${VIEWERS:-72000}" --seconds 12 \
        --seed "$seed" --out "$scratch/bench.json" >"$scratch/log"
      jq -r ".trials[0].report | $summary" "$scratch/bench.json"
      ;;
    *) echo "$figure is not one of site, core, idle and memory" >&2 && exit 2 ;;
  esac
done
