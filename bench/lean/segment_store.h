// The segments that the lean server's threads share. Any thread may make any composite that is wanted, so
// each is made once on the host, and a slow core is left only its writes.
#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "../peer_feed.h"

namespace touchline::bench {

/// A segment's number, and a part's from 1, or 0 for the whole.
using segment_key = std::pair<std::uint64_t, int>;

/// A whole segment, or one part.
class shared_segment {
 public:
  shared_segment(peer_segment published, model::match_info of, millis arrived_here_ms)
      : sealed(std::move(published.sealed)),
        part(published.part),
        match(std::move(of)),
        arrived_ms(arrived_here_ms),
        composer_(std::move(published.composer)),
        composites_(index_of(last_choice()) + 1) {}

  /// The same segment, with no composite made yet.
  [[nodiscard]] std::shared_ptr<shared_segment> without_composites() const {
    return std::make_shared<shared_segment>(peer_segment{.sealed = sealed, .composer = composer_}, match,
                                            arrived_ms);
  }

  /// Leaves these for threads that run out of work, which take them from the back.
  void offer(std::vector<combination> wanted) {
    const std::lock_guard lock(mutex_);
    offers_.push_back(std::move(wanted));
  }
  /// One that no thread has begun.
  std::optional<combination> take_offer() {
    const std::lock_guard lock(mutex_);
    for (std::vector<combination>& offer : offers_) {
      while (!offer.empty() && composites_[index_of(offer.back())].claimed) {
        offer.pop_back();
      }
    }
    const auto longest = std::ranges::max_element(offers_, {}, &std::vector<combination>::size);
    if (longest == offers_.end() || longest->empty()) {
      return std::nullopt;
    }
    const combination taken = longest->back();
    longest->pop_back();
    return taken;
  }

  /// Makes the composite, unless another thread has begun to. Returns whether it did.
  bool try_to_make(combination choice) {
    composite& slot = composites_[index_of(choice)];
    if (slot.claimed.exchange(true)) {
      return false;
    }
    slot.bytes = share(composer_->composite(choice));
    slot.ready = true;
    slot.ready.notify_all();
    return true;
  }
  [[nodiscard]] bool is_ready(combination choice) const { return composites_[index_of(choice)].ready; }
  /// Waits for the thread that is making it.
  [[nodiscard]] const shared_bytes& bytes_of(combination choice) const {
    const composite& slot = composites_[index_of(choice)];
    slot.ready.wait(false);
    return slot.bytes;
  }

  const model::seal sealed;
  const int part;
  const model::match_info match;
  const millis arrived_ms;

 private:
  struct composite {
    std::atomic<bool> claimed = false;
    std::atomic<bool> ready = false;
    shared_bytes bytes;
  };

  [[nodiscard]] combination last_choice() const {
    const auto& all = match.choices();
    return {static_cast<std::uint16_t>(all.languages_size() - 1),
            static_cast<std::uint16_t>(all.stats_size() - 1),
            static_cast<std::uint16_t>(all.sponsors_size() - 1)};
  }

  [[nodiscard]] std::size_t index_of(combination choice) const {
    const combination last = last_choice();
    return (std::size_t{choice.language} * (last.stats + 1) + choice.stats) * (last.sponsor + 1) +
           choice.sponsor;
  }

  std::shared_ptr<overlay::compositor> composer_;
  std::vector<composite> composites_;
  std::mutex mutex_;
  std::vector<std::vector<combination>> offers_;
};

class segment_store {
 public:
  using segments = std::map<segment_key, std::shared_ptr<shared_segment>>;

  void add(const std::shared_ptr<shared_segment>& newest) {
    const std::lock_guard lock(mutex_);
    kept_.emplace(segment_key(newest->sealed.number(), newest->part), newest);
    const std::uint64_t number = newest->sealed.number();
    std::erase_if(kept_, [number](const auto& entry) {
      return entry.first.first + (entry.first.second == 0 ? kept_segments : warm_segments) <= number;
    });
    if (const auto cooled = kept_.find({number - warm_segments, 0});
        cooled != kept_.end() && newest->part == 0) {
      cooled->second = cooled->second->without_composites();
    }
  }

  [[nodiscard]] segments snapshot() const {
    const std::lock_guard lock(mutex_);
    return kept_;
  }

 private:
  /// As many as an edge keeps, so that a viewer who has stalled can go on. Only the newest keep their
  /// composites.
  static constexpr std::size_t kept_segments = 150;
  static constexpr std::size_t warm_segments = 8;

  mutable std::mutex mutex_;
  segments kept_;
};

}  // namespace touchline::bench
