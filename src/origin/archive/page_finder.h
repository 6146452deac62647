// Finds a page's own file among its video, when no index gives its hash.
#pragma once

#include <mutex>

#include "origin/archive/shelf.h"

namespace touchline::origin {

class page_finder {
 public:
  /// Blocks, and may run on several threads. Null if there is none, or there are two that differ, as when the
  /// match went on both before a restore and after it.
  shared_bytes find(const shelf& from, const archive::item& page);

 private:
  std::mutex mutex_;
  std::set<std::string> video_;  // in folders that had no such file, so that it is read only once
};

}  // namespace touchline::origin
