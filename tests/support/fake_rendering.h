// A feed that is filled by hand, and a compositor whose cost is injected, for the delivery path's
// simulations.
#pragma once

#include <fmt/format.h>

#include <map>
#include <set>

#include "cluster/gossip.h"
#include "feed/follower.h"
#include "feed/relay/outage_monitor.h"
#include "model/bit_rates.h"
#include "model/tracks.h"
#include "render/render_scheduler.h"
#include "support/fake_world.h"

namespace touchline::testing {

/// Languages and sponsors, with one stats layer.
inline model::catalogue twenty_by_twenty() {
  model::catalogue choices;
  choices.add_stats("none");
  for (int index = 0; index < 20; ++index) {
    choices.add_languages("en-" + std::to_string(100 + index));
    choices.add_sponsors("sponsor" + std::to_string(index));
  }
  return choices;
}

class fake_feed final : public feed::follower, public feed::outage_monitor {
 public:
  explicit fake_feed(util::scheduler& clock) : clock_(clock) {}

  feed::match& match(match_id id) {
    feed::match& found = matches_[id];
    if (found.info.id() == 0) {
      found.info.set_id(id);
      found.info.set_name("match" + std::to_string(id));
      *found.info.mutable_choices() = twenty_by_twenty();
    }
    return found;
  }

  void publish(match_id id) {
    auto held = std::make_shared<feed::held_seal>();
    held->sealed = in_each_seal;
    held->sealed.set_match(id);
    held->sealed.set_number(match(id).next());
    held->sealed.set_duration_ms(segment_ms);
    held->sealed.set_timescale(1000);
    held->sealed.set_peak_bits_per_s(base ? model::bits_per_s(base->size(), segment_ms) : 0);
    *held->sealed.mutable_rates() =
        model::with_segment(match(id).newest_seal().rates(), 0, held->sealed.peak_bits_per_s());
    held->arrived_local_ms = clock_.now_ms();
    match(id).seals.push_back(held);
    changed(id);
  }
  /// One more part of the segment that publish() will close.
  void publish_part(match_id id) {
    const auto before = match(id).find_or_open(match(id).next());
    auto held = std::make_shared<feed::held_seal>(before ? *before : feed::held_seal());
    held->sealed.set_number(match(id).next());
    held->sealed.add_parts();
    held->arrived_local_ms = clock_.now_ms();
    match(id).open = held;
    changed(id);
  }
  void end(match_id id) {
    match(id).info.set_ended_ms(1);
    match(id).info.set_segment_count(match(id).next());
    changed(id);
  }
  void changed(match_id id) {
    for (const auto& watcher : watchers_) {
      watcher(match(id));
    }
  }
  void set_state(bool current, bool cut_off) {
    current_ = current;
    cut_off_ = cut_off;
    for (const auto& watcher : feed_watchers_) {
      watcher();
    }
  }

  shared_bytes base = share("base");                         // null if it cannot be had
  std::function<shared_bytes(std::string_view hash)> blobs;  // if set, it is asked before `base`
  millis fetch_ms = 0;
  std::uint32_t segment_ms = segment_period_ms;
  model::seal in_each_seal;

  [[nodiscard]] bool current() const override { return current_; }
  [[nodiscard]] std::optional<millis> confirmed_ms() const override { return clock_.now_ms(); }
  [[nodiscard]] bool cut_off() const override { return cut_off_; }
  [[nodiscard]] const feed::match* find(match_id id) const override {
    return matches_.contains(id) ? &matches_.at(id) : nullptr;
  }
  [[nodiscard]] const feed::match* find(std::string_view name) const override {
    const auto found =
        std::ranges::find_if(matches_, [name](const auto& each) { return each.second.info.name() == name; });
    return found == matches_.end() ? nullptr : &found->second;
  }
  [[nodiscard]] shared_bytes held(std::string_view hash) const override {
    if (blobs) {
      return blobs(hash);
    }
    return fetch_ms > 0 ? nullptr : base;
  }
  void fetch(std::string_view hash, std::function<void(shared_bytes)> done) override {
    if (hash == "lost") {
      done(nullptr);
    } else if (fetch_ms > 0) {
      clock_.after(fetch_ms, [this, done = std::move(done)] { done(base); });
    } else {
      done(base);
    }
  }
  void watch(std::function<void(const feed::match&)> on_change) override { watchers_.push_back(on_change); }
  void watch_feed(std::function<void()> on_change) override { feed_watchers_.push_back(on_change); }

 private:
  util::scheduler& clock_;
  std::map<match_id, feed::match> matches_;
  bool current_ = true;
  bool cut_off_ = false;
  std::vector<std::function<void(const feed::match&)>> watchers_;
  std::vector<std::function<void()>> feed_watchers_;
};

/// An object is a line that names it, then the base.
class fake_compositor final : public render::compositor {
 public:
  static std::string label(segment_number number, combination variant) {
    return fmt::format("{} in {} for {}", number, variant.language, variant.sponsor);
  }

  std::shared_ptr<const render::prepared_source> prepare(const render::source_key& key,
                                                         const model::match_info& /*match*/,
                                                         const model::seal& /*sealed*/,
                                                         shared_bytes base) override {
    return std::make_shared<source>(*this, key, std::move(base));
  }

  /// One thread. `elapsed_ms` turns a batch's processor time into the time that it takes.
  render::executor thread(fake_world::node& host, std::function<double(double cpu_ms)> elapsed_ms) {
    return [this, &host, elapsed_ms = std::move(elapsed_ms)](const std::function<void()>& work,
                                                             std::function<void(double)> done) {
      const std::uint64_t before = rendered;
      work();
      const double cpu_ms = static_cast<double>(rendered - before) * cost_ms;
      free_ms_ = std::max(free_ms_, static_cast<double>(host.now_ms())) + elapsed_ms(cpu_ms);
      host.after(std::lround(free_ms_) - host.now_ms(), [cpu_ms, done = std::move(done)] { done(cpu_ms); });
    };
  }

  [[nodiscard]] bool splices(const model::match_info& /*match*/) const override { return has_bands; }

  double cost_ms = 0.005;
  bool has_bands = false;
  bool later_parts_only_join = false;  // as with bands
  std::set<combination> failing;
  std::uint64_t rendered = 0;

 private:
  struct source final : render::prepared_source {
    source(fake_compositor& by, const render::source_key& key, shared_bytes bytes)
        : owner(by),
          number(key.sequence),
          suffix(key.redraws ? " redrawn" : ""),
          base(std::move(bytes)),
          joins(by.later_parts_only_join && key.part > 1 && !key.redraws) {}

    [[nodiscard]] render::buffer_chain render(combination variant) const override {
      ++owner.rendered;
      if (owner.failing.contains(variant)) {
        throw std::runtime_error("planted");
      }
      return {share(label(number, variant) + suffix)};
    }
    [[nodiscard]] shared_bytes tail() const override { return base; }
    [[nodiscard]] render::buffer_chain plain() const override { return {share("plain" + suffix), base}; }
    [[nodiscard]] bool only_joins(combination /*variant*/) const override { return joins; }

    fake_compositor& owner;
    segment_number number;
    std::string suffix;
    shared_bytes base;
    bool joins;
  };

  double free_ms_ = 0;
};

inline combination nth(int index) {
  return {static_cast<std::uint16_t>(index / 20), 0, static_cast<std::uint16_t>(index % 20)};
}

}  // namespace touchline::testing
