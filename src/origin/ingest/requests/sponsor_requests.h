// The operator's changes to a match's sponsors. Each replaces the video head by compare-and-set, as a seal
// does, so every segment is sealed wholly before a change or wholly after it.
#pragma once

#include <optional>
#include <string>

#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

/// Adds or changes the sponsor, or with no `details` withdraws it.
submission change_sponsor(const publish_queue& at, std::string match, std::string sponsor,
                          std::optional<std::string> details);

/// Replaces the sponsor's logo, or with no `image` removes it.
submission change_logo(const publish_queue& at, std::string match, std::string sponsor,
                       std::optional<std::string> image);

/// Without `terms`, it withdraws the package.
submission change_package(const publish_queue& at, std::string match, std::string package,
                          std::optional<std::string> terms);

}  // namespace touchline::origin
