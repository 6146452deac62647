#include "util/assert.h"

#include <cstdlib>

#include "util/log.h"

namespace touchline::util {

void assertion_failed(const char* condition, std::source_location where) {
  log::error("assertion failed",
             {{"condition", condition}, {"file", where.file_name()}, {"line", where.line()}});
  std::abort();
}

}  // namespace touchline::util
