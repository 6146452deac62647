#include "sessions/storage/partition.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "sessions/model/record_codec.h"
#include "util/bytes.h"

namespace touchline::sessions {
namespace {

static_assert(std::endian::native == std::endian::little, "digests hash words as they lie in memory");

std::size_t bucket_of(const session_key& key) {
  return key.low % bucket_count;
}

std::uint64_t hash_words(const std::array<std::uint64_t, 4>& words) {
  return util::stable_hash({reinterpret_cast<const char*>(words.data()), sizeof words});
}

std::uint64_t digest_of(const session_key& key, const preferences& chosen) {
  return chosen.version == 0 ? 0 : hash_words({key.low, key.high, chosen.version, chosen.choice.packed()});
}

std::uint64_t digest_of(const session_key& key, const run& counted) {
  return hash_words({key.low, (std::uint64_t{counted.sponsor} + 1) << 32 | key.high, counted.version,
                     std::uint64_t{counted.first} << 32 | counted.last});
}

void add_update(wire::answer& answer, std::uint32_t index, const preferences& newer) {
  wire::preference_update& update = *answer.add_updates();
  update.set_index(index);
  update.set_version(newer.version);
  update.set_choice(newer.choice.packed());
}

void add_to_stretches(const run& counted, wire::answer& out) {
  for (std::uint64_t first = counted.first; first <= counted.last;) {
    const auto stretch = static_cast<std::uint32_t>(first / stretch_segments);
    const std::uint64_t end = std::min((stretch + 1ULL) * stretch_segments, counted.last + 1ULL);
    auto& counts = *(*out.mutable_stretches())[stretch].mutable_by_sponsor();
    counts.Resize(std::max(counts.size(), counted.sponsor + 1), 0);
    counts[counted.sponsor] += end - first;
    first = end;
  }
}

}  // namespace

bool partition::merge(std::string_view records, wire::answer* answer) {
  bool learned = false;
  record_reader reader(records);
  for (std::uint32_t index = 0; reader.next(); ++index) {
    const record& given = reader.value();
    auto& bucket = buckets_[bucket_of(reader.key())];
    const bool is_query = given.chosen.version == 0 && given.runs.empty();
    const auto found = is_query ? bucket.find(reader.key()) : bucket.try_emplace(reader.key()).first;
    if (found == bucket.end()) {
      continue;
    }
    record& held = found->second;
    learned |= merge_preferences(reader.key(), held.chosen, given.chosen);
    learned |= merge_runs(reader.key(), held.runs, given.runs);
    if (answer && outranks(held.chosen, given.chosen)) {
      add_update(*answer, index, held.chosen);
    }
  }
  return learned;
}

bool partition::merge_preferences(const session_key& key, preferences& held, const preferences& given) {
  if (!outranks(given, held)) {
    return false;
  }
  digests_[bucket_of(key)] += digest_of(key, given) - digest_of(key, held);
  held = given;
  return true;
}

bool partition::merge_runs(const session_key& key, run_list& held, const run_list& given) {
  if (given.empty()) {
    return false;
  }
  // Nearly always the next segment has been acknowledged, which touches only the end of the list.
  std::size_t kept = 0;
  run_list replacement;
  if (held.empty() || given.front().first > held.back().last) {
    kept = held.empty() ? 0 : held.size() - 1;
  } else if (replacement = united(held, given); replacement == held) {
    return false;
  }
  for (const run& each : std::span(held).subspan(kept)) {
    account(key, each, -1);
  }
  if (replacement.empty()) {
    for (const run& each : given) {
      append(held, each);
    }
  } else {
    held = std::move(replacement);
  }
  for (const run& each : std::span(held).subspan(kept)) {
    account(key, each, 1);
  }
  return true;
}

void partition::account(const session_key& key, const run& counted, int sign) {
  if (counted.sponsor >= by_sponsor_.size()) {
    by_sponsor_.resize(counted.sponsor + 1);
  }
  const auto factor = static_cast<std::uint64_t>(sign);
  by_sponsor_[counted.sponsor] += factor * counted.length();
  digests_[bucket_of(key)] += factor * digest_of(key, counted);
}

const record* partition::find(const session_key& key) const {
  const auto& bucket = buckets_[bucket_of(key)];
  const auto found = bucket.find(key);
  return found == bucket.end() ? nullptr : &found->second;
}

wire::summary partition::summary() const {
  wire::summary brief;
  brief.set_digest(std::reduce(digests_.begin(), digests_.end()));
  brief.mutable_buckets()->Add(digests_.begin(), digests_.end());
  brief.mutable_by_sponsor()->Add(by_sponsor_.begin(), by_sponsor_.end());
  return brief;
}

std::size_t partition::size() const {
  return std::transform_reduce(buckets_.begin(), buckets_.end(), std::size_t{0}, std::plus{},
                               [](const auto& bucket) { return bucket.size(); });
}

void partition::pack_bucket(std::size_t bucket, std::string& out) const {
  for (const auto& [key, held] : buckets_[bucket]) {
    pack(out, key, held.chosen, held.runs);
  }
}

std::string partition::pack_all() const {
  std::string packed;
  for (std::size_t bucket = 0; bucket < bucket_count; ++bucket) {
    pack_bucket(bucket, packed);
  }
  return packed;
}

void partition::count_stretches(wire::answer& out) const {
  for (const auto& bucket : buckets_) {
    for (const auto& [key, held] : bucket) {
      for (const run& each : held.runs) {
        add_to_stretches(each, out);
      }
    }
  }
}

bucket_digests digests_in(const google::protobuf::RepeatedField<std::uint64_t>& buckets) {
  bucket_digests digests{};
  std::copy_n(buckets.begin(), std::min<std::size_t>(buckets.size(), bucket_count), digests.begin());
  return digests;
}

}  // namespace touchline::sessions
