// What an operator reads of how a match is sold: its packages, and the periods by which it is reported.
#pragma once

#include <string>

#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

submission read_packages(const publish_queue& at, std::string match);
submission read_periods(const publish_queue& at, std::string match);

}  // namespace touchline::origin
