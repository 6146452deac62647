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

  std::unique_ptr<overlay::compositor> composer_;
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
    while (kept_.begin()->first.first + kept_segments <= newest->sealed.number()) {
      kept_.erase(kept_.begin());
    }
  }

  [[nodiscard]] segments snapshot() const {
    const std::lock_guard lock(mutex_);
    return kept_;
  }

 private:
  static constexpr std::size_t kept_segments = 8;

  mutable std::mutex mutex_;
  segments kept_;
};

}  // namespace touchline::bench
