#include "sessions/model/record.h"

#include <algorithm>
#include <limits>
#include <tuple>

#include "sessions/model/counting.h"
#include "sessions/model/segment_ranges.h"
#include "util/assert.h"

namespace touchline::sessions {
namespace {

constexpr std::uint64_t never = std::numeric_limits<std::uint64_t>::max();

/// Drops the runs that end before `from`, and returns the first segment held from there on.
std::uint64_t advance(std::span<const run>& runs, std::uint64_t from) {
  while (!runs.empty() && runs.front().last < from) {
    runs = runs.subspan(1);
  }
  return runs.empty() ? never : std::max<std::uint64_t>(from, runs.front().first);
}

bool counts_before(const run& a, const run& b) {
  return std::tuple(dated_version::parts_of(a.version), a.sponsor, a.version) <
         std::tuple(dated_version::parts_of(b.version), b.sponsor, b.version);
}

bool continues(const run& earlier, const run& later) {
  return earlier.last + 1 == later.first && earlier.version == later.version &&
         earlier.sponsor == later.sponsor;
}

}  // namespace

bool is_canonical(std::span<const run> runs) {
  const auto collide = [](const run& a, const run& b) { return a.last >= b.first || continues(a, b); };
  return std::ranges::all_of(runs, [](const run& each) { return each.first <= each.last; }) &&
         std::ranges::adjacent_find(runs, collide) == runs.end();
}

void append(run_list& runs, const run& next) {
  TOUCHLINE_ASSERT(runs.empty() || runs.back().last < next.first);
  if (!runs.empty() && continues(runs.back(), next)) {
    runs.back().last = next.last;
  } else {
    runs.push_back(next);
  }
}

run_list united(std::span<const run> a, std::span<const run> b) {
  run_list both;
  for (std::uint64_t from = 0;;) {
    std::uint64_t start_a = advance(a, from);
    std::uint64_t start_b = advance(b, from);
    if (start_b < start_a) {
      std::swap(a, b);
      std::swap(start_a, start_b);
    }
    if (start_a == never) {
      return both;
    }
    const bool overlap = start_a == start_b;
    run piece = overlap && counts_before(b.front(), a.front()) ? b.front() : a.front();
    piece.first = static_cast<segment_number>(start_a);
    piece.last = static_cast<segment_number>(
        std::min<std::uint64_t>(a.front().last, overlap ? b.front().last : start_b - 1));
    append(both, piece);
    from = std::uint64_t{piece.last} + 1;
  }
}

void insert(run_list& runs, const impression& seen) {
  const run one = run::of(seen);
  if (runs.empty() || seen.segment > runs.back().last) {
    append(runs, one);
  } else {
    runs = united(runs, {&one, 1});
  }
}

run_list runs_before(std::span<const run> runs, segment_number end) {
  run_list before;
  for (run each : runs) {
    if (each.first < end) {
      each.last = std::min(each.last, end - 1);
      before.push_back(each);
    }
  }
  return before;
}

run_list runs_without(std::span<const run> runs, std::span<const run> others) {
  run_list left;
  for (const run& each : runs) {
    for (std::uint64_t from = each.first; from <= each.last;) {
      const std::uint64_t covered = advance(others, from);
      if (covered > from) {
        const auto last = static_cast<segment_number>(std::min<std::uint64_t>(each.last, covered - 1));
        left.push_back({static_cast<segment_number>(from), last, each.version, each.sponsor});
      }
      from = covered == never ? never : std::uint64_t{others.front().last} + 1;
    }
  }
  return left;
}

segment_ranges earned_by(const record& session) {
  return ranges_of(received_by(session));
}

std::vector<impression_run> runs_by_sponsor(std::span<const run> runs) {
  std::vector<impression_run> joined;
  for (const run& each : counted(runs)) {
    if (!joined.empty() && joined.back().last + 1 == each.first && joined.back().sponsor == each.sponsor) {
      joined.back().last = each.last;
    } else {
      joined.push_back({each.first, each.last, each.sponsor});
    }
  }
  return joined;
}

}  // namespace touchline::sessions
