#include "sessions/storage/partition.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>

#include "sessions/model/audience_codec.h"
#include "sessions/model/counting.h"
#include "sessions/model/record_codec.h"
#include "sessions/model/segment_ranges.h"
#include "util/assert.h"
#include "util/bytes.h"

namespace touchline::sessions {
namespace {

static_assert(std::endian::native == std::endian::little, "digests hash words as they lie in memory");

constexpr std::size_t run_page_bytes = 64 << 10;
constexpr int audience_page_sessions = 2000;
constexpr std::size_t count_page_runs = 50'000;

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

std::uint64_t digest_of_message(const session_key& key, std::string_view encoded) {
  return encoded.empty() ? 0 : util::stable_hash(encoded, key.low ^ key.high);
}

std::uint64_t digest_of(const session_key& key, const session_control& control) {
  return control.empty() ? 0 : digest_of_message(key, encode(control));
}

std::uint64_t digest_of(const partition_mark& mark) {
  return digest_of_message(key_of(mark), encode(mark));
}

std::uint64_t digest_of(const session_key& key, const member_sessions& member) {
  if (member.empty()) {
    return 0;
  }
  std::uint64_t digest = hash_words({key.low, key.high, member.erased.packed(), member.first_unclaimed});
  for (const member_session& each : member.open) {
    digest = hash_words({digest + each.joined_segment, each.stamp().packed(), each.session.random,
                         std::uint64_t{each.session.shard} << 32 | each.session.join_epoch});
  }
  for (const segment_range& each : member.claimed) {
    digest = hash_words({digest, each.first, each.last, 0});
  }
  return digest;
}

void add_update(wire::answer& answer, std::uint32_t index, const record& held,
                std::optional<segment_number> refused_from) {
  wire::record_update& update = *answer.add_updates();
  update.set_index(index);
  update.set_version(held.chosen.version);
  update.set_choice(held.chosen.choice.packed());
  update.set_session_ended(held.control.ended());
  if (refused_from) {
    update.set_refused_from(*refused_from);
  }
}

/// The segment from which the runs are refused, if that leaves out any that are not held already.
/// Being held is not enough in a billed partition: repair can bring a run that the bill lacks.
std::optional<segment_number> refusal_of(const run_list& given, const record& held, bool receipts_closed,
                                         bool billed) {
  const segment_number from = receipts_closed ? 0 : held.control.ended_from();
  if (given.empty() || given.back().last < from ||
      (!billed && united(held.runs, given) == united(held.runs, runs_before(given, from)))) {
    return std::nullopt;
  }
  return from;
}

/// Fresh deliveries are refused where fresh acknowledgements would be.
control_ref admitted_part(const control_ref& given, const record& held, bool receipts_closed,
                          wire::answer& answer) {
  const segment_number from = receipts_closed ? 0 : held.control.ended_from();
  if (given->delivered.empty() || given->delivered.back().last < from) {
    return given;
  }
  answer.set_deliveries_refused(true);
  session_control admitted = *given;
  const run_list in_time = runs_before(given->delivered, from);
  admitted.delivered.assign(in_time.begin(), in_time.end());
  return control_ref(std::move(admitted));
}

/// Runs come in order, so most are in the same stretch as the one before.
class sparse_stretches {
 public:
  std::vector<std::uint64_t>& at(std::uint32_t stretch) {
    if (last_ == counts_.end() || last_->first != stretch) {
      last_ = counts_.try_emplace(stretch).first;
    }
    return last_->second;
  }

  void write_to(google::protobuf::Map<std::uint32_t, wire::counts>& out) const {
    for (const auto& [stretch, by_sponsor] : counts_) {
      out[stretch].mutable_by_sponsor()->Assign(by_sponsor.begin(), by_sponsor.end());
    }
  }

