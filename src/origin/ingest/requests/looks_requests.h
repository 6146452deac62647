// Changes to a match's looks (overlay/input/looks.h). Each replaces the video head, as a seal does, so every
// segment that is begun after the answer shows it.
#pragma once

#include <optional>
#include <string>

#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

submission change_players(const publish_queue& at, std::string match, std::string body);
submission change_theme(const publish_queue& at, std::string match, std::string body);
/// No image removes the crest.
submission change_crest(const publish_queue& at, std::string match, bool of_home,
                        std::optional<std::string> image);

}  // namespace touchline::origin
