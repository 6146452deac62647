// The cache's traffic with the viewer loops' fronts. What there is to tell each gathers in one
// message, so a burst costs a post for each batch of composites, and not for each viewer.
#pragma once

#include <functional>

#include "render/creative_store.h"
#include "render/front_messages.h"
#include "util/mailbox.h"

namespace touchline::render {

class object_front;

class front_channel {
 public:
  front_channel(util::scheduler& clock, std::function<double()> slowdown)
      : slowdown_(std::move(slowdown)), flush_timer_(clock) {}

  void add(front_id id, const util::address<object_front>& front);
  /// What is added to it leaves at flush(), or else at the end of the loop's turn.
  front_news& news_for(front_id id);
  void flush();
  void tell_evicted(front_id id, const source_key& key);
  /// At once, so that it comes before any later seal.
  void tell_all(std::shared_ptr<const creative_stock> creatives);

  void note_overload(front_id id, bool overloaded) { fronts_.at(id).overloaded = overloaded; }
  [[nodiscard]] bool any_overloaded() const;

 private:
  struct front {
    util::address<object_front> at;
    std::optional<front_news> news;
    bool overloaded = false;
  };

  std::function<double()> slowdown_;
  std::map<front_id, front> fronts_;
  std::shared_ptr<const creative_stock> creatives_ = std::make_shared<creative_stock>();
  util::timer flush_timer_;
};

}  // namespace touchline::render