 private:
  std::map<std::uint32_t, std::vector<std::uint64_t>> counts_;
  decltype(counts_)::iterator last_ = counts_.end();
};

void add_to_stretches(const run& counted, sparse_stretches& out) {
  for (std::uint64_t first = counted.first; first <= counted.last;) {
    const auto stretch = static_cast<std::uint32_t>(first / stretch_segments);
    const std::uint64_t end = std::min((stretch + 1ULL) * stretch_segments, counted.last + 1ULL);
    std::vector<std::uint64_t>& counts = out.at(stretch);
    if (counted.sponsor >= counts.size()) {
      counts.resize(counted.sponsor + 1);
    }
    counts[counted.sponsor] += end - first;
    first = end;
  }
}

std::uint64_t length_of(std::span<const run> runs) {
  return std::transform_reduce(runs.begin(), runs.end(), std::uint64_t{0}, std::plus{},
                               std::mem_fn(&run::length));
}

std::uint64_t length_of(const billed_runs& billed) {
  return length_of(billed.runs) + length_of(billed.delivered) + length_of(billed.redirected);
}

/// All that counted_by_delivery() needs besides the runs.
session_control deliveries_in(const session_control& held, std::uint32_t bill) {
  if (bill == 0) {
    return {.delivered = held.delivered, .redirected = held.redirected};
  }
  return held.billed.bill == bill
             ? session_control{.billed = {bill, {}, held.billed.delivered, held.billed.redirected}}
             : session_control{};
}

}  // namespace

bool partition::merge(std::string_view records, const merge_options& options) {
  const bool billed = find_mark<bill_mark>() != nullptr;
  const bool closed = billed || options.receipts_closed;
  bool learned = false;
  record_reader reader(records);
  for (std::uint32_t index = 0; reader.next(); ++index) {
    if (const std::optional<member_update>& update = reader.member()) {
      learned |= merge_member(reader.key(), *update);
      continue;
    }
    if (const std::optional<partition_mark>& mark = reader.mark()) {
      learned |= merge_mark(*mark);
      continue;
    }
    const record& given = reader.value();
    auto& bucket = buckets_[bucket_of(reader.key())];
    const auto found = given.empty() ? bucket.find(reader.key()) : bucket.try_emplace(reader.key()).first;
    if (found == bucket.end()) {
      continue;
    }
    record& held = found->second;
    learned |= merge_control(
        reader.key(), held.control,
        options.from_viewers ? admitted_part(given.control, held, closed, *options.answer) : given.control);
    learned |= merge_preferences(reader.key(), held.chosen, given.chosen);
    const auto refused_from =
        options.from_viewers ? refusal_of(given.runs, held, closed, billed) : std::nullopt;
    learned |= refused_from ? merge_runs(reader.key(), held.runs, runs_before(given.runs, *refused_from))
                            : merge_runs(reader.key(), held.runs, given.runs);
    if (options.answer && (outranks(held.chosen, given.chosen) || held.control.ended() || refused_from)) {
      add_update(*options.answer, index, held, refused_from);
    }
    if (options.answer && held.control.ad_serial() != 0) {
      options.answer->mutable_ad_serials()->Resize(static_cast<int>(index), 0);
      options.answer->add_ad_serials(held.control.ad_serial());
    }
  }
  return learned;
}

std::optional<wire::conflict> partition::conflict_with(std::string_view records,
                                                       std::uint64_t emptied_mark) const {
  static const record unknown;
  record_reader reader(records);
  if (!reader.next()) {
    return std::nullopt;
  }
  const record* found = find(reader.key());
  const record* held = found ? found : &unknown;
  const session_control& wanted = *reader.value().control;
  wire::conflict conflict;
  conflict.set_highest_version(
      std::max(held->highest_version(), first_sure_version(reader.key(), emptied_mark)));
  conflict.set_superseded(!wanted.attempts.empty() && held->control->supersedes(wanted.attempts.front()));
  conflict.set_session_ended(held->control.ended());
  const bool taken = wanted.reserved_version <= conflict.highest_version();
  return taken || conflict.superseded() || conflict.session_ended() ? std::optional(conflict) : std::nullopt;
}

bool partition::merge_mark(const partition_mark& given) {
  const auto held = marks_.find(key_of(given));
  const std::uint64_t before = held == marks_.end() ? 0 : digest_of(held->second);
  const partition_mark both = held == marks_.end() ? given : merged(held->second, given);
  const std::uint64_t after = digest_of(both);
  if (after != before) {
    marks_.insert_or_assign(key_of(both), both);
    digests_[bucket_of(key_of(both))] += after - before;
  }
  return after != before;
}

bool partition::merge_member(const session_key& key, const member_update& given) {
  auto& bucket = members_[bucket_of(key)];
  const auto held = bucket.try_emplace(key).first;
  const std::uint64_t before = digest_of(key, held->second);
  erasures_ += given.added.erased > held->second.erased ? 1 : 0;
  held->second.merge(given.added, given.removed);
  const std::uint64_t after = digest_of(key, held->second);
  digests_[bucket_of(key)] += after - before;
  if (held->second.empty()) {
    bucket.erase(held);
  }
  return after != before;
}

bool partition::merge_control(const session_key& key, control_ref& held, const control_ref& given) {
  if (given.empty()) {
    return false;
  }
  session_control both = merged(*held, *given);
  if (both == *held) {
    return false;
  }
  // An end is never undone, and a version is never given out again.
  TOUCHLINE_ASSERT(both.ended_from <= held.ended_from() && both.reserved_version >= held->reserved_version);
  digests_[bucket_of(key)] += digest_of(key, both) - digest_of(key, *held);
  if (both.billed.bill != held->billed.bill) {
    TOUCHLINE_ASSERT(both.billed.bill > held->billed.bill);
    impressions_by_bill_[held->billed.bill] -= length_of(held->billed);
    impressions_by_bill_[both.billed.bill] += length_of(both.billed);
  }
  held = control_ref(std::move(both));
  return true;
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
  account(key, held, kept, -1);
  if (replacement.empty()) {
    for (const run& each : given) {
      append(held, each);
    }
  } else {
    // No impression is lost, and none is counted twice.
    TOUCHLINE_ASSERT(length_of(replacement) >= length_of(held) && is_canonical(replacement));
    held = std::move(replacement);
  }
  account(key, held, kept, 1);
  return true;
}

void partition::account(const session_key& key, std::span<const run> runs, std::size_t from, int sign) {
  const auto factor = static_cast<std::uint64_t>(sign);
  for (const run& each : runs.subspan(from)) {
    digests_[bucket_of(key)] += factor * digest_of(key, each);
  }
  for (const run& each : counted(runs, from)) {
    if (each.sponsor >= by_sponsor_.size()) {
      by_sponsor_.resize(each.sponsor + 1);
    }
    TOUCHLINE_ASSERT(sign > 0 || by_sponsor_[each.sponsor] >= each.length());
    by_sponsor_[each.sponsor] += factor * each.length();
  }
}

const record* partition::find(const session_key& key) const {
  const auto& bucket = buckets_[bucket_of(key)];
  const auto found = bucket.find(key);
  return found == bucket.end() ? nullptr : &found->second;
}

std::optional<session_id> partition::find_listed(const session_key& key) const {
  for (const auto& bucket : members_) {
    for (const auto& [address, member] : bucket) {
      for (const member_session& each : member.open) {
        if (session_key::of(each.session) == key) {
          return each.session;
        }
      }
    }
  }
  return std::nullopt;
}

wire::summary partition::summary() const {
  wire::summary brief;
  brief.set_digest(std::reduce(digests_.begin(), digests_.end()));
  brief.mutable_buckets()->Add(digests_.begin(), digests_.end());
  brief.mutable_by_sponsor()->Add(by_sponsor_.begin(), by_sponsor_.end());
  if (const auto* mark = find_mark<emptied_mark>()) {
    brief.set_emptied_mark(mark->epoch);
  }
  return brief;
}

std::string partition::pack_named(std::string_view records) const {
  std::string packed;
  for (record_reader reader(records); reader.next();) {
    if (reader.member()) {
      const auto& bucket = members_[bucket_of(reader.key())];
      if (const auto held = bucket.find(reader.key()); held != bucket.end()) {
        pack_member(packed, reader.key(), held->second);
      }
    } else if (reader.mark()) {
      if (const auto held = marks_.find(reader.key()); held != marks_.end()) {
        pack_mark(packed, held->second);
      }
    } else if (const record* held = find(reader.key())) {
      pack(packed, reader.key(), *held);
    }
  }
  return packed;
}

std::string partition::pack_breaks(const wire::batch& asked) const {
  run_list outside{{0, std::numeric_limits<segment_number>::max()}};
  for (const segment_range& each : read_ranges(asked.of_break())) {
    outside = runs_without(outside, run_list{{each.first, each.last}});
  }
  std::string packed;
  for (record_reader reader(asked.records()); reader.next();) {
    if (const record* held = find(reader.key())) {
      pack(packed, reader.key(),
           record{.runs = runs_without(received_by(*held), outside),
                  .control = control_ref({.reported = held->control->reported})});
    }
  }
  return packed;
}

void partition::pack_bucket(std::size_t bucket, std::string& out) const {
  for (const auto& [key, held] : buckets_[bucket]) {
    pack(out, key, held);
  }
  for (const auto& [key, held] : members_[bucket]) {
    pack_member(out, key, held);
  }
  for (const auto& [key, held] : marks_) {
    if (bucket_of(key) == bucket) {
      pack_mark(out, held);
    }
  }
}

std::string partition::pack_all() const {
  std::string packed;
  for (std::size_t bucket = 0; bucket < bucket_count; ++bucket) {
    pack_bucket(bucket, packed);
  }
  return packed;
}

bool partition::holds_whole_bill(std::uint32_t bill) const {
  const auto* mark = find_mark<bill_mark>();
  const auto held = impressions_by_bill_.find(bill);
  return bill == 0 || (mark != nullptr && mark->bill == bill &&
                       mark->impressions == (held == impressions_by_bill_.end() ? 0 : held->second));
}

void partition::list_runs(const wire::batch& asked, wire::answer& out) const {
  std::size_t bucket = asked.first_bucket();
  for (; bucket < bucket_count && out.records().size() < run_page_bytes; ++bucket) {
    for (const auto& [key, held] : buckets_[bucket]) {
      const std::span<const run> runs = held.runs_in(asked.bill());
      const record listed{
          held.chosen,
          {runs.begin(), runs.end()},
          asked.with_deliveries() ? control_ref(deliveries_in(*held.control, asked.bill())) : control_ref()};
      if (!runs.empty() || !listed.control.empty()) {
        pack(*out.mutable_records(), key, listed);
      }
    }
  }
  out.set_end_bucket(static_cast<std::uint32_t>(bucket));
}

void partition::list_audience(const wire::batch& asked, wire::answer& out) const {
  sparse_stretches counted;
  std::size_t bucket = asked.first_bucket();
  for (; bucket < bucket_count && out.audience_size() < audience_page_sessions; ++bucket) {
    for (const auto& [key, held] : buckets_[bucket]) {
      add_to_audience(asked, key, held, out);
      for (const run& each :
           asked.audience().has_sponsor() ? held.runs_in(asked.bill()) : std::span<const run>()) {
        if (each.sponsor == asked.audience().sponsor()) {
          add_to_stretches({each.first, each.last}, counted);
        }
      }
    }
  }
  counted.write_to(*out.mutable_stretches());
  out.set_end_bucket(static_cast<std::uint32_t>(bucket));
}

void partition::count_stretches(const wire::batch& asked, wire::answer& out) const {
  const bool deliveries = asked.query() == wire::delivery_counts;
  sparse_stretches sums;
  sparse_stretches redirected;
  std::size_t bucket = asked.first_bucket();
  for (std::size_t runs = 0; bucket < bucket_count && runs < count_page_runs; ++bucket) {
    for (const auto& [key, held] : buckets_[bucket]) {
      const counted_deliveries added =
          deliveries ? counted_by_delivery(held, asked.bill()) : counted_deliveries{};
      for (const run& each : deliveries ? added.delivered : counted(held.runs_in(asked.bill()))) {
        add_to_stretches(each, sums);
      }
      for (const run& each : added.redirected) {
        add_to_stretches(each, redirected);
      }
      runs += held.runs.size() + held.control->delivered.size();
    }
    out.set_digest(out.digest() + digests_[bucket]);
  }
  sums.write_to(*out.mutable_stretches());
  out.set_end_bucket(static_cast<std::uint32_t>(bucket));
  redirected.write_to(*out.mutable_redirected());
  for (const auto& [key, each] : marks_) {
    if (const auto* mark = std::get_if<delivery_mark>(&each); mark != nullptr && mark->unstored) {
      out.set_deliveries_unstored(true);
      out.set_unstored_viewers(out.unstored_viewers() + mark->viewers);
    }
  }
}

bucket_digests digests_in(const google::protobuf::RepeatedField<std::uint64_t>& buckets) {
  bucket_digests digests{};
  std::copy_n(buckets.begin(), std::min<std::size_t>(buckets.size(), bucket_count), digests.begin());
  return digests;
}

}  // namespace touchline::sessions
