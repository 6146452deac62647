// The operator's requests about ads: creatives, the plan, and breaks by hand.
#pragma once

#include <string>

#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

/// Of an uploaded file.
constexpr std::size_t max_creative_bytes = std::size_t{256} << 20;
constexpr millis max_encoding_ms = 900'000;

/// It is answered once the ad has been encoded for the match's tracks, and stored.
submission put_creative(const publish_queue& at, std::string match, std::string name, shared_bytes file);
submission withdraw_creative(const publish_queue& at, std::string match, const std::string& name);

submission put_ad_plan(const publish_queue& at, std::string match, std::string body);
/// An ad server's URL can hold a secret.
submission read_ads(const publish_queue& at, std::string match, bool with_url);

submission start_break(const publish_queue& at, std::string match, millis duration_ms);
submission stop_break(const publish_queue& at, std::string match);

/// Withdraws the creative of that name, if there is one. It refuses while a break may be showing it.
std::optional<publish_result> withdraw_from(video_head& head, const std::string& name);

}  // namespace touchline::origin
