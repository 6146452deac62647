#include "transcoder/omissions.h"

#include <absl/strings/str_join.h>

#include "util/log.h"

namespace touchline::ingest {

void omissions::add(const std::string& what) {
  const std::scoped_lock lock(mutex_);
  if (all_.insert(what).second) {
    log::warn("part of the input is left out", {{"what", what}});
  }
}

void omissions::add_all(const std::set<std::string>& phrases) {
  for (const std::string& what : phrases) {
    add(what);
  }
}

std::string omissions::header() const {
  const std::scoped_lock lock(mutex_);
  return all_.empty() ? "" : "Touchline-Left-Out: " + absl::StrJoin(all_, ",") + "\r\n";
}

}  // namespace touchline::ingest
