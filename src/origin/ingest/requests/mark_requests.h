// The operator's mark, by which a restream is traced.
#pragma once

#include <string>

#include "origin/ingest/queue/publish_queue.h"

namespace touchline::origin {

submission change_mark(const publish_queue& at, std::string match, std::string_view body);
submission read_marks(const publish_queue& at, std::string match, bool with_keys);

}  // namespace touchline::origin
