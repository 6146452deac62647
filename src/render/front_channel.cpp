#include "render/front_channel.h"

#include <algorithm>

#include "render/object_front.h"

namespace touchline::render {

void front_channel::add(front_id id, const util::address<object_front>& front) {
  front.post([creatives = creatives_](object_front& own) { own.apply(creatives); });
  const bool is_new = fronts_.try_emplace(id, front).second;
  TOUCHLINE_ASSERT(is_new);
}

front_news& front_channel::news_for(front_id id) {
  if (!flush_timer_.pending()) {
    flush_timer_.once(0, [this] { flush(); });
  }
  std::optional<front_news>& news = fronts_.at(id).news;
  return news ? *news : news.emplace();
}

/// Earlier news of that source must not be applied after its eviction, or the front would keep it for good.
void front_channel::tell_evicted(front_id id, const source_key& key) {
  if (const front_news& earlier = news_for(id); !earlier.sources.empty() || !earlier.objects.empty()) {
    flush();
  }
  news_for(id).evicted.push_back(key);
}

void front_channel::tell_all(std::shared_ptr<const creative_stock> creatives) {
  creatives_ = std::move(creatives);
  for (const auto& [id, each] : fronts_) {
    each.at.post([creatives = creatives_](object_front& own) { own.apply(creatives); });
  }
}

bool front_channel::any_overloaded() const {
  return std::ranges::any_of(fronts_, [](const auto& each) { return each.second.overloaded; });
}

void front_channel::flush() {
  flush_timer_.stop();
  const double slowdown = slowdown_();
  for (auto& [id, each] : fronts_) {
    if (auto news = std::exchange(each.news, std::nullopt)) {
      news->slowdown = slowdown;
      each.at.post([news = *std::move(news)](object_front& own) mutable { own.apply(std::move(news)); });
    }
  }
}

}  // namespace touchline::render
