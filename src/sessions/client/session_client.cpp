#include "sessions/client/session_client.h"

#include <algorithm>

#include "sessions/model/record_codec.h"

namespace touchline::sessions {
namespace {

/// A version is a tick and a writer. The tick is at least the clock, so that an abandoned change, which a
/// later one may not have read, does not outrank it. 41 bits of milliseconds from 2025 last until 2094.
constexpr int writer_bits = 12;
constexpr millis tick_origin_ms = 1'735'689'600'000;
constexpr millis max_clock_tick = (millis{1} << 41) - (millis{1} << 32);
constexpr std::uint64_t max_step_ticks = 1000;
constexpr std::uint64_t remember_ticks = 10'000;

wire::batch batch_of(match_id match, const session_id& session, const record& update = {}) {
  wire::batch batch;
  batch.set_match(match);
  pack(*batch.mutable_records(), session_key::of(session), update.chosen, update.runs);
  return batch;
}

auto keep_newest(const std::shared_ptr<preferences>& newest) {
  return [newest](const wire::answer& answer) {
    for (const wire::preference_update& update : answer.updates()) {
      const preferences reported{update.version(), combination::unpack(update.choice())};
      *newest = outranks(reported, *newest) ? reported : *newest;
    }
  };
}

std::vector<impression_run> by_sponsor(const run_list& runs) {
  std::vector<impression_run> joined;
  for (const run& each : runs) {
    if (!joined.empty() && joined.back().last + 1 == each.first && joined.back().sponsor == each.sponsor) {
      joined.back().last = each.last;
    } else {
      joined.push_back({each.first, each.last, each.sponsor});
    }
  }
  return joined;
}

}  // namespace

session_client::session_client(const session_context& context, quorum_client& quorum)
    : clock_(context.clock), quorum_(quorum), self_(context.view.self()), random_(context.random) {}

void session_client::read(const session_claims& session,
                          std::function<void(std::optional<preferences>)> done) {
  wire::batch batch = batch_of(session.match, session.session);
  batch.set_query(wire::newer_preferences);
  const auto newest = std::make_shared<preferences>(preferences{0, session.first_choice});
  quorum_.call(
      session.session.shard, std::move(batch),
      {.on_answer = keep_newest(newest), .on_read = [newest, done = std::move(done)](bool answered) {
         done(answered ? std::optional(*newest) : std::nullopt);
       }});
}

/// The clock nearly always gives a high enough version, so the change is written at once and the replicas say
/// if they hold a higher one. Only then is it written again, above that.
void session_client::change(const session_claims& session, combination choice,
                            std::function<void(std::optional<preferences>)> done) {
  const preferences guess{next_version(session.session, 0), choice};
  wire::batch batch = batch_of(session.match, session.session, {guess, {}});
  batch.set_query(wire::newer_preferences);
  batch.set_flush(wire::flush_now);
  const auto newest = std::make_shared<preferences>(guess);
  const auto on_stored = [this, session, guess, newest, done = std::move(done)](bool stored) {
    if (!stored || *newest == guess) {
      done(stored ? std::optional(guess) : std::nullopt);
      return;
    }
    const preferences chosen{next_version(session.session, newest->version), guess.choice};
    write(session, {chosen, {}},
          [chosen, done](bool rewritten) { done(rewritten ? std::optional(chosen) : std::nullopt); });
  };
  quorum_.call(session.session.shard, std::move(batch),
                {.on_answer = keep_newest(newest), .on_stored = on_stored});
}

void session_client::record(const session_claims& session, const std::vector<impression>& seen,
                            std::function<void(bool)> done) {
  sessions::record update;
  for (const impression& each : seen) {
    const run one = run::of(each);
    update.runs = united(update.runs, {&one, 1});
  }
  write(session, update, std::move(done));
}

void session_client::runs_of(match_id match, session_id session,
                             std::function<void(std::optional<std::vector<impression_run>>)> done) {
  wire::batch batch = batch_of(match, session);
  batch.set_query(wire::whole_records);
  const auto runs = std::make_shared<run_list>();
  const auto learn = [runs](const wire::answer& answer) {
    if (record_reader reader(answer.records()); reader.next()) {
      *runs = united(*runs, reader.value().runs);
    }
  };
  quorum_.call(session.shard, std::move(batch),
                {.on_answer = learn, .on_read = [runs, done = std::move(done)](bool answered) {
                   done(answered ? std::optional(by_sponsor(*runs)) : std::nullopt);
                 }});
}

void session_client::write(const session_claims& session, const sessions::record& update,
                           std::function<void(bool)> done) {
  wire::batch batch = batch_of(session.match, session.session, update);
  batch.set_flush(wire::flush_now);
  quorum_.call(session.session.shard, std::move(batch), {.on_stored = std::move(done)});
}

std::uint64_t session_client::next_version(const session_id& session, std::uint64_t highest_read) {
  const auto clock_tick =
      static_cast<std::uint64_t>(std::clamp<millis>(clock_.wall_ms() - tick_origin_ms, 0, max_clock_tick));
  if (clock_tick > pruned_tick_ + remember_ticks || clock_tick < pruned_tick_) {
    absl::erase_if(issued_, [&](const auto& each) { return each.second + remember_ticks < clock_tick; });
    pruned_tick_ = clock_tick;
  }
  // Far above the clock, only chance keeps this node from repeating a version that an earlier life of it
  // gave.
  const std::uint64_t highest_tick = highest_read >> writer_bits;
  const std::uint64_t step = 1 + (highest_tick > clock_tick + max_step_ticks ? random_ % max_step_ticks : 0);
  std::uint64_t& tick = issued_[session];
  tick = std::max({tick + 1, highest_tick + step, clock_tick});
  return tick << writer_bits | self_ % (1U << writer_bits);
}

}  // namespace touchline::sessions
